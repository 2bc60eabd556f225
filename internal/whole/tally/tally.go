// Package tally is what a server does with a round after its close: audit it,
// open the tags, and, once the verdict is decided, open the texts
// (docs/whole-tables.md, "After the close").
//
// This is the only code of whole tables that releases a share to another server. Whatever it
// opens follows from the log and from earlier openings, never from a request,
// so all honest servers take the same steps over the same sets, and take them
// again after a restart.
//
// The code is a straight line that blocks only in Store.Await and Peers.Open,
// on the caller's goroutine. It has no clock, disk or socket.
package tally

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/audit"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/pad"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/record"
)

// A Step is one opening. A round takes them in order, each at most once, and
// skips those that have nothing to open.
type Step uint8

const (
	Coin       Step = iota // the randomness of the audit
	Claims                 // each client's blinded claim
	Buckets                // a test of each bucket
	Groups                 // a test of each sixteenth of the buckets that failed
	Singles                // a test of each client in the groups that failed
	Ciphertext             // the sum of the participants' ciphertexts
	Tags                   // the pad at the tag elements
	Texts                  // the texts that the tags determine
	Steps                  // the number of steps
)

func (s Step) String() string {
	if s >= Steps {
		return fmt.Sprintf("step %d", uint8(s))
	}
	return [Steps]string{"coin", "claims", "buckets", "groups", "singles", "ciphertext", "tags", "texts"}[s]
}

// MaxShare returns the most elements that a server sends in any step of a round.
func MaxShare(shape table.Shape, admitted int) int {
	texts := table.TextElements * table.Lanes * shape.Width // each text needs a cell
	return max(admitted*audit.BlindedElements, share.FragmentLen(shape.Len()), shape.TagLen(), texts)
}

// A Span is the submissions of a bucket from position From up to, but without, To.
type Span struct{ Bucket, From, To int }

// A Store has a server's part of the admitted submissions. Claims, Key and
// Fragment are called from many goroutines, and only for what Await has
// confirmed. Their results are not modified. Whole buckets should be cheap;
// parts of a bucket are asked for only when the bucket has failed its test.
type Store interface {
	// Await returns when the seeds of the spans are at hand, and their
	// fragments too if asked.
	Await(ctx context.Context, spans []Span, fragments bool) error
	// ClaimShares returns the shares of a bucket's claims, in the order of its submissions.
	ClaimShares(bucket int) []audit.ClaimShare
	// KeyShare returns the share of the sum of a span's keys.
	KeyShare(Span) pad.Key
	// FragmentSum returns the sum of a span's fragments.
	FragmentSum(Span) field.Vector
}

// Peers are the other servers.
type Peers interface {
	// Open releases this server's share of a step, and returns once five
	// shares of that length agree. It may keep mine, which is not used again.
	Open(ctx context.Context, step Step, mine field.Vector) (*share.Opened, error)
}

// A Round is a closed round, as one server sees it.
type Round struct {
	Scheme   upload.Scheme
	Server   int
	MinCrowd int
	Buckets  [][]submission.Ref // as the log admitted them, but without contributions; some may be empty
	Store    Store
	Peers    Peers
}

// Audit convicts the clients whose tables are malformed, beside those whose factors are. It opens the sum of
// the other clients' ciphertexts, which says nothing of posts. If too few are left it returns no result, and the
// verdict for which this server is to vote. Only Store, Peers and ctx cause errors.
func (r *Round) Audit(ctx context.Context, factors Factors) (*Result, record.Verdict, error) {
	convicted, err := r.convict(ctx)
	if err != nil {
		return nil, record.Verdict{}, err
	}
	all := slices.Clone(factors.Convicted)
	for _, s := range convicted {
		all = append(all, r.Buckets[s.Bucket][s.From].Client)
	}
	slices.Sort(all)
	result := &Result{Coin: factors.Coin, convicted: slices.Compact(all)}
	if v := r.verdictOf(record.TooFew, result); v.Participants < max(r.MinCrowd, 1) {
		return nil, v, nil // in a small crowd even the count would say too much
	}
	// Errors that cancel pass the search. To take out a table that it passed could leave one of them in the
	// sum, where it would destroy every post unnoticed.
	if len(result.convicted) > len(convicted) {
		return result, record.Verdict{}, nil
	}
	if result.ciphertext, err = r.openCiphertext(ctx, convicted); err != nil {
		return nil, record.Verdict{}, err
	}
	return result, record.Verdict{}, nil
}

func (r *Round) verdictOf(outcome record.Outcome, result *Result) record.Verdict {
	return record.Verdict{Outcome: outcome, Participants: r.admitted() - len(result.convicted), Convicted: result.convicted}
}

// openCiphertext opens the sum of the participants' ciphertexts.
func (r *Round) openCiphertext(ctx context.Context, convicted []Span) (field.Vector, error) {
	if err := r.Store.Await(ctx, convicted, true); err != nil {
		return nil, err
	}
	fragment := make(field.Vector, r.Scheme.FragmentLen())
	if err := sumSpans(ctx, r.bucketSpans(), convicted, r.Store.FragmentSum, fragment); err != nil {
		return nil, err
	}
	opened, err := r.Peers.Open(ctx, Ciphertext, fragment)
	if err != nil {
		return nil, err
	}
	// Elements past the table's end, which only fill the last third, are dropped.
	return slices.Concat(opened.Coefficients[:]...)[:r.Scheme.Shape.Len()], nil
}

