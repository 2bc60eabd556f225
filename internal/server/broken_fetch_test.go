package server_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A breakingConn breaks under the first message of type M, on any connection that shares its flag.
type breakingConn[M wire.Message] struct {
	wire.Conn
	armed *atomic.Bool
}

func (c breakingConn[M]) Send(m wire.Message) error {
	if is[M](m) && c.armed.Swap(false) {
		return net.ErrClosed
	}
	return c.Conn.Send(m)
}

// Servers 6 and 7 are down, so the client is admitted only if server 5 gets its part.
func TestAFetchOutlastsABrokenConnection(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g := createCluster(t, federation.Whole)
	var batch, fragment atomic.Bool
	g.adjust = func(_ context.Context, n int, config server.Config) server.Config {
		if wrap := config.WrapPeer; n == 1 {
			config.WrapPeer = func(to int, conn wire.Conn) wire.Conn {
				if to == 5 {
					return breakingConn[*wire.Fragment]{breakingConn[*wire.Batch]{wrap(to, conn), &batch}, &fragment}
				}
				return wrap(to, conn)
			}
		}
		return config
	}
	g.start(allServers...)
	g.waitForAllKeys()
	s := g.enrol()
	g.stop(6, 7)
	sub := s.build("sent twice", nil)
	batch.Store(true)
	fragment.Store(true)
	if servers := s.save(1, sub); batch.Load() || fragment.Load() || !slices.Contains(servers, 5) {
		t.Errorf("no connection broke, or the receipts are from %v", servers)
	}
	wantPosts(t, g.finishRound(), "sent twice")
}
