package record_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestBriefsChainFromRoundToRound(t *testing.T) {
	log := recordtest.New(secrets)
	var previous *record.Brief
	var keys [7][]byte
	for n := range 40 {
		r := log.Record("a", "b")
		keys[n%7] = bytes.Repeat([]byte{byte(n)}, 1216*(n%3)/2) // new, and now and then none
		if len(keys[n%7]) == 0 {
			keys[n%7] = nil
		}
		r.Next.SealingKeys = keys
		sent := log.Add(r, 1, 2, 4, 5, 6, 7).Brief(fed)
		encoded := sent.Bytes(previous)
		got, err := record.ParseBrief(fed, encoded, previous)
		hash := r.KeysHash(fed)
		r.Posts, r.Next.SealingKeys = nil, [7][]byte{}
		if err != nil || got.Verify(fed) != nil || !bytes.Equal(got.Record.Marshal(), r.Marshal()) || got.Record.KeysHash(fed) != hash || got.Listed != 2 {
			t.Fatalf("round %d: %+v, %v", n, got, err)
		}
		if changed := previous == nil || previous.Record.KeysHash(fed) != hash; len(encoded) > 482 || !changed && len(encoded) > 440 {
			t.Errorf("round %d takes %d bytes", n, len(encoded))
		}
		previous = got
	}
}

func TestEveryByteOfABriefIsSigned(t *testing.T) {
	log, r := sample()
	for _, previous := range []*record.Brief{nil, log.Rounds[2].Brief(fed)} {
		b := r.Brief(fed).Bytes(previous)
		for i := range b {
			b[i] ^= 1 << (i % 8)
			if changed, err := record.ParseBrief(fed, b, previous); err == nil && changed.Verify(fed) == nil {
				t.Errorf("byte %d of %d can be changed", i, len(b))
			}
			b[i] ^= 1 << (i % 8)
			if _, err := record.ParseBrief(fed, b[:i], previous); err == nil {
				t.Errorf("the first %d bytes parse", i)
			}
		}
	}
	if log.Sign(r.Record, 1, 2, 3, 4).Brief(fed).Verify(fed) == nil {
		t.Error("four co-signers are enough")
	}
}

// As with a whole round: an entry that could hide one post from one client would
// see that client's text come out twice.
func TestTrapPostWithheldFromDigestsOrPosts(t *testing.T) {
	_, r := sample()
	brief := r.Brief(fed)
	if got, digests, err := brief.WithPosts(fed, r.PostBytes()); err != nil || !reflect.DeepEqual(got.Posts, r.Posts) || got.Digest(fed) != r.Digest(fed) || brief.CheckDigests(fed, digests) != nil {
		t.Fatalf("the true posts: %v", err)
	}
	for i := range r.Posts {
		swapped, dropped := r.Record, r.Record
		swapped.Posts = slices.Clone(r.Posts)
		swapped.Posts[i].Nonce += 100
		record.Sort(swapped.Posts)
		dropped.Posts = slices.Delete(slices.Clone(r.Posts), i, i+1)
		for _, forged := range []record.Record{swapped, dropped} {
			if brief.CheckDigests(fed, forged.Digests(fed)) == nil {
				t.Errorf("digests without post %d are accepted", i)
			}
			if _, _, err := brief.WithPosts(fed, forged.PostBytes()); err == nil {
				t.Errorf("posts without post %d are accepted", i)
			}
		}
	}
}

func TestAPostsHashIsOfItsFederationRoundTextAndNonce(t *testing.T) {
	seen := map[[32]byte]bool{}
	for _, post := range []record.Post{{Text: "a"}, {Text: "a", Nonce: 1 << 55}, {Text: "b"}, {Text: "a\x00"}} {
		p := record.Pad(post)
		seen[p.Hash([32]byte{}, 1)], seen[p.Hash([32]byte{}, 2)], seen[p.Hash([32]byte{1}, 1)] = true, true, true
	}
	if len(seen) != 12 {
		t.Errorf("only %d of 12 hashes differ", len(seen))
	}
}

func FuzzParseBrief(f *testing.F) {
	log, r := sample()
	before := log.Rounds[2].Brief(fed)
	f.Add(r.Brief(fed).Bytes(before), true)
	for _, r := range log.Rounds {
		f.Add(r.Brief(fed).Bytes(nil), false)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, chained bool) {
		var previous *record.Brief
		if chained {
			previous = before
		}
		b, err := record.ParseBrief(fed, encoded, previous)
		if err != nil {
			return
		}
		if alone := must.Get(record.ParseBrief(fed, b.Bytes(nil), nil)); !bytes.Equal(alone.Bytes(previous), encoded) {
			t.Fatal("the brief changes when it is sent alone")
		}
		if b.Verify(fed) == nil && !bytes.Equal(log.Rounds[b.Record.Number].Brief(fed).Bytes(previous), encoded) {
			t.Fatal("a forgery")
		}
	})
}

// A conviction may take one byte on the wire, and takes four in memory.
func TestABriefWithTooManyConvictionsIsNotRead(t *testing.T) {
	_, r := sample()
	b := r.Brief(fed)
	b.Record.Convicted = make([]uint32, record.MaxConvicted+1)
	encoded := b.Bytes(nil)
	if n := testing.AllocsPerRun(1, func() { record.ParseBrief(fed, encoded, nil) }); n > 15 {
		t.Errorf("%v allocations", n)
	}
}

func TestTheLongestBriefIsRead(t *testing.T) {
	_, r := sample()
	b, client := r.Brief(fed), uint32(0)
	b.Record.Convicted = nil
	for i := range record.MaxConvicted {
		if client += 1 << 6; i < (1<<32-1-record.MaxConvicted<<6)/(1<<13-1<<6) { // as many gaps of three bytes as fit
			client += 1<<13 - 1<<6
		}
		b.Record.Convicted = append(b.Record.Convicted, client)
	}
	encoded := b.Bytes(nil)
	if _, err := record.ParseBrief(fed, encoded, nil); err != nil || len(encoded) < record.MaxBrief-10_000 {
		t.Errorf("%d bytes: %v", len(encoded), err)
	}
}