// Tags decrypts the tag elements of an audit's result. The pad of the text elements stays shared.
// The verdict is always to publish. It comes with a Sum only if the tags determine every text. Otherwise the
// round is to be rescued, and the caller names the sum. Tags needs no fragments.
//
// The result must be one that five servers have named in the log. Two liars can count the posts as
// soon as one honest server has sent its share, so from then on the round may not be given up.
func (r *Round) Tags(ctx context.Context, result *Result) (record.Verdict, *Sum, error) {
	v := r.verdictOf(record.Published, result)
	if result.ciphertext == nil {
		return v, nil, nil
	}
	shape, convicted := r.Scheme.Shape, r.spansOf(result.convicted)
	pads, err := r.padShare(ctx, convicted)
	if err != nil {
		return record.Verdict{}, nil, err
	}
	opened, err := r.Peers.Open(ctx, Tags, shape.TagElements(pads))
	if err != nil {
		return record.Verdict{}, nil, err
	}
	sum := &Sum{scheme: r.Scheme, ciphertext: result.ciphertext, tags: shape.TagElements(result.ciphertext)}
	sum.tags.Sub(opened.Secret())

	sum.plan = shape.Peel(sum.tags, v.Participants)
	if v.Count = sum.plan.Count; sum.plan.Unrecovered > 0 {
		return v, nil, nil
	}
	v.Sum = sum.Hash()
	return v, sum, nil
}

// Texts opens the texts that the tags determine, and returns the round's posts.
// It needs no fragments.
//
// The verdict must be one that the log has decided. Two liars can read the
// texts as soon as one honest server has sent its share, so from then on the
// round may never abort.
func (r *Round) Texts(ctx context.Context, v record.Verdict, sum *Sum) ([]record.Post, error) {
	if v.Outcome != record.Published || sum == nil || sum.scheme != r.Scheme || sum.Hash() != v.Sum {
		return nil, errors.New("the verdict is not to publish this sum")
	}
	convicted := r.spansOf(v.Convicted)
	if len(convicted) != len(v.Convicted) || v.Participants != r.admitted()-len(convicted) {
		return nil, errors.New("the verdict is about other clients than this round's")
	}
	plan := sum.plan
	if plan == nil {
		plan = r.Scheme.Shape.Peel(sum.tags, v.Participants)
	}
	if plan.Count == 0 {
		return nil, nil
	}
	pads, err := r.padShare(ctx, convicted)
	if err != nil {
		return nil, err
	}
	// Solve on shares, and open only the result. That is shorter than the table.
	plain := slices.Clone(sum.ciphertext)
	plain.Sub(pads)
	opened, err := r.Peers.Open(ctx, Texts, plan.Solve(plain))
	if err != nil {
		return nil, err
	}
	return table.Posts(opened.Secret()), nil
}

// padShare returns this server's share of the sum of the participants' pads.
func (r *Round) padShare(ctx context.Context, convicted []Span) (field.Vector, error) {
	if err := r.Store.Await(ctx, append(r.bucketSpans(), convicted...), false); err != nil {
		return nil, err
	}
	key := pad.NewKey(r.Scheme.Shape.Len())
	if err := sumSpans(ctx, r.bucketSpans(), convicted, r.Store.KeyShare, key); err != nil {
		return nil, err
	}
	return r.Scheme.Pads().Pad(key), nil
}

// summable is a fragment or a key.
type summable[T any] interface {
	Add(T)
	Sub(T)
}

// sumSpans adds to sum what get returns for the buckets, less that for the convicted.
func sumSpans[T summable[T]](ctx context.Context, buckets, convicted []Span, get func(Span) T, sum T) error {
	var mu sync.Mutex
	spans := slices.Concat(buckets, convicted)
	return parallel(ctx, len(spans), func(i int) {
		part := get(spans[i])
		mu.Lock()
		defer mu.Unlock()
		if i < len(buckets) {
			sum.Add(part)
		} else {
			sum.Sub(part)
		}
	})
}

func (r *Round) admitted() (n int) {
	for _, submissions := range r.Buckets {
		n += len(submissions)
	}
	return n
}

// bucketSpans returns a span for each bucket that is not empty.
func (r *Round) bucketSpans() (spans []Span) {
	for b, submissions := range r.Buckets {
		if len(submissions) > 0 {
			spans = append(spans, Span{b, 0, len(submissions)})
		}
	}
	return spans
}

// spansOf returns a span of one for each of some clients, given in ascending order.
func (r *Round) spansOf(clients []uint32) (spans []Span) {
	for b, submissions := range r.Buckets {
		for i, m := range submissions {
			if _, ok := slices.BinarySearch(clients, m.Client); ok {
				spans = append(spans, Span{b, i, i + 1})
			}
		}
	}
	return spans
}
