package whole

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
	"github.com/lanternwall/lanternwall/record"
)

func TestTheAuditWaitsForABucketsSums(t *testing.T) {
	withServer(t, func(s *testServer) {
		ctx, cancel := context.WithTimeout(s.T.Context(), time.Minute)
		defer cancel()
		if (tallyStore{s.older}).Await(ctx, []tally.Span{{}}, false) == nil {
			t.Error("it went on without them")
		}
		s.older.r.Locked(func() { s.older.buckets[0] = new(bucket) }) // as when five servers audit the round first
		for _, fragments := range []bool{true, false} {
			if err := (tallyStore{s.older}).Await(s.T.Context(), []tally.Span{{}}, fragments); (err != nil) != fragments {
				t.Errorf("without the fragment sum, a wait with fragments %v ended in %v", fragments, err)
			}
		}
	})
}

func TestNothingIsMadeOfTooLittle(t *testing.T) {
	zero := field.Vector{0}.Bytes()
	if opened, verifier := openVectors(round.Shares{zero, zero, zero, zero}, 1); opened != nil || verifier != nil {
		t.Error("four shares were opened")
	}
	if new(wholeTable).serveBucket(2, 0, nil) != nil {
		t.Error("a request for an unknown bucket is a fault")
	}
}

func TestOnlyTheVerdictsSumIsAdopted(t *testing.T) {
	sumOf := func(first byte) *tally.Sum {
		b := make([]byte, 1+field.ElementSize*(testScheme.Shape.Len()+testScheme.Shape.TagLen()))
		b[0], b[1] = 1, first
		return must.Get(tally.ParseSum(testScheme, b))
	}
	named, other := sumOf(1), sumOf(2)
	withServer(t, func(s *testServer) {
		w, v := s.older, record.Verdict{Sum: named.Hash()}
		w.r.Locked(func() {
			w.sum = other // as if from its own audit
			if w.Adopt(v, other.Bytes()) || !w.Adopt(v, named.Bytes()) || w.sum.Hash() != v.Sum {
				t.Error("want the named sum, and no other")
			}
		})
	})
}

// A peer that reads slowly can keep the table itself for a period.
func TestAnEndedRoundKeepsNoKeyShare(t *testing.T) {
	withServer(t, func(s *testServer) {
		s.admit(newSubmission(testScheme, 1))
		time.Sleep(time.Second)
		s.publishOlder()
		synctest.Wait()
		if underLock(s.older, func() int { return len(s.older.buckets) + len(s.older.admitted) }) > 0 {
			t.Error("the published round still has its shares of the keys and the claims")
		}
	})
}
