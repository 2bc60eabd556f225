package order

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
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

// BenchmarkThroughput has every live server keep its queue full of statements as large as a roster of
// dealings. It also times an urgent statement meanwhile. Use -benchtime 12x.
func BenchmarkThroughput(b *testing.B) {
	for _, scale := range []int{1, MaxScale} {
		for _, dead := range []int{0, 2} {
			b.Run(fmt.Sprintf("scale=%d/dead=%d", scale, dead), func(b *testing.B) { benchmarkThroughput(b, scale, dead, 0) })
		}
	}
}

// BenchmarkSlowLinks is BenchmarkThroughput where a full block cannot arrive in the first round. Use -benchtime 3x.
func BenchmarkSlowLinks(b *testing.B) {
	for _, rate := range []int{6, 2} {
		b.Run(fmt.Sprintf("MB/s=%d", rate), func(b *testing.B) { benchmarkThroughput(b, MaxScale, 2, rate*1e6) })
	}
}

type slowConn struct {
	net.Conn
	rate int // bytes a second
}

func (c slowConn) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * time.Second / time.Duration(c.rate))
	return c.Conn.Write(p)
}

func benchmarkThroughput(b *testing.B, scale, dead, rate int) {
	const size = 47_000
	c := newCluster(b, 150*time.Millisecond)
	for i := range c.configs {
		if rate > 0 {
			c.configs[i].Wrap = func(_ int, conn net.Conn) net.Conn { return slowConn{conn, rate} }
		}
		c.configs[i].SnapshotEvery, c.configs[i].Logger = 0, slog.New(slog.DiscardHandler)
	}
	live := proposers(c)[dead:]
	c.start(live...)
	c.commit(live...)
	if scale > 1 {
		c.enlarge(live...)
	}
	var wg sync.WaitGroup
	b.Cleanup(wg.Wait)
	for _, s := range live {
		n := c.node(s)
		wg.Go(func() {
			for wait.Sleep(b.Context(), 10*time.Millisecond) {
				if n.Status().Queued < scale<<19 {
					n.Submit(c.newStatement("", size))
				}
			}
		})
	}
	n := c.node(live[0])
	height := n.Status().Height
	for b.Loop() {
		statement := c.newStatement("!", 200)
		n.Submit(statement)
		c.await("the statement", func() bool { return n.app.has(statement) })
	}
	b.ReportMetric(float64(n.Status().Height-height)/b.Elapsed().Seconds(), "blocks/s")
	n.app.mu.Lock()
	defer n.app.mu.Unlock()
	b.ReportMetric(float64((len(n.app.applied)-b.N)*size)/b.Elapsed().Seconds()/1e6, "log-MB/s")
	b.ReportMetric(float64(c.relayed.Load())/float64(len(n.app.applied)*size*len(live)), "copies")
}
