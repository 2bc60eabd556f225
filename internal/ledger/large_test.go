package ledger

import (
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// BenchmarkLargeLedger times, once each, all that grows with 5,000,000 members, of which a random tenth
// are present. It needs about 2 GB. Use -benchtime 1x.
func BenchmarkLargeLedger(b *testing.B) {
	const members, present = 5_000_000, 500_000
	timed := func(what string, f func()) {
		began := time.Now()
		f()
		b.ReportMetric(time.Since(began).Seconds()*1000, what+"-ms")
	}
	weigh := func(what string) {
		var m runtime.MemStats
		timed("collect", runtime.GC)
		runtime.ReadMemStats(&m)
		b.ReportMetric(float64(m.HeapAlloc)/1e6, what+"-MB")
	}
	w := newTestLedger(b, factored)
	w.newsrooms[0].Quota = members
	timed("populate", func() {
		must.Get(0, w.Populate(w.newsrooms[0].Key, func(yield func(uint32, [32]byte) bool) {
			for n := uint32(1); n <= members && yield(n, [32]byte(clientKey(n))); n++ {
			}
		}))
	})
	w.submit(SealingKey{1, []byte("key")}, seven...)
	weigh("absent")
	crowd := slices.Clone(rand.Perm(members)[:present])
	admit := func(what string, round byte, deals bool) {
		rand.Shuffle(present, func(i, j int) { crowd[i], crowd[j] = crowd[j], crowd[i] })
		var blocks [][]Signed
		for tick := range slices.Chunk(crowd, federation.Size*batch.MaxItems) {
			rosters, answers := []Signed{}, Answers{Round: uint64(round)}
			for part := range slices.Chunk(tick, batch.MaxItems) {
				items, entry := make([]batch.Item, len(part)), len(rosters)+1
				for i, member := range part {
					items[i] = batch.Item{Client: uint32(member + 1), Name: submission.Name{round}, Previous: submission.Name{round - 1}}
					if deals {
						items[i].Dealing = dealingHash(items[i].Client, round)
					}
				}
				r := roster(uint64(round), items)
				rosters, answers.Answers = append(rosters, Signed{entry, r}), append(answers.Answers, passAll(w.fed.Federation, entry, r).Answers...)
			}
			blocks = append(blocks, rosters, from(answers, seven...))
		}
		timed(what, func() {
			for _, block := range blocks {
				w.Apply(w.clock, block)
			}
		})
		if got := len(w.admitted(uint64(round))); got != present {
			b.Fatalf("%d are admitted", got)
		}
	}
	admit("dealings", 2, true)
	timed("close", func() { w.finish(2, published) })
	admit("bare", 3, false)
	weigh("present")
	timed("standing", func() {
		for _, next := w.StandingDealings(0); next != 0; {
			_, next = w.StandingDealings(next)
		}
	})
	var write func(io.Writer) error
	timed("defer", func() { write = w.DeferSnapshot() })
	timed("write", func() { write(io.Discard) })
	var snapshot []byte
	timed("snapshot", func() { snapshot = w.Snapshot() })
	b.ReportMetric(float64(len(snapshot))/1e6, "snapshot-MB")
	timed("restore", func() { w.Ledger = must.Get(Restore(w.fed.Federation, snapshot)) })
	timed("continues", func() { w.Continues(w.Ledger) })
	w.sinceSweep = w.fed.MaxAbsence()
	timed("sweep", func() { w.finish(3, published) })
	w.succession = &federation.Succession{First: w.NumFinal()}
	timed("freeze", w.setSnapshotHash)
	if snapshot = w.NextEraSnapshot(); sha256.Sum256(snapshot) != w.succession.SnapshotHash {
		b.Fatal("the succession names another snapshot")
	}
	timed("new-era", func() { must.Get(NewEra(w.fed.Federation, snapshot)) })
}
