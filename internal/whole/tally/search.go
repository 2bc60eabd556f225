package tally

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/lanternwall/lanternwall/internal/whole/audit"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
)

// fanOut is the most parts into which a span that fails is split. Two splits
// take a bucket of 256 down to single clients.
const fanOut = 16

// An auditor tests spans of a round whose claims have been opened.
type auditor struct {
	*Round
	challenge *audit.Challenge
	terms     [][]audit.Term // by bucket and position
}

// convict returns a span of one for each client whose table is malformed.
func (r *Round) convict(ctx context.Context) ([]Span, error) {
	if r.admitted() == 0 {
		return nil, nil
	}
	a, err := r.openClaims(ctx)
	if err != nil {
		return nil, err
	}
	return a.search(ctx)
}

// openClaims opens the coin, and then every client's blinded claim.
func (r *Round) openClaims(ctx context.Context) (*auditor, error) {
	if err := r.Store.Await(ctx, r.bucketSpans(), false); err != nil {
		return nil, err
	}
	coin := make(field.Vector, upload.CoinElements)
	claims := make([][]audit.ClaimShare, len(r.Buckets))
	starts := make([]int, len(r.Buckets)+1) // of each bucket's blinded elements
	for b := range claims {
		if len(r.Buckets[b]) > 0 {
			claims[b] = r.Store.ClaimShares(b)
		}
		audit.AddCoins(coin, claims[b])
		starts[b+1] = starts[b] + len(claims[b])*audit.BlindedElements
	}
	opened, err := r.Peers.Open(ctx, Coin, coin)
	if err != nil {
		return nil, err
	}
	a := &auditor{r, audit.NewChallenge(r.Scheme, opened.Secret(), r.Buckets), make([][]audit.Term, len(claims))}

	mine := make(field.Vector, starts[len(claims)])
	if err := parallel(ctx, len(claims), func(b int) { a.challenge.Blind(mine[starts[b]:], claims[b]) }); err != nil {
		return nil, err
	}
	if opened, err = r.Peers.Open(ctx, Claims, mine); err != nil {
		return nil, err
	}
	return a, parallel(ctx, len(claims), func(b int) {
		a.terms[b] = a.challenge.Terms(b, claims[b], opened.Secret()[starts[b]:])
	})
}

// search tests the buckets, and narrows the buckets that fail down to single clients.
// A group's error is the sum of its clients' errors, so some part of a span that
// fails must fail too, and what is left without the convicted passes.
func (a *auditor) search(ctx context.Context) (convicted []Span, err error) {
	suspects := a.bucketSpans()
	for step := Buckets; step <= Singles && len(suspects) > 0; step++ {
		failed, err := a.test(ctx, step, suspects)
		if err != nil {
			return nil, err
		}
		suspects = nil
		for _, s := range failed {
			if s.To-s.From == 1 {
				convicted = append(convicted, s)
			} else {
				suspects = append(suspects, s.split()...)
			}
		}
	}
	if len(suspects) > 0 {
		panic("tally: a bucket has more than 256 submissions")
	}
	return convicted, nil
}

// test returns the spans that fail. Each core holds the sums of one span at a
// time, however many there are.
func (a *auditor) test(ctx context.Context, step Step, spans []Span) (failed []Span, err error) {
	if err := a.Store.Await(ctx, spans, true); err != nil {
		return nil, err
	}
	mine := make(field.Vector, len(spans)*audit.TestElements)
	if err := parallel(ctx, len(spans), func(i int) {
		s := spans[i]
		terms := a.terms[s.Bucket][s.From:s.To]
		a.challenge.Test(mine[i*audit.TestElements:], terms, a.Store.KeyShare(s), a.Store.FragmentSum(s))
	}); err != nil {
		return nil, err
	}
	opened, err := a.Peers.Open(ctx, step, mine)
	if err != nil {
		return nil, err
	}
	for i, s := range spans {
		if !audit.Passes(a.terms[s.Bucket][s.From:s.To], opened, i) {
			failed = append(failed, s)
		}
	}
	return failed, nil
}

// split cuts a span into at most fanOut parts, all of one size but the last.
func (s Span) split() (parts []Span) {
	size := (s.To - s.From + fanOut - 1) / fanOut
	for from := s.From; from < s.To; from += size {
		parts = append(parts, Span{s.Bucket, from, min(from+size, s.To)})
	}
	return parts
}

// parallel calls f(0) to f(n−1), on all cores. It stops early if ctx ends.
func parallel(ctx context.Context, n int, f func(int)) error {
	var next atomic.Int64
	work := func() {
		for i := int(next.Add(1)) - 1; i < n && ctx.Err() == nil; i = int(next.Add(1)) - 1 {
			f(i)
		}
	}
	var others sync.WaitGroup
	for range min(n, runtime.GOMAXPROCS(0)) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
	return ctx.Err()
}
