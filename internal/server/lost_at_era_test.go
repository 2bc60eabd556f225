package server_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// Two servers are away. Server 5 has entered a new era, and loses its data before it has opened a port. Its home is whole.
func TestADiskThatIsLostAsAnEraBeginsNeedsNoWord(t *testing.T) {
	slowtest.Mark(t)
	knownbug.Mark(t, "lost-at-new-era")
	g, five := createCluster(t, federation.DefaultTables), allServers[:5]
	g.mayEndWith = errors.New("the disk has failed")
	var entered atomic.Bool
	g.adjust = func(_ context.Context, n int, config server.Config) server.Config {
		config.WrapSubmit = func(submit func([]byte)) func([]byte) { return submit } // rounds run by the clock
		listen := config.Listen
		config.Listen = func(network, address string) (net.Listener, error) {
			if n == 5 && !homedir.Missing(filepath.Join(g.dataDir(5), homedir.EraFile)) && !entered.Swap(true) {
				return nil, g.mayEndWith
			}
			return listen(network, address)
		}
		return config
	}
	g.start(five...)
	for _, n := range five {
		g.waitUntil("a vote is cast", func() bool {
			_, err := operator.VoteForChange(t.Context(), g.Home(n), operator.ChangeRequest{MinCrowd: 2})
			return err == nil
		})
	}
	g.noOperators.Store(true)
	g.waitUntil("server 5 has entered the new era", entered.Load)
	g.stop(5)
	must.Get(0, os.RemoveAll(g.dataDir(5)))
	g.start(5)
	g.waitUntil("the new log has a block", func() bool {
		s := g.status(5)
		if s.Waiting != nil && s.Waiting.Cause == health.WaitsForVotes {
			t.Fatal("server 5 waits for its operator's word")
		}
		return s.Era == 1 && s.Height > 0
	})
}
