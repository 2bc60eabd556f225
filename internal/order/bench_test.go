package order

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// BenchmarkCommit measures the wait from Submit to Apply of an urgent statement.
// Under load, each server also submits 14 KB ten times a second, which is the
// holdings of 50,000 clients. Use -benchtime 60x.
func BenchmarkCommit(b *testing.B) {
	for _, roundTrip := range []time.Duration{0, 100 * time.Millisecond} {
		for _, dead := range []int{0, 2} {
			for _, load := range []bool{false, true} {
				b.Run(fmt.Sprintf("rtt=%v/dead=%d/load=%v", roundTrip, dead, load), func(b *testing.B) {
					benchmarkCommit(b, roundTrip, dead, load)
				})
			}
		}
	}
}

func benchmarkCommit(b *testing.B, roundTrip time.Duration, dead int, load bool) {
	c := newCluster(b, roundTrip)
	for i := range c.configs {
		c.configs[i].SnapshotEvery, c.configs[i].Logger = 0, slog.New(slog.DiscardHandler)
	}
	live := proposers(c)[dead:] // the dead are next to each other, which is the worst case
	c.start(live...)
	c.commit(live...)
	var wg sync.WaitGroup
	if load {
		for _, s := range live {
			n := c.node(s)
			wg.Go(func() {
				for wait.Sleep(b.Context(), time.Duration(50+rand.N(100))*time.Millisecond) {
					n.Submit(c.newStatement("", 14<<10))
				}
			})
		}
	}
	b.Cleanup(wg.Wait)
	var waits []time.Duration
	began, height, relayed := time.Now(), c.node(live[0]).Status().Height, c.relayed.Load()
	for b.Loop() {
		time.Sleep(rand.N(idleInterval))
		n, statement, submitted := c.node(live[rand.N(len(live))]), c.newStatement("!", 200), time.Now()
		n.Submit(statement)
		c.await("the entry", func() bool { return n.app.has(statement) })
		waits = append(waits, time.Since(submitted))
	}
	slices.Sort(waits)
	seconds := time.Since(began).Seconds()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "max-ms")
	b.ReportMetric(float64(c.node(live[0]).Status().Height-height)/seconds, "blocks/s")
	b.ReportMetric(float64(c.relayed.Load()-relayed)/seconds/1000/float64(len(live)), "KB/s/server")
}

// proposers returns the servers in the order in which they take turns.
func proposers(c *cluster) (order []int) {
	for _, v := range must.Get(newChain(c.configs[0], nil)).validators.Validators {
		order = append(order, c.configs[0].serverWithKey(v.PubKey.Bytes()))
	}
	return order
}
