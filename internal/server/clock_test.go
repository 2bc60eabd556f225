package server_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// Five clocks are a year ahead, and are put right while the servers run.
func TestStatusNamesWrongClocksAndPostsComeOutAfterThem(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g := createCluster(t, federation.DefaultTables)
	var ahead atomic.Int64
	g.adjust = func(_ context.Context, n int, config server.Config) server.Config {
		if n <= 5 {
			config.Now = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
		}
		return config
	}
	g.start(allServers...)
	g.waitServing(allServers...)
	source := g.enrol()
	blamesClocks := func() bool {
		status := g.status(7)
		return slices.ContainsFunc(operator.Assess(&status).Advice, func(s string) bool { return strings.Contains(s, "ahead of this machine's clock") })
	}
	ahead.Store(int64(365 * 24 * time.Hour))
	g.waitUntil("status names the clocks", blamesClocks)
	ahead.Store(0)
	g.waitUntil("status no longer names them", func() bool { return !blamesClocks() })
	g.round += 2 // the open rounds are aborted
	g.waitServing(allServers...)
	g.waitForAllKeys()
	source.save(1, source.build("afterwards", nil))
	wantPosts(t, g.finishRound(), "afterwards")
	if lead := time.Duration(g.status(7).VoteLead) * time.Millisecond; lead < 364*24*time.Hour {
		t.Errorf("operators are told to put their votes %v later", lead)
	}
}
