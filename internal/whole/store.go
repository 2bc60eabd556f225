package whole

import (
	"context"

	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/whole/audit"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/pad"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
)

// A tallyStore implements [tally.Store] and [tally.Peers] for a closed round. Its exported methods
// take the rounds' lock.
type tallyStore struct {
	state       *wholeTable
	submissions [][]receipt.SubmissionID
}

// partialBucket returns a span's submissions, or nil if the span covers its entire bucket.
func (s tallyStore) partialBucket(span tally.Span) []receipt.SubmissionID {
	if all := s.submissions[span.Bucket]; span.To-span.From < len(all) {
		return all[span.From:span.To]
	}
	return nil
}

func (s tallyStore) Await(ctx context.Context, spans []tally.Span, fragments bool) (err error) {
	s.state.Locked(func() {
		var parts []receipt.SubmissionID
		for _, span := range spans {
			if err = s.state.Await(ctx, func() bool { return s.state.buckets[span.Bucket] != nil }); err != nil {
				return
			}
			if fragments && s.state.buckets[span.Bucket].fragment == nil {
				err = context.Canceled // five servers were quicker, so this sum will never be made
				return
			}
			parts = append(parts, s.partialBucket(span)...)
		}
		goal := s.state.SeedsGoal()
		if fragments {
			goal = s.state.fragmentsGoal()
		}
		err = s.state.RepairAll(ctx, parts, goal)
	})
	return err
}

// find returns a span's bucket and, if the span is only a part of the bucket, the span's holdings.
func (s tallyStore) find(span tally.Span) (b *bucketSums, held []*round.Holding) {
	s.state.Locked(func() {
		b = s.state.buckets[span.Bucket]
		held, _ = s.state.Lookup(s.partialBucket(span))
	})
	return b, held
}

func (s tallyStore) ClaimShares(index int) []audit.ClaimShare {
	b, _ := s.find(tally.Span{Bucket: index})
	return b.claims
}

func (s tallyStore) KeyShare(span tally.Span) pad.Key {
	b, held := s.find(span)
	if held == nil {
		return b.key
	}
	return s.state.addKeys(held)
}

func (s tallyStore) FragmentSum(span tally.Span) field.Vector {
	var b *bucketSums
	var fragments []field.Vector
	s.state.Locked(func() { b, fragments = s.state.buckets[span.Bucket], s.state.fragmentsOf(s.partialBucket(span)) })
	if fragments == nil {
		return b.fragment
	}
	return s.state.addFragments(fragments)
}

func (s tallyStore) Open(ctx context.Context, step tally.Step, mine field.Vector) (opened *share.Opened, err error) {
	s.state.Locked(func() {
		open := func(shares round.Shares) (verifier round.ShareVerifier) {
			opened, verifier = openVectors(shares, len(mine))
			return verifier
		}
		err = s.state.OpenShares(ctx, int(step), mine.Bytes(), open)
	})
	return opened, err
}

// openVectors opens vectors of n elements, if five shares agree.
func openVectors(shares round.Shares, n int) (*share.Opened, round.ShareVerifier) {
	var points [share.Servers]field.Vector
	for i, b := range shares {
		if b != nil {
			points[i], _ = field.Parse(b, n) // a malformed share counts as absent
		}
	}
	opened, ok := share.Open(points, n)
	if !ok {
		return nil, nil
	}
	return opened, func(server int, b []byte) bool {
		point, err := field.Parse(b, n)
		return err == nil && opened.Agrees(server, point)
	}
}
