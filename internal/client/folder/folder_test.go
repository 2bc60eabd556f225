package folder

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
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
	id, s := example(), new(State)
	older, base := id.SealState(s), id.SealState(s)
	s.Outbox.Add(1, "a secret", outbox.Guards{}, time.Unix(1, 0))
	changes, _ := s.Outbox.Changes(1)
	file := id.SealChanges(base, changes)
	flipped := bytes.Clone(file)
	flipped[100] ^= 1
	for name, c := range map[string]struct {
		outbox, changes []byte
		posts           int
		err             error
	}{
		"their own":                {base, file, 1, nil},
		"another":                  {older, file, 0, nil},
		"damaged":                  {base, flipped, 0, errChanges},
		"emptied":                  {base, nil, 0, errChanges},
		"zeroed":                   {older, make([]byte, len(file)), 0, errChanges},
		"cut short":                {older, file[:len(file)-1], 0, errChanges},
		"from before the checksum": {base, file[:uncheckedSize], 1, nil},
		// Whoever has the identity and the changes, but not their outbox, cannot read them.
		"only its tag": {outboxTag(base), file, 0, errChanges},
	} {
		got := new(State)
		if err := id.ApplyChanges(got, c.outbox, c.changes); err != c.err || len(got.Outbox.Posts()) != c.posts {
			t.Errorf("%s: %d posts, and %v", name, len(got.Outbox.Posts()), err)
		}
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
	plain := must.Get(id.outboxCipher().Open(nil, nil, file(changed)[1:], []byte{version}))
	older := id.outboxCipher().Seal([]byte{version}, nil, plain[:holdersOffset], []byte{version})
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

func TestAnOlderOutboxStaysInheritedWhenItIsWrittenAgain(t *testing.T) {
	id := example()
	file := id.SealState(&State{Confirmed: true, Number: 7})
	plain := must.Get(id.outboxCipher().Open(nil, nil, file[1:], []byte{version}))
	older := must.Get(id.OpenState(id.outboxCipher().Seal([]byte{version}, nil, plain[:holdersOffset], []byte{version})))
	if again := must.Get(id.OpenState(id.SealState(older))); !again.Inherited || !again.Confirmed || again.Number != 7 {
		t.Errorf("inherited %v, confirmed %v, number %d", again.Inherited, again.Confirmed, again.Number)
	}
	if must.Get(id.OpenState(file)).Inherited {
		t.Error("a new outbox is inherited")
	}
}
