package tally

import (
	"context"
	"crypto/rand"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/audit"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/pad"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/record"
)

// A client is a submission in the making. Tests change it before they run a round.
type client struct {
	*upload.Draft
	item table.Item
	post *record.Post            // nil if it has none
	bend func(*audit.ClaimShare) // applied to every server's share, if not nil
}

// A testCluster is a round's clients, and seven servers in memory.
type testCluster struct {
	tb       testing.TB
	scheme   upload.Scheme
	minCrowd int
	buckets  [][]*client
	clients  uint32

	falseFactors []uint32 // the clients that the other audit convicts

	// Faulty servers run the real code, but send what lie returns (nil for
	// nothing). Their shares always arrive first.
	faulty []int
	lie    func(step Step, server int, honest field.Vector) field.Vector
}

func newTestCluster(tb testing.TB, capacity int) *testCluster {
	return &testCluster{tb: tb,
		scheme: upload.Scheme{Federation: [32]byte{1}, Round: 7, Shape: table.ShapeFor(capacity)}}
}

// honest returns a new client that posts text, or nothing if text is empty.
// Numbers go down, so that the order of admission is not theirs.
func (w *testCluster) honest(text string) *client {
	w.clients++
	c := &client{Draft: w.scheme.NewDraft(1_000_000 - w.clients)}
	if text != "" {
		c.post = &record.Post{Text: text, Nonce: uint64(w.clients)}
		c.item = w.scheme.Shape.NewItem(*c.post, true, rand.Reader)
	}
	c.build()
	return c
}

func (c *client) build() {
	c.Claim(c.item)
	c.Encrypt(c.item)
}

// crowd admits a bucket of n honest clients, of which the first few post.
func (w *testCluster) crowd(n, posts int) []*client {
	bucket := make([]*client, n)
	for i := range bucket {
		text := ""
		if i < posts {
			text = fmt.Sprint("post ", w.clients)
		}
		bucket[i] = w.honest(text)
	}
	w.buckets = append(w.buckets, bucket)
	return bucket
}

// submissions finishes every submission, and returns the log's view of them.
func (w *testCluster) submissions() [][]submission.Ref {
	submissions := make([][]submission.Ref, len(w.buckets))
	hashes := map[*client][32]byte{}
	for b, bucket := range w.buckets {
		for _, c := range bucket {
			if _, ok := hashes[c]; !ok {
				c.Commit()
				c.Finish()
				hashes[c] = c.Header.Hash()
			}
			submissions[b] = append(submissions[b], submission.Ref{Client: c.Header.Client, Batch: hashes[c]})
		}
	}
	return submissions
}

// A store is one server's Store. It fails the test if read without an Await.
type store struct {
	*testCluster
	server  int
	awaited map[Span]bool // true if fragments were awaited too
	reread  atomic.Int64  // submissions summed again, outside a whole bucket
}

func (w *testCluster) store(server int) *store {
	return &store{testCluster: w, server: server, awaited: map[Span]bool{}}
}

func (s *store) Await(ctx context.Context, spans []Span, fragments bool) error {
	for _, span := range spans {
		s.awaited[span] = s.awaited[span] || fragments
	}
	return ctx.Err()
}

func (s *store) read(span Span, fragments bool) []*client {
	if got, ok := s.awaited[span]; !ok || fragments && !got {
		s.tb.Errorf("server %d read %v without awaiting it", s.server, span)
	}
	return s.buckets[span.Bucket][span.From:span.To]
}

func (s *store) ClaimShares(bucket int) (claims []audit.ClaimShare) {
	for _, c := range s.read(Span{bucket, 0, len(s.buckets[bucket])}, false) {
		claims = append(claims, upload.ClaimShare(s.server, c.Held(s.server)))
		if c.bend != nil {
			c.bend(&claims[len(claims)-1])
		}
	}
	return claims
}

func (s *store) KeyShare(span Span) pad.Key {
	var held []submission.Held
	for _, c := range s.read(span, false) {
		held = append(held, c.Held(s.server))
	}
	return s.scheme.KeyShare(s.server, held)
}

func (s *store) FragmentSum(span Span) field.Vector {
	if n := span.To - span.From; n < len(s.buckets[span.Bucket]) {
		s.reread.Add(int64(n))
	}
	sum, one := make(field.Vector, s.scheme.FragmentLen()), make(field.Vector, s.scheme.FragmentLen())
	for _, c := range s.read(span, true) {
		share.Fragment(one, c.Ciphertext, s.server)
		sum.Add(one)
	}
	return sum
}

// A network carries the shares of one round, and remembers them.
type network struct {
	*testCluster
	mu      sync.Mutex
	changed *sync.Cond
	points  [Steps][share.Servers]field.Vector
	lies    [Steps]int
	opened  [Steps]*share.Opened
}

// A link is one server's Peers.
type link struct {
	*network
	server int
}

func (l link) Open(_ context.Context, step Step, mine field.Vector) (*share.Opened, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := len(mine)
	if slices.Contains(l.faulty, l.server) {
		mine = l.lie(step, l.server, mine)
		l.lies[step]++
	}
	for !slices.Contains(l.faulty, l.server) && l.lies[step] < len(l.faulty) {
		l.changed.Wait()
	}
	l.points[step][l.server-1] = mine
	if l.opened[step] == nil {
		l.opened[step], _ = share.Open(l.points[step], n)
	}
	l.changed.Broadcast()
	for l.opened[step] == nil {
		l.changed.Wait()
	}
	return l.opened[step], nil
}

