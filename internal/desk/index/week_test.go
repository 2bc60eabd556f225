package index

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/desk/desktest"
	"github.com/lanternwall/lanternwall/internal/desk/query"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// docs/benchmarks.md says how to run these. Each goes on from the index that it finds in -dir.
var (
	weekRounds = flag.Uint64("rounds", 100, "how many full rounds the benchmarks index; a week has 20160")
	weekDir    = flag.String("dir", "", "where the benchmarks keep their index")
	weekBatch  = flag.Int("batch", 50, "how many rounds they index at once")
	weekSeed   = flag.Uint64("seed", 1, "chooses their searches")
	perKind    = flag.Int("searches", 200, "how many searches of each kind they make")
)

const fullRound, page = 1000, 51

func weekRound(n uint64) Round {
	return Round{n, desktest.Start.Add(time.Duration(n) * 30 * time.Second), desktest.Round(0, n, fullRound)}
}

func week(b *testing.B) *Index {
	dir := cmp.Or(*weekDir, b.TempDir())
	x := must.Get(Open(dir))
	b.Cleanup(func() { x.Close() })
	first, _, err := x.Next(b.Context())
	must.Get(0, err)
	var took time.Duration
	for n := first; n < *weekRounds; {
		var batch []Round
		for ; n < *weekRounds && len(batch) < *weekBatch; n++ {
			batch = append(batch, weekRound(n))
		}
		began := time.Now()
		must.Get(0, x.Add(batch...))
		if took += time.Since(began); n%1000 == 0 || n == *weekRounds {
			fmt.Printf("%d rounds after %v: %.0f posts/s, %d MB\n", n, took.Round(time.Second),
				float64((n-first)*fullRound)/took.Seconds(), must.Get(os.Stat(filepath.Join(dir, "index.db"))).Size()/1e6)
		}
	}
	return x
}

func weekSearches(kind int) (typed []string) {
	r := rand.New(rand.NewPCG(*weekSeed, uint64(kind)))
	for range *perKind {
		typed = append(typed, desktest.Search(r, desktest.Kinds[kind], int(*weekRounds+2879)/2880))
	}
	return typed
}

func BenchmarkWeekSpeed(b *testing.B) {
	x := week(b)
	report := func(name string, times []time.Duration, slowest string) {
		slices.Sort(times)
		at := func(percent int) float64 { return times[(len(times)*percent+99)/100-1].Seconds() * 1000 }
		fmt.Printf("%-24s median %6.1f ms, 99%% %6.1f ms, slowest %6.1f ms  %s\n", name, at(50), at(99), at(100), slowest)
	}
	for b.Loop() {
		var all []time.Duration
		for kind, name := range desktest.Kinds {
			var times []time.Duration
			searches := weekSearches(kind)
			for _, typed := range searches {
				began := time.Now()
				must.Get(x.Search(b.Context(), Search{Query: must.Get(query.Parse(typed)), Limit: page}))
				times = append(times, time.Since(began))
			}
			report(name, times, searches[slices.Index(times, slices.Max(times))])
			all = append(all, times...)
		}
		report("all", all, "")
	}
}

// BenchmarkWeekAnswers compares each search's first page with a scan of every post.
func BenchmarkWeekAnswers(b *testing.B) {
	x := week(b)
	var queries []query.Query
	for kind := range desktest.Kinds {
		for _, typed := range weekSearches(kind) {
			queries = append(queries, must.Get(query.Parse(typed)))
		}
	}
	for b.Loop() {
		hits := 0
		for i, want := range scan(*weekRounds, weekRound, queries, page) {
			if got := must.Get(x.Search(b.Context(), Search{Query: queries[i], Limit: page})); !slices.Equal(got, want) {
				b.Errorf("%+v:\n got %v\nwant %v", queries[i], got, want)
			}
			hits += len(want)
		}
		fmt.Printf("compared %d searches, with %d hits\n", len(queries), hits)
	}
}

// scan reads every post, newest first, and returns the first hits of each query.
func scan(rounds uint64, round func(uint64) Round, queries []query.Query, limit int) [][]Hit {
	// Only a text that repeats can fall behind one that is met later, and the corpus has 1,000 of those.
	const slack = 2000
	found := make([]map[string]Hit, len(queries))
	for i := range found {
		found[i] = map[string]Hit{}
	}
	date, lastOfDate := "", uint64(0) // the newest round from which the date has not changed
	for n := rounds; n > 0; n-- {
		r := round(n - 1)
		if d := r.Closed.Format(time.DateOnly); d != date {
			date, lastOfDate = d, r.Number
		}
		for post, text := range slices.Backward(r.Texts) {
			words := query.Words(text)
			for i, q := range queries {
				hit, seen := found[i][text]
				if text == "" || !seen && len(found[i]) >= limit+slack || !desktest.Matches(q, words, r.Closed) {
					continue
				}
				if !seen || hit.Round <= lastOfDate {
					hit.Copy = Copy{archive.Place{Round: r.Number, Post: post + 1}, r.Closed}
				}
				found[i][text] = Hit{text, hit.Copy, hit.Copies + 1}
			}
		}
	}
	pages := make([][]Hit, len(queries))
	for i := range pages {
		for _, hit := range found[i] {
			pages[i] = append(pages[i], hit)
		}
		slices.SortFunc(pages[i], func(a, b Hit) int { return cmp.Or(cmp.Compare(b.Round, a.Round), b.Post-a.Post) })
		pages[i] = pages[i][:min(limit, len(pages[i]))]
	}
	return pages
}
