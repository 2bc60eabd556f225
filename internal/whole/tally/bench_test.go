//go:build unix

package tally

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/audit"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/pad"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
)

// These time one server in a round of 50,000 clients at capacity 1,000. With
// -cpu 8, the time of an operation is a server's latency without the network.
//
// So that the round fits in memory, most buckets hold the same 250 submissions;
// nothing in the work depends on that. The other servers' shares are real, and
// recorded beforehand.

const benchBuckets, benchBucket, benchPosts = 200, 250, 1000

// fullRound has a culprit in each of its last few buckets.
func fullRound(b *testing.B, culprits int) *testCluster {
	w := newTestCluster(b, 1000)
	for range benchPosts / benchBucket {
		w.crowd(benchBucket, benchBucket)
	}
	for len(w.buckets) < benchBuckets {
		if len(w.buckets) == benchPosts/benchBucket {
			w.crowd(benchBucket, 0)
		} else {
			w.buckets = append(w.buckets, w.buckets[len(w.buckets)-1])
		}
	}
	culprit := w.honest("")
	culprit.change(0, 1)
	for i := benchBuckets - culprits; i < benchBuckets; i++ {
		w.buckets[i] = slices.Concat(w.buckets[i][:100], []*client{culprit}, w.buckets[i][101:])
	}
	return w
}

// A readyStore has what a server has at the close: claims, sums of whole
// buckets, and single seeds and fragments.
type readyStore struct {
	*testCluster
	server    int
	held      map[*client]submission.Held
	fragments map[*client]field.Vector
	claims    [][]audit.ClaimShare
	keys      []pad.Key
	sums      []field.Vector
	reread    atomic.Int64

	// While recording, the keys of equal spans are computed only once.
	recording bool
	known     sync.Map
}

func (w *testCluster) readyStore(server int) *readyStore {
	s := &readyStore{testCluster: w, server: server, recording: true,
		held: map[*client]submission.Held{}, fragments: map[*client]field.Vector{}}
	claims := map[*client]audit.ClaimShare{}
	for b, bucket := range w.buckets {
		s.claims = append(s.claims, nil)
		for _, c := range bucket {
			if s.fragments[c] == nil {
				s.held[c], s.fragments[c] = c.Held(server), make(field.Vector, w.scheme.FragmentLen())
				share.Fragment(s.fragments[c], c.Ciphertext, server)
				claims[c] = upload.ClaimShare(server, s.held[c])
			}
			s.claims[b] = append(s.claims[b], claims[c])
		}
		key := s.KeyShare(Span{b, 0, len(bucket)})
		s.keys = append(s.keys, pad.Key{S: slices.Clone(key.S), E: slices.Clone(key.E)})
		s.sums = append(s.sums, s.FragmentSum(Span{b, 0, len(bucket)}))
	}
	return s
}

func (s *readyStore) Await(context.Context, []Span, bool) error { return nil }
func (s *readyStore) ClaimShares(bucket int) []audit.ClaimShare { return s.claims[bucket] }

func (s *readyStore) KeyShare(span Span) pad.Key {
	clients := s.buckets[span.Bucket][span.From:span.To]
	if len(clients) == benchBucket && span.Bucket < len(s.keys) {
		return s.keys[span.Bucket]
	}
	var id [benchBucket]*client
	copy(id[:], clients)
	if s.recording {
		if key, ok := s.known.Load(id); ok {
			return key.(pad.Key)
		}
	}
	held := make([]submission.Held, len(clients))
	for i, c := range clients {
		held[i] = s.held[c]
	}
	key := s.scheme.KeyShare(s.server, held)
	if s.recording {
		s.known.Store(id, key)
	}
	return key
}

func (s *readyStore) FragmentSum(span Span) field.Vector {
	clients := s.buckets[span.Bucket][span.From:span.To]
	if len(clients) == benchBucket && span.Bucket < len(s.sums) {
		return s.sums[span.Bucket]
	}
	s.reread.Add(int64(len(clients)))
	sum := make(field.Vector, s.scheme.FragmentLen())
	for _, c := range clients {
		sum.Add(s.fragments[c])
	}
	return sum
}

// replay runs a round, and returns server 1 ready to run it again alone.
func replay(b *testing.B, culprits int) (*Round, *readyStore) {
	w := fullRound(b, culprits)
	res := w.auditWith(func(server int) Store { return w.readyStore(server) })
	if v := res.verdict; len(v.Convicted) != culprits || v.Unrecovered != 0 {
		b.Fatalf("verdict %+v", v)
	}
	if culprits <= 1 { // more would be one client many times over
		agree(res, func(r *Round) (any, error) { return r.Texts(b.Context(), res.verdict, res.sum) })
	}
	r, points := res.rounds[0], res.points
	r.Peers = openFunc(func(step Step, mine field.Vector) (*share.Opened, error) {
		opened, ok := share.Open(points[step], len(mine))
		if !ok || !opened.Agrees(1, mine) {
			b.Fatalf("%v differs from the recording", step)
		}
		return opened, nil
	})
	s := r.Store.(*readyStore)
	s.recording = false
	s.known.Clear()
	return &r, s
}

func cpuSeconds() float64 {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}

func reportCPU(b *testing.B, start float64) {
	b.ReportMetric((cpuSeconds()-start)*1000/float64(b.N), "cpu-ms/op")
}

// BenchmarkAfterClose is all the work between the close and the posts.
func BenchmarkAfterClose(b *testing.B) {
	r, _ := replay(b, 1)
	defer reportCPU(b, cpuSeconds())
	for b.Loop() {
		v, sum, err := r.verdict(b.Context())
		if err != nil {
			b.Fatal(err)
		}
		if posts, err := r.Texts(b.Context(), v, sum); err != nil || len(posts) != benchPosts {
			b.Fatal(len(posts), err)
		}
	}
}

// BenchmarkClaims is the part that is needed however the culprits are found.
func BenchmarkClaims(b *testing.B) {
	r, _ := replay(b, 0)
	defer reportCPU(b, cpuSeconds())
	for b.Loop() {
		if _, err := r.openClaims(b.Context()); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkFind(b *testing.B) {
	find := func(name string, culprits int, f func(*testing.B, *auditor) ([]Span, error)) {
		b.Run(name, func(b *testing.B) {
			r, s := replay(b, culprits)
			a, err := r.openClaims(b.Context())
			if err != nil {
				b.Fatal(err)
			}
			s.reread.Store(0)
			defer reportCPU(b, cpuSeconds())
			for b.Loop() {
				if _, err := f(b, a); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(s.reread.Load())/float64(b.N), "reread/op")
		})
	}
	search := func(b *testing.B, a *auditor) ([]Span, error) { return a.search(b.Context()) }
	find("nobody", 0, search)
	find("one culprit", 1, search)
	find("200 culprits", 200, search)
	find("one by one", 1, func(b *testing.B, a *auditor) ([]Span, error) {
		var singles []Span
		for i := range benchBuckets * benchBucket {
			singles = append(singles, Span{i / benchBucket, i % benchBucket, i%benchBucket + 1})
		}
		// Recording this would take seven times as long, so nothing is verified.
		a.Peers = openFunc(func(_ Step, mine field.Vector) (*share.Opened, error) {
			return &share.Opened{Coefficients: [3]field.Vector{mine, mine, mine}}, nil
		})
		return a.test(b.Context(), Singles, singles)
	})
}
