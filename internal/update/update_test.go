package update

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

var (
	secrets = federationtest.New(federationtest.Options{Seed: "update"})
	fed     = secrets.Federation
)

// sample returns a round's brief, the round after it, and every kind of update on that.
func sample() (previous *record.Brief, r *record.Round, updates []*wire.Update) {
	log := recordtest.New(secrets)
	previous = log.Publish().Brief(fed)
	r = log.Publish(fmt.Sprintf("%0160d", 1), "b", "c")
	for _, has := range []*record.Brief{nil, previous} {
		for _, detail := range []wire.Detail{wire.NoDetail, wire.Digests, wire.Posts} {
			updates = append(updates, NewSource(fed, r, false).Message(has, detail))
		}
		updates = append(updates, NewSource(fed, r, true).Message(has, wire.Posts))
	}
	return previous, r, updates
}

func TestEveryKindOfUpdate(t *testing.T) {
	previous, r, updates := sample()
	for i, m := range updates {
		v, err := Verify(fed, m, previous)
		if err != nil || m.Detail != wire.Detail(i%4) {
			t.Fatalf("update %d has detail %d: %v", i, m.Detail, err)
		}
		if v.Complete() != (m.Detail != wire.NoDetail) || v.Complete() && !bytes.Equal(v.Digests, r.Digests(fed)) ||
			isWhole(v.Record, r) != (m.Detail >= wire.Posts) {
			t.Errorf("with detail %d: %+v", m.Detail, v)
		}
		for name, spoil := range map[string]func(*wire.Update){
			"another number": func(m *wire.Update) { m.Round++ },
			"a short brief":  func(m *wire.Update) { m.Brief = m.Brief[1:] },
			"other details":  func(m *wire.Update) { m.Details = append([]byte{1}, m.Details...) },
			"a false signer": func(m *wire.Update) { m.Brief[len(m.Brief)-1] ^= 1 },
		} {
			spoilt := *m
			spoilt.Brief = bytes.Clone(m.Brief)
			spoil(&spoilt)
			if _, err := Verify(fed, &spoilt, previous); err == nil {
				t.Errorf("with detail %d, %s is accepted", m.Detail, name)
			}
		}
	}
}

func TestTheLimitsAllowForEveryClientsConviction(t *testing.T) {
	log := recordtest.New(secrets)
	r := log.Record("a")
	for client := range uint32(record.MaxCrowd) {
		r.Convicted = append(r.Convicted, client+1)
	}
	m := NewSource(fed, log.Add(r), false).Message(nil, wire.Digests)
	if _, err := Verify(fed, m, nil); err != nil {
		t.Error(err)
	}
}

func TestDeflateNeverCostsBytesAndInflateIsBounded(t *testing.T) {
	text, noise := bytes.Repeat([]byte("the same words again "), 1000), make([]byte, 9000)
	rand.Read(noise)
	if deflate(noise) != nil {
		t.Error("random bytes were deflated")
	}
	short := deflate(text)
	if got, err := inflate(short, len(text)); len(short) > len(text)/10 || err != nil || !bytes.Equal(got, text) {
		t.Errorf("%d bytes became %d, and then %d: %v", len(text), len(short), len(got), err)
	}
	if _, err := inflate(short, len(text)-1); err != errTooLarge {
		t.Errorf("one byte over the limit: %v", err)
	}
}

func TestLongStreamsAreNeitherSentNorInflated(t *testing.T) {
	emptyBlock := []byte{0, 0, 0, 0xff, 0xff}
	for blocks, want := range map[int]error{10: nil, maxDeflated / len(emptyBlock): errTooLarge} {
		padded := append(bytes.Repeat(emptyBlock, blocks), deflate(make([]byte, 300))...)
		if _, err := inflate(padded, 1<<20); !errors.Is(err, want) {
			t.Errorf("after %d empty blocks: %v", blocks, err)
		}
	}
	large := make([]byte, 4*maxDeflated)
	rand.Read(large[:2*maxDeflated])
	if deflate(large) != nil {
		t.Error("a stream that no client would inflate was made")
	}
}

// Under a true brief, only the round's own digests or posts are accepted.
func FuzzDetails(f *testing.F) {
	_, r, updates := sample()
	for _, m := range updates[:4] {
		f.Add(uint8(m.Detail), m.Details)
	}
	f.Fuzz(func(t *testing.T, detail uint8, details []byte) {
		m := *updates[0]
		m.Detail, m.Details = wire.Detail(detail%4), details
		v, err := Verify(fed, &m, nil)
		if err != nil || m.Detail == wire.NoDetail {
			return
		}
		if !bytes.Equal(v.Digests, r.Digests(fed)) || m.Detail != wire.Digests && !isWhole(v.Record, r) {
			t.Fatalf("accepted %+v", v)
		}
	})
}

// isWhole reports whether a record from an update has all of a round, with a hash for the sealing keys.
func isWhole(got *record.Record, r *record.Round) bool {
	return reflect.DeepEqual(got.Posts, r.Posts) && got.Digest(fed) == r.Digest(fed)
}

func archive(rounds int) func(uint64) (*Source, error) {
	log := recordtest.New(secrets)
	for n := range rounds {
		r := log.Record()
		r.Next.SealingKeys[0] = []byte{byte(n + 2)}
		log.Add(r)
	}
	return func(n uint64) (*Source, error) { return NewSource(fed, log.Rounds[n], false), nil }
}

// An older round would have to be read from the disk.
func TestOnlyTheKeysOfOpenRoundsAreSent(t *testing.T) {
	for _, next := range []uint64{0, 1, 5} {
		for round := range uint64(9) {
			got := Keys(&wire.WantKeys{Round: round}, next, archive(int(next))).SealingKeys[0]
			if open := round >= 2 && (round == next || round == next+1); bytes.Equal(got, []byte{byte(round)}) != open {
				t.Errorf("before round %d is published, the keys of %d are %v", next, round, got)
			}
		}
	}
}

func TestAFollowerThatWantsOneRoundIsSentNoMore(t *testing.T) {
	for _, once := range []bool{false, true} {
		f := Follower{Follow: wire.Follow{From: 1, Once: once}}
		if m, err := f.Next(archive(5)); err != nil || m.Round != 1 || f.From < 5 == once {
			t.Errorf("with Once %v, the next round is %d: %v", once, f.From, err)
		}
	}
}
