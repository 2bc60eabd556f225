package folder

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func example() *Identity {
	return &Identity{Key: ed25519.NewKeyFromSeed(make([]byte, 32)), Enrolment: make([]byte, federation.EnrolmentSize), Reads: true, Proxy: "socks5://tor:9050"}
}

// FuzzIdentity tries its input as the file, and as what the file encrypts.
func FuzzIdentity(f *testing.F) {
	file := example().Seal("")
	header := file[:2+saltSize]
	plain, _ := identityCipher(header, "").Open(nil, nil, file[len(header):], header)
	f.Add(file)
	f.Add(plain)
	f.Fuzz(func(t *testing.T, b []byte) {
		id, err := OpenIdentity(b, "")
		if err != nil {
			if id, err = parseIdentity(b); err != nil {
				return
			}
		}
		if again, err := OpenIdentity(id.Seal(""), ""); err != nil || !reflect.DeepEqual(id, again) {
			t.Errorf("%+v came back as %+v, %v", id, again, err)
		}
	})
}

func TestChangesApplyOnlyToTheirOwnOutbox(t *testing.T) {
	id, s := example(), &State{HasChanges: true}
	older, base := id.SealState(s), id.SealState(s)
	s.Outbox.Add(1, "a secret", outbox.Guards{}, time.Unix(1, 0))
	changes, _ := s.Outbox.Changes(1)
	file := id.SealChanges(base, changes, Receipt{})
	flipped := bytes.Clone(file)
	flipped[100] ^= 1
	for name, c := range map[string]struct {
		outbox, changes []byte
		posts           int
		err             error
	}{
		"their own":            {base, file, 1, nil},
		"another":              {older, file, 0, nil},
		"damaged":              {base, flipped, 0, errChanges},
		"emptied":              {base, nil, 0, errChanges},
		"zeroed":               {older, make([]byte, len(file)), 0, errChanges},
		"cut short":            {older, file[:len(file)-1], 0, errChanges},
		"without its checksum": {base, file[:len(file)-32], 0, errChanges},
	} {
		got, err := id.ReadState(func(name string) ([]byte, bool, error) {
			return map[string][]byte{OutboxFile: c.outbox, ChangesFile: c.changes}[name], true, nil
		}, true)
		if err != c.err || err == nil && len(got.Outbox.Posts()) != c.posts {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := id.openChanges(outboxTag(base), file); err != errChanges {
		t.Errorf("with the identity and the changes, but not their outbox: %v", err)
	}
}

func FuzzState(f *testing.F) {
	id := example()
	s := &State{Number: 7, Confirmed: true}
	s.Moves[6] = Move{2, strings.Repeat("a", federation.MaxAddress), "https://wall.example.org"}
	s.Outbox.Add(1, "text", outbox.Guards{}, time.Unix(1, 0))
	f.Add(id.SealState(s))
	size := len(id.SealState(new(State)))
	f.Fuzz(func(t *testing.T, file []byte) {
		got, err := id.OpenState(file)
		if err == nil && (len(file) != size || got.Number != 7 || got.Moves != s.Moves || !bytes.Equal(got.Outbox.Snapshot(), s.Outbox.Snapshot())) {
			t.Errorf("opened %+v", got)
		}
	})
}

func TestAMoveLastsAsLongAsItsServer(t *testing.T) {
	id, founded := example(), federationtest.New(federationtest.Options{})
	key, change := founded.Newcomer(2, federationtest.Addresses{Client: "newcomer.example:2"})
	changed := founded.Succeeded(federation.Succession{Change: change, First: 5}, key).Federation
	move := Move{2, "moved.example:1", "https://moved.example"}
	file := func(fed *federation.Federation) []byte {
		s := new(State)
		s.UseFederation(fed)
		s.Moves[0], s.Moves[1] = move, move
		return id.SealState(s)
	}
	older := id.asVersion1(file(changed), 0)
	for name, c := range map[string]struct {
		file []byte
		want Move
	}{
		"the founder's":         {file(founded.Federation), Move{}},
		"the newcomer's":        {file(changed), move},
		"from an older program": {older, Move{}},
	} {
		s := must.Get(id.OpenState(c.file))
		if s.UseFederation(changed); s.Moves[0] != move || s.Moves[1] != c.want {
			t.Errorf("%s: %+v", name, s.Moves[:2])
		}
	}
}

// asVersion1 returns an outbox file in version 1, with that much after the slots.
func (id *Identity) asVersion1(file []byte, tailSize int) []byte {
	plain := must.Get(id.outboxCipher().Open(nil, nil, file[1:], file[:1]))
	older := slices.Clone(plain[:v1SlotsOffset])
	for slot := range slices.Chunk(plain[v1SlotsOffset+8:holdersOffset], outbox.SlotSize) {
		older = append(older, slot[:v1SlotSize]...)
	}
	return id.outboxCipher().Seal([]byte{1}, nil, append(older, plain[holdersOffset:][:tailSize]...), []byte{1})
}

// Package client has tests with folders that older programs wrote. These are the forms that those lack.
func TestEachFormOfVersion1IsConverted(t *testing.T) {
	id := example()
	for _, c := range []struct {
		tailSize             int
		inherited, autosaves bool
		kept                 outbox.Reason
	}{
		{116, false, false, 0}, {112, false, false, 0}, {0, false, false, outbox.Upgraded},
		{116, true, false, outbox.Upgraded}, {116, false, true, outbox.ChangesLost},
	} {
		s := &State{Confirmed: true, Number: 7, HasChanges: c.inherited} // the same bit
		s.Outbox.Add(1, "text", outbox.Guards{}, time.Unix(1, 0))
		file := id.asVersion1(id.SealState(s), c.tailSize)
		got := must.Get(id.ReadState(func(name string) ([]byte, bool, error) { return file, name == OutboxFile, nil }, c.autosaves))
		got = must.Get(id.OpenState(id.SealState(got)))
		if posts := got.Outbox.Posts(); got.Number != 7 || got.HasChanges || len(posts) != 1 || posts[0].Kept() != c.kept {
			t.Errorf("%+v: %+v", c, posts)
		}
	}
	if _, err := id.OpenState(id.asVersion1(id.SealState(new(State)), 1)); err != errOutbox {
		t.Errorf("another length: %v", err)
	}
	if _, err := id.OpenState([]byte{stateVersion + 1}); err != errNewer {
		t.Errorf("a later version: %v", err)
	}
}

func TestTheKeysFileHasOneSize(t *testing.T) {
	id, keys := &Identity{Key: make([]byte, 64)}, Keys{3: bytes.Repeat([]byte{1}, 1216)}
	if file := id.SealKeys(keys); len(file) != len(id.SealKeys(Keys{})) || !bytes.Equal(id.OpenKeys(file)[3], keys[3]) {
		t.Errorf("a file of %d bytes", len(file))
	}
}
