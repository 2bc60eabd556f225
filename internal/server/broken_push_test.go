package server_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A breakingConn breaks under the first forward of a client, on any connection that shares its flag.
type breakingConn struct {
	wire.Conn
	broken *atomic.Bool
}

func (c breakingConn) Send(m wire.Message) error {
	if f, ok := m.(*wire.Forward); ok {
		_, contribution := receipt.ContributorOf(must.Get(submission.ParseHeader(f.Header)).Client)
		if !contribution && !c.broken.Swap(true) {
			return net.ErrClosed
		}
	}
	return c.Conn.Send(m)
}

// Servers 6 and 7 are down, so the client is admitted only if server 5 gets its part.
func TestAForwardOutlastsABrokenConnection(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g := createCluster(t, federation.Whole)
	var broken atomic.Bool
	g.adjust = func(_ context.Context, n int, config server.Config) server.Config {
		if wrap := config.WrapPeer; n == 1 {
			config.WrapPeer = func(to int, conn wire.Conn) wire.Conn {
				if to == 5 {
					return breakingConn{wrap(to, conn), &broken}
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
	if signers := s.save(1, sub); !broken.Load() || !slices.Contains(signers, 5) {
		t.Errorf("the receipt is signed by %v, and broken is %v", signers, broken.Load())
	}
	wantPosts(t, g.finishRound(), "sent twice")
}
