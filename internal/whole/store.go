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

// A store is a closed round, as [tally.Store] and [tally.Peers]. Its methods take the turn.
type store struct {
	s       *sums
	members [][]receipt.Member
}

// part returns a span's members, unless they are a whole bucket.
func (c store) part(span tally.Span) []receipt.Member {
	if all := c.members[span.Bucket]; span.To-span.From < len(all) {
		return all[span.From:span.To]
	}
	return nil
}

func (c store) Await(ctx context.Context, spans []tally.Span, fragments bool) (err error) {
	c.s.Locked(func() {
		var parts []receipt.Member
		for _, span := range spans {
			if err = c.s.Await(ctx, func() bool { return c.s.buckets[span.Bucket] != nil }); err != nil {
				return
			}
			if fragments && c.s.buckets[span.Bucket].fragment == nil {
				err = context.Canceled // the verdict has overtaken the audit
				return
			}
			parts = append(parts, c.part(span)...)
		}
		goal := c.s.SeedsGoal()
		if fragments {
			goal = c.s.fragmentsGoal()
		}
		err = c.s.RepairAll(ctx, parts, goal)
	})
	return err
}

// find returns a span's bucket and, if it is only a part of that, its holdings.
func (c store) find(span tally.Span) (b *bucket, held []*round.Holding) {
	c.s.Locked(func() {
		b = c.s.buckets[span.Bucket]
		held, _ = c.s.Lookup(c.part(span))
	})
	return b, held
}

func (c store) Claims(index int) []audit.ClaimShare {
	b, _ := c.find(tally.Span{Bucket: index})
	return b.claims
}

func (c store) Key(span tally.Span) pad.Key {
	b, held := c.find(span)
	if held == nil {
		return b.key
	}
	return c.s.addKeys(held)
}

func (c store) Fragment(span tally.Span) field.Vector {
	var b *bucket
	var fragments []field.Vector
	c.s.Locked(func() { b, fragments = c.s.buckets[span.Bucket], c.s.fragmentsOf(c.part(span)) })
	if fragments == nil {
		return b.fragment
	}
	return c.s.addFragments(fragments)
}

func (c store) Open(ctx context.Context, step tally.Step, mine field.Vector) (opened *share.Opened, err error) {
	c.s.Locked(func() {
		err = c.s.OpenShares(ctx, int(step), mine.Bytes(), func(shares round.Shares) (judge round.ShareVerifier) {
			opened, judge = open(shares, len(mine))
			return judge
		})
	})
	return opened, err
}

// open opens vectors of n words, if five agree.
func open(shares round.Shares, n int) (*share.Opened, round.ShareVerifier) {
	var points [share.Servers]field.Vector
	for i, b := range shares {
		if b != nil {
			points[i], _ = field.Parse(b, n) // a malformed one counts as absent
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
