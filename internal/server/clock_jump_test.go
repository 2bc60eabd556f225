package server_test

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// Nobody lies, and nobody is down. Three clocks are a year ahead for ten seconds, and are then put
// right. That may cost time, but rounds must come again, at the latest once all seven have restarted.
func TestRoundsComeAgainAfterThreeClocksJumpedAhead(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	var ahead atomic.Int64
	g := createCluster(t, federation.Factored) // the period is 2 s
	g.adjust = func(_ context.Context, n int, config server.Config) server.Config {
		if n <= 3 {
			config.Now = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
		}
		return config
	}
	g.update(func() { g.closable = math.MaxUint64 })
	g.start(allServers...)
	g.waitPublished(3)

	ahead.Store(int64(365 * 24 * time.Hour))
	time.Sleep(10 * time.Second)
	ahead.Store(0)
	g.stop(allServers...)
	g.start(allServers...)

	reader := bulletin.NewReader(g.fed)
	newest := g.waitPublished(3)
	for range 20 { // rounds that had their terms before the jump still come
		ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
		next, err := reader.Wait(ctx, newest.Number+1)
		cancel()
		if err != nil {
			due := g.waitPublished(newest.Number - 1).Next.Deadline
			t.Fatalf("no round for 20 periods, with seven sound servers: round %d is due in %v; server 4 says %q",
				newest.Number+1, time.Until(due).Round(time.Hour), g.status(4).State)
		}
		newest = next
	}
}