// steps returns the steps of which any server sent a share.
func (n *network) steps() (steps []Step) {
	for step, points := range n.points {
		if slices.ContainsFunc(points[:], func(v field.Vector) bool { return v != nil }) {
			steps = append(steps, Step(step))
		}
	}
	return steps
}

// A result is what all the servers made of a round.
type result struct {
	*network
	rounds  [share.Servers]Round
	verdict record.Verdict
	sum     *Sum
	posts   []record.Post
	reread  int // by one server, before the verdict
}

// audit runs every server as far as the verdict.
func (w *testCluster) audit() *result {
	return w.auditWith(func(server int) Store { return w.store(server) })
}

func (w *testCluster) auditWith(newStore func(server int) Store) *result {
	res := &result{network: &network{testCluster: w}}
	res.changed = sync.NewCond(&res.mu)
	submissions := w.submissions()
	for i := range res.rounds {
		res.rounds[i] = Round{w.scheme, i + 1, w.minCrowd, submissions, newStore(i + 1), link{res.network, i + 1}}
	}
	res.verdict = agree(res, func(r *Round) (record.Verdict, error) {
		v, sum, err := r.verdict(w.tb.Context(), w.falseFactors...)
		if sum != nil && (v.Outcome != record.Published || sum.Hash() != v.Sum) {
			w.tb.Errorf("server %d: the sum does not go with the verdict %+v", r.Server, v)
		}
		if r.Server == 1 {
			res.sum = sum
		}
		return v, err
	})
	if s, ok := res.rounds[0].Store.(*store); ok {
		res.reread = int(s.reread.Load())
	}
	return res
}

// run runs the whole round. Between the verdict and the texts every server
// restarts, and has only its seeds and the encoded sum.
func (w *testCluster) run() *result {
	res := w.audit()
	if res.sum != nil {
		res.posts = agree(res, func(r *Round) ([]record.Post, error) {
			sum, err := ParseSum(w.scheme, res.sum.Bytes())
			if err != nil {
				return nil, err
			}
			r.Store = seedsOnly{w.store(r.Server)}
			return r.Texts(w.tb.Context(), res.verdict, sum)
		})
	}
	for step, opened := range res.opened {
		if opened != nil && len(opened.Secret()) > MaxShare(w.scheme.Shape, res.rounds[0].admitted()) {
			w.tb.Errorf("the share of %v is longer than MaxShare", Step(step))
		}
	}
	return res
}

type seedsOnly struct{ Store }

func (s seedsOnly) Await(ctx context.Context, spans []Span, fragments bool) error {
	if fragments {
		return fmt.Errorf("the fragments of %v are gone", spans)
	}
	return s.Store.Await(ctx, spans, false)
}

// agree calls f at all servers at once, and returns the result that they share.
func agree[T any](res *result, f func(*Round) (T, error)) T {
	var results [share.Servers]T
	var wg sync.WaitGroup
	for i := range results {
		wg.Go(func() {
			var err error
			if results[i], err = f(&res.rounds[i]); err != nil {
				res.tb.Errorf("server %d: %v", i+1, err)
			}
		})
	}
	wg.Wait()
	for i := range results {
		if !reflect.DeepEqual(results[i], results[0]) {
			res.tb.Fatalf("server %d has %+v, but server 1 has %+v", i+1, results[i], results[0])
		}
	}
	return results[0]
}

// expect checks that exactly the culprits were convicted, and that exactly the
// posts of everyone else came out.
func (res *result) expect(culprits ...*client) {
	res.tb.Helper()
	want := record.Verdict{Outcome: record.Published, Sum: res.verdict.Sum}
	var posts []record.Post
	for _, c := range slices.Concat(res.buckets...) {
		if slices.Contains(culprits, c) {
			want.Convicted = append(want.Convicted, c.Header.Client)
			continue
		}
		want.Participants++
		if c.post != nil {
			want.Count++
			posts = append(posts, *c.post)
		}
	}
	slices.Sort(want.Convicted)
	record.Sort(posts)
	if !reflect.DeepEqual(res.verdict, want) {
		res.tb.Errorf("verdict\n got %+v\nwant %+v", res.verdict, want)
	}
	if !slices.Equal(res.posts, posts) {
		res.tb.Errorf("%d posts came out, and they are not the %d that were sent", len(res.posts), len(posts))
	}
}

func (res *result) expectSteps(want ...Step) {
	res.tb.Helper()
	if got := res.steps(); !slices.Equal(got, want) {
		res.tb.Errorf("servers sent shares of %v, want %v", got, want)
	}
}

// verdict runs one server as far as its verdict. The tags get only the encoded result of the audit.
func (r *Round) verdict(ctx context.Context, falseFactors ...uint32) (record.Verdict, *Sum, error) {
	result, v, err := r.Audit(ctx, Factors{Convicted: falseFactors})
	if result == nil {
		return v, nil, err
	}
	if result, err = ParseResult(r.Scheme, result.Bytes()); err != nil {
		return v, nil, err
	}
	restarted := *r
	restarted.Store = seedsOnly{r.Store}
	return restarted.Tags(ctx, result)
}

// expectRescue checks that the verdict is to publish, and that the table has opened no text.
func (res *result) expectRescue(count int) {
	res.tb.Helper()
	if v := res.verdict; v.Outcome != record.Published || v.Count != count || v.Unrecovered != 0 || res.sum != nil || res.opened[Texts] != nil {
		res.tb.Errorf("no rescue of %d posts: verdict %+v", count, v)
	}
}
