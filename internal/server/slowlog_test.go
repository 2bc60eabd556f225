package server_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A pingingConn is a link of the log that brings only pings while silenced is set.
type pingingConn struct {
	net.Conn
	silenced *atomic.Bool
	breaks   bool // instead
	frame    bytes.Buffer
}

func (c *pingingConn) Read(b []byte) (int, error) {
	if c.breaks && c.silenced.Load() {
		return 0, net.ErrClosed
	}
	for c.frame.Len() == 0 {
		if _, err := io.CopyN(&c.frame, c.Conn, 4); err != nil {
			return 0, err
		}
		header := binary.BigEndian.Uint32(c.frame.Bytes())
		if _, err := io.CopyN(&c.frame, c.Conn, int64(header%(1<<24))); err != nil {
			return 0, err
		}
		if header != 0 && c.silenced.Load() {
			c.frame.Reset()
		}
	}
	return c.frame.Read(b)
}

// The log falls silent. Server 2 also loses its links of the log, and server 3 its reports.
func TestAServerTakesUploadsWhileItsLogIsOnlySlow(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	const period = 20 * time.Second
	g := createClusterWith(t, federation.Federation{Period: period, Tables: federation.Factored, Capacity: 10, MinCrowd: 1})
	var silenced atomic.Bool
	g.adjust = func(_ context.Context, n int, config server.Config) server.Config {
		config.WrapOrder = func(_ int, conn net.Conn) net.Conn {
			return &pingingConn{Conn: conn, silenced: &silenced, breaks: n == 2}
		}
		return config
	}
	g.start(allServers...)
	g.waitServing(allServers...)
	began, lost := time.Now(), g.lostTime.Load()
	g.waitBlocks(1, 1)
	silenced.Store(true)
	g.update(func() {
		g.intercept = func(from, _ int, m wire.Message) wire.Message {
			if _, ok := m.(*wire.LogRequest); ok && from == 3 {
				return nil
			}
			return m
		}
	})
	for _, n := range []int{3, 2, 1} {
		g.waitUntil("the log has stalled", func() bool { return g.status(n).State == health.LogStalled })
		wasBusy := g.lostTime.Load()-lost > int64(2*time.Second) // so any server's reports may have lapsed
		if took := time.Since(began); (took >= period) != (n == 1) && !wasBusy {
			t.Errorf("server %d turned clients away after %v", n, took)
		}
	}
}
