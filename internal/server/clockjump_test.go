package server_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// Four clocks are a year ahead for a few seconds, and are then put right. The bulletin must go on.
func TestTheBulletinGoesOnOnceTheClocksAreRight(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g := createCluster(t, federation.DefaultTables)
	var ahead atomic.Int64
	g.adjust = func(_ context.Context, n int, config server.Config) server.Config {
		config.WrapSubmit = func(submit func([]byte)) func([]byte) { return submit } // rounds run by the clock
		if n <= 4 {
			config.Now = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
		}
		return config
	}
	g.start(allServers...)
	g.waitPublished(3, 7)

	ahead.Store(int64(365 * 24 * time.Hour))
	g.waitBlocks(7, 5)
	ahead.Store(0)

	g.stop(allServers...) // the operators try all that they can
	g.start(allServers...)
	g.waitUntil("the server answers", func() bool { return g.status(7).NextRound > 0 })
	from := g.status(7).NextRound
	for began := time.Now(); g.status(7).NextRound < from+5; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 30*g.fed.Period {
			s := g.status(7)
			t.Fatalf("%d rounds in 30 periods with all clocks right. At %s the state is %q, and round %d closes at %s",
				s.NextRound-from, s.Time.UTC().Format(time.DateTime), s.State, s.Rounds[0].Number, s.Rounds[0].Deadline.Format(time.DateTime))
		}
	}
}
