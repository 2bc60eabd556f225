package order

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/drill/traitor/obstruct"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// An obstructedCluster is a cluster in which two servers try to stop the log.
type obstructedCluster struct {
	*cluster
	honest  []int
	on      atomic.Bool
	accused [servers]atomic.Bool // by an honest server
}

func newObstructedCluster(t testing.TB, roundTrip time.Duration, pair func(proposers []int) [2]int, seed int64, strategies ...obstruct.Strategy) *obstructedCluster {
	o := &obstructedCluster{cluster: newCluster(t, roundTrip)}
	liars := pair(proposers(o.cluster))
	o.honest = without(all, liars[:]...)
	plot := obstruct.Config{RTT: roundTrip, On: o.on.Load, Seed: seed, Strategies: strategies,
		Keys: map[int]ed25519.PrivateKey{liars[0]: testKey(liars[0]), liars[1]: testKey(liars[1])}}
	plot.Public = testKeys()
	for i := range o.configs {
		cfg := &o.configs[i]
		cfg.SnapshotEvery = 0
		if plot.Self = cfg.Self; plot.Keys[cfg.Self] != nil {
			cfg.Wrap, cfg.Logger = obstruct.New(plot).Wrap, slog.New(slog.DiscardHandler)
		} else {
			cfg.SignedTwice = func(server int) { o.accused[server-1].Store(true) }
		}
	}
	o.start(all...)
	o.commit(all...)
	o.on.Store(true)
	t.Cleanup(func() {
		o.on.Store(false)
		for _, s := range o.honest {
			if o.accused[s-1].Load() {
				t.Errorf("server %d is honest, and was named", s)
			}
		}
	})
	return o
}

// Each colluder gets two turns as a block's first proposer. The test judges that
// the log goes on, and leaves how quickly to BenchmarkObstruct.
func TestTwoServersCannotStopTheLog(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	for _, strategy := range obstruct.All {
		t.Run(strategy.Name, func(t *testing.T) {
			t.Parallel()
			o := newObstructedCluster(t, 40*time.Millisecond, func(p []int) [2]int { return [2]int{p[0], p[3]} }, 1, strategy)
			goal := o.node(o.honest[0]).Status().Height + 2*servers
			for _, s := range o.honest {
				o.await("two turns of the proposers", func() bool { return o.node(s).Status().Height > goal })
			}
			o.commit(o.honest...)
			for _, s := range without(all, o.honest...) {
				o.await(fmt.Sprintf("server %d to be named", s), o.accused[s-1].Load)
			}
		})
	}
}

var (
	obstructFor  = flag.Duration("obstruct.for", time.Minute, "how long BenchmarkObstruct plays each pair")
	obstructRTT  = flag.Duration("obstruct.rtt", 150*time.Millisecond, "the round trip at which BenchmarkObstruct plays, besides 0")
	obstructSeed = flag.Int64("obstruct.seed", 1, "the seed of BenchmarkObstruct")
	obstructOnly = flag.String("obstruct.only", "", "the one strategy that BenchmarkObstruct plays")
)

// BenchmarkObstruct measures the longest time for which an honest server applies
// no block, while two others obstruct. Use -benchtime 1x.
func BenchmarkObstruct(b *testing.B) {
	strategies := slices.DeleteFunc(slices.Clone(obstruct.All), func(s obstruct.Strategy) bool {
		return *obstructOnly != "" && s.Name != *obstructOnly
	})
	for _, roundTrip := range []time.Duration{0, *obstructRTT} {
		for first := 1; first <= servers; first++ {
			for second := first + 1; second <= servers; second++ {
				b.Run(fmt.Sprintf("rtt=%v/pair=%d%d", roundTrip, first, second), func(b *testing.B) {
					pair := func([]int) [2]int { return [2]int{first, second} }
					newObstructedCluster(b, roundTrip, pair, *obstructSeed*100+int64(10*first+second), strategies...).measure(b)
				})
			}
		}
	}
}

func (o *obstructedCluster) measure(b *testing.B) {
	var mu sync.Mutex
	var longest time.Duration
	var latest int32 // round
	var wg sync.WaitGroup
	end, from := time.Now().Add(*obstructFor), o.node(o.honest[0]).Status().Height
	for _, s := range o.honest {
		wg.Go(func() {
			chain := o.node(s).chain
			for last := chain.head(); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
				head, silence := chain.head(), time.Since(last.appliedAt)
				if head.height > last.height && silence > 4*time.Second {
					b.Logf("server %d waited %v for block %d, of round %d", s, silence, head.height, head.commit.Round)
				}
				mu.Lock()
				longest, latest, last = max(longest, silence), max(latest, head.commit.Round), head
				mu.Unlock()
			}
		})
	}
	// Some blocks are begun by a statement, and others after the idle pause.
	for time.Now().Before(end) {
		time.Sleep(rand.N(2 * time.Second))
		o.node(o.honest[rand.N(len(o.honest))]).Submit(o.newStatement("!", 200))
	}
	wg.Wait()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(longest.Seconds(), "longest-s")
	b.ReportMetric(float64(latest), "latest-round")
	b.ReportMetric(float64(o.node(o.honest[0]).Status().Height-from), "blocks")
}
