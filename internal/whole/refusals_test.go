package whole

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

var smallest = upload.Scheme{Shape: table.ShapeFor(1)}

// A hostile client can sign for any fragment, and a hostile entry can change one.
func TestAnAttachmentMustBeTheNamedFragmentInElementsBelowQ(t *testing.T) {
	s, zeros := &wholeTable{scheme: smallest}, make(field.Vector, smallest.FragmentLen())
	beyond := slices.Clone(zeros)
	beyond[0] = field.Q // which is zero to a sketch
	for name, test := range map[string]struct{ named, sent field.Vector }{
		"":                {zeros, zeros},
		"another":         {beyond, zeros},
		"an element of q": {beyond, beyond},
		"none":            {field.Vector{}, field.Vector{}},
	} {
		d := smallest.NewDraft(1)
		d.Ciphertext = make(field.Vector, smallest.Shape.Len())
		d.Declaration.FragmentHashes[0] = upload.HashFragment(d.Header, 1, test.named)
		d.Sign(federation.NewNewsroomKey())
		if err := s.Check(d.Header, 1, test.sent.Bytes()); (err == nil) != (name == "") {
			t.Errorf("%q: %v", name, err)
		}
	}
}

// sumPeers answer each request for a bucket's sum with what they have been given.
type sumPeers struct {
	round.Peers
	round.Monitor
	sums  map[int][]field.Vector
	liars []int
}

func (l *sumPeers) Lied(server int, _ round.Lie, _ uint64) { l.liars = append(l.liars, server) }

func (l *sumPeers) Call(_ context.Context, to int, _ wire.Message, _ int, reply func(wire.Message) error) error {
	time.Sleep(time.Duration(to) * time.Millisecond)
	for _, sum := range l.sums[to] {
		if err := reply(&wire.Held{Attachment: sum.Bytes()}); err != nil {
			return err
		}
	}
	return nil
}

func TestAFetchedSumIsWhatFiveFirstSaid(t *testing.T) {
	ciphertext := make(field.Vector, smallest.Shape.Len())
	field.NewStream([32]byte{}).Fill(ciphertext)
	of := func(server int) field.Vector {
		sum := make(field.Vector, smallest.FragmentLen())
		share.Fragment(sum, ciphertext, server)
		return sum
	}
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the calls to end
		peers := &sumPeers{sums: map[int][]field.Vector{2: {of(1)}, 3: {of(3), of(1)}, 4: {of(4)}, 5: {of(5)}, 6: {of(6)}, 7: {of(7)}}}
		host := &round.Host{Config: round.Config{Peers: peers, Monitor: peers},
			Tasks: task.Tasks{Scheduler: new(wait.Scheduler)},
			Self:  1, Others: []int{2, 3, 4, 5, 6, 7}, RepairSlots: task.Semaphore{Free: 1}}
		s := &wholeTable{Round: &round.Round{Host: host, Undecided: t.Context(), Unaudited: t.Context()}, scheme: smallest}
		shouldFetchSum := func(signed int) (own field.Vector) {
			s.Locked(func() { own = s.fetchBucketSum(&round.Bucket{SignedBy: signed}) })
			return own
		}
		if shouldFetchSum(4) != nil {
			t.Error("a sum was fetched before five had signed the bucket")
		}
		if own := shouldFetchSum(5); !slices.Equal(own, of(1)) || !slices.Equal(peers.liars, []int{2}) {
			t.Errorf("it has a sum: %v; it has named %v", own != nil, peers.liars)
		}
		s.lastSumFailure = time.Now()
		if shouldFetchSum(5) != nil {
			t.Error("it fetched again right after a failure")
		}
	})
}

func TestTheAuditWaitsForABucketsSums(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &wholeTable{Round: &round.Round{Host: &round.Host{Tasks: task.Tasks{Scheduler: new(wait.Scheduler)}}}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if (tallyStore{s, make([][]receipt.SubmissionID, 1)}).Await(ctx, []tally.Span{{}}, false) == nil {
			t.Error("it went on without them")
		}
	})
}

func TestAPromptForwardPutsOffNoRepair(t *testing.T) {
	var in inboundLink
	now := time.Now()
	in.recordDelay(2, lateAfter-1, now)
	if in.expectsForwards(now, now, time.Minute) {
		t.Error("more are expected")
	}
}

func TestNothingIsMadeOfTooLittle(t *testing.T) {
	zero := field.Vector{0}.Bytes()
	if opened, verifier := openVectors(round.Shares{zero, zero, zero, zero}, 1); opened != nil || verifier != nil {
		t.Error("four shares were opened")
	}
	if new(wholeTable).ServeBucket(2, 0, nil) != nil {
		t.Error("a request for an unknown bucket is a fault")
	}
}

func TestOnlyTheVerdictsSumIsAdopted(t *testing.T) {
	s := &wholeTable{Round: &round.Round{Host: &round.Host{Tasks: task.Tasks{Scheduler: new(wait.Scheduler)}}},
		scheme: smallest}
	sumOf := func(first byte) *tally.Sum {
		b := make([]byte, 1+field.ElementSize*(smallest.Shape.Len()+smallest.Shape.TagLen()))
		b[0], b[1] = 1, first
		return must.Get(tally.ParseSum(smallest, b))
	}
	named, other := sumOf(1), sumOf(2)
	s.sum = other // as if from its own audit
	s.Locked(func() {
		if v := (record.Verdict{Sum: named.Hash()}); s.Adopt(v, other.Bytes()) || !s.Adopt(v, named.Bytes()) || s.sum.Hash() != v.Sum {
			t.Error("want the named sum, and no other")
		}
	})
}

// A peer that reads slowly can keep the table itself for a period.
func TestAnEndedRoundKeepsNoKeyShare(t *testing.T) {
	withServer(t, func(s *testServer) {
		s.older.Locked(func() { s.older.buckets[0] = new(bucketSums) })
		s.publishOlder()
		synctest.Wait()
		if underLock(s.older, func() int { return len(s.older.buckets) }) > 0 {
			t.Error("the published round still has its shares of the keys and the claims")
		}
	})
}
