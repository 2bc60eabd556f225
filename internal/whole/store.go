package whole

import (
	"context"

	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/whole/audit"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/pad"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/tally"
)

// A tallyStore implements [tally.Store] and [tally.Peers] for a closed round. Its exported methods
// take the rounds' lock.
type tallyStore struct{ w *wholeTable }

// part returns a span's claims, or nil if the span covers the entire bucket.
func (b *bucket) part(span tally.Span) []*claim {
	if span.To-span.From < len(b.claims) {
		return b.claims[span.From:span.To]
	}
	return nil
}

func (s tallyStore) Await(ctx context.Context, spans []tally.Span, fragments bool) (err error) {
	s.w.r.Locked(func() { err = s.w.awaitSpans(ctx, spans, fragments) })
	return err
}

func (w *wholeTable) awaitSpans(ctx context.Context, spans []tally.Span, fragments bool) error {
	var singles []*claim
	for _, span := range spans {
		if err := w.r.Await(ctx, func() bool { return w.buckets[span.Bucket] != nil }); err != nil {
			return err
		}
		if b := w.buckets[span.Bucket]; fragments {
			if b.sum == nil {
				return context.Canceled // five servers were quicker, so this sum will never be made
			}
			singles = append(singles, b.part(span)...)
		}
	}
	for {
		w.repair(ctx, singles, func(*claim) bool { return true })
		if singles = w.missing(singles); len(singles) == 0 {
			return nil
		}
		if !w.r.Sleep(ctx, round.Tick) {
			return ctx.Err()
		}
	}
}

func (s tallyStore) bucket(index int) (b *bucket) {
	s.w.r.Locked(func() { b = s.w.buckets[index] })
	return b
}

func (s tallyStore) ClaimShares(index int) []audit.ClaimShare { return s.bucket(index).shares }

func (s tallyStore) KeyShare(span tally.Span) pad.Key {
	b := s.bucket(span.Bucket)
	if b.part(span) == nil {
		return b.key
	}
	return s.w.scheme.KeyShare(s.w.r.Self, b.held[span.From:span.To])
}

func (s tallyStore) FragmentSum(span tally.Span) (sum field.Vector) {
	b := s.bucket(span.Bucket)
	if b.part(span) == nil {
		return b.sum
	}
	s.w.r.Locked(func() { sum = s.w.sumOf(b.part(span)) })
	return sum
}

func (s tallyStore) Open(ctx context.Context, step tally.Step, mine field.Vector) (opened *share.Opened, err error) {
	s.w.r.Locked(func() {
		open := func(shares round.Shares) (verifier round.ShareVerifier) {
			opened, verifier = openVectors(shares, len(mine))
			return verifier
		}
		err = s.w.r.OpenShares(ctx, int(step), mine.Bytes(), open)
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
