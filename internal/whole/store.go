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

// A tallyStore is a closed round, as [tally.Store] and [tally.Peers]. Its methods take the lock.
type tallyStore struct {
	table   *wholeTable
	members [][]receipt.Member
}

// partialBucket returns a span's members, unless they are a whole bucket.
func (s tallyStore) partialBucket(span tally.Span) []receipt.Member {
	if all := s.members[span.Bucket]; span.To-span.From < len(all) {
		return all[span.From:span.To]
	}
	return nil
}

func (s tallyStore) Await(ctx context.Context, spans []tally.Span, fragments bool) (err error) {
	s.table.Locked(func() {
		var parts []receipt.Member
		for _, span := range spans {
			if err = s.table.Await(ctx, func() bool { return s.table.buckets[span.Bucket] != nil }); err != nil {
				return
			}
			if fragments && s.table.buckets[span.Bucket].fragment == nil {
				err = context.Canceled // the verdict has overtaken the audit
				return
			}
			parts = append(parts, s.partialBucket(span)...)
		}
		goal := s.table.SeedsGoal()
		if fragments {
			goal = s.table.fragmentsGoal()
		}
		err = s.table.RepairAll(ctx, parts, goal)
	})
	return err
}

// find returns a span's bucket and, if the span is only a part of the bucket, the span's holdings.
func (s tallyStore) find(span tally.Span) (b *bucketSums, held []*round.Holding) {
	s.table.Locked(func() {
		b = s.table.buckets[span.Bucket]
		held, _ = s.table.Lookup(s.partialBucket(span))
	})
	return b, held
}

func (s tallyStore) Claims(index int) []audit.ClaimShare {
	b, _ := s.find(tally.Span{Bucket: index})
	return b.claims
}

func (s tallyStore) Key(span tally.Span) pad.Key {
	b, held := s.find(span)
	if held == nil {
		return b.key
	}
	return s.table.addKeys(held)
}

func (s tallyStore) Fragment(span tally.Span) field.Vector {
	var b *bucketSums
	var fragments []field.Vector
	s.table.Locked(func() { b, fragments = s.table.buckets[span.Bucket], s.table.fragmentsOf(s.partialBucket(span)) })
	if fragments == nil {
		return b.fragment
	}
	return s.table.addFragments(fragments)
}

func (s tallyStore) Open(ctx context.Context, step tally.Step, mine field.Vector) (opened *share.Opened, err error) {
	s.table.Locked(func() {
		open := func(shares round.Shares) (verifier round.ShareVerifier) {
			opened, verifier = openVectors(shares, len(mine))
			return verifier
		}
		err = s.table.OpenShares(ctx, int(step), mine.Bytes(), open)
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
