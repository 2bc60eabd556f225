package datadir

import (
	"flag"
	"runtime"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/roots"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/cputime"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

var dealings = flag.Int("dealings", 100_000, "how many dealings BenchmarkRoots keeps, in memory and on disk")

// BenchmarkRoots takes in dealings for ten rounds, publishes a round, and restarts. Times are for each dealing that is kept.
func BenchmarkRoots(b *testing.B) {
	measure := func(name string, f func()) {
		began, used := time.Now(), cputime.Seconds()
		f()
		b.ReportMetric(float64(time.Since(began))/float64(*dealings), name+"-ns")
		b.ReportMetric(1e9*(cputime.Seconds()-used)/float64(*dealings), name+"-cpu-ns")
	}
	for b.Loop() {
		dir := tempDir(b)
		start := func() *roots.Store { return roots.New(dir.RoundFiles(nil), submission.MaxLife) }
		store := start()
		var dealt []*roots.Dealt
		for round := uint64(1); round <= roots.MaxLag; round++ {
			store.StepTo(round)
			for client := range uint32(*dealings / roots.MaxLag) {
				d := &submission.Dealing{Client: client, First: round, Life: submission.MaxLife}
				if dealt = append(dealt, roots.DealtOf(d, new(submission.ServerRoots))); len(dealt) == 5000 {
					must.Get(0, store.Add(b.Context(), dealt))
					dealt = nil
				}
			}
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapInuse)/float64(store.Len()), "bytes")
		measure("collect", runtime.GC)
		measure("step", func() { store.StepTo(roots.MaxLag + 1) })
		measure("rewrite", func() { must.Get(0, store.ReplaceOld(b.Context())) })
		kept := store.Len()
		store = start()
		if measure("load", func() { must.Get(0, store.Load(b.Context())) }); store.Len() != kept {
			b.Errorf("%d of %d dealings are back", store.Len(), kept)
		}
	}
}
