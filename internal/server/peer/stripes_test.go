package peer

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/wire"
)

type countingConn struct {
	net.Conn
	read atomic.Int64
}

func (c *countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read.Add(int64(n))
	return n, err
}

func TestALargeCrowdsSharesAreSpreadOverConnections(t *testing.T) {
	share := make([]byte, 8<<20)
	rand.Read(share)
	sizes := []int{0, 1, 112 << 10, 256 << 10, len(share), 7}
	address, _ := run(t, links(t, 2, ""), "127.0.0.1:0", func(_ context.Context, _ int, _ wire.Message, conn wire.Conn) error {
		for _, size := range sizes {
			conn.Send(&wire.Share{Bytes: share[:size]})
		}
		return conn.Send(&wire.Done{})
	})
	caller, sockets := links(t, 5, address), new(sync.Map)
	caller.config.Crowd, caller.config.MaxConnAge = func() int { return 5_000_000 }, time.Hour
	caller.config.Meter = func(c net.Conn) net.Conn {
		c = &countingConn{Conn: c}
		sockets.Store(c, nil)
		return c
	}
	defer caller.closeIdle(2)
	for _, request := range []wire.Message{&wire.Subscribe{}, &wire.WantProducts{}} {
		got := 0
		if err := caller.Call(t.Context(), 2, request, 2*len(share), func(m wire.Message) error {
			if bytes.Equal(m.(*wire.Share).Bytes, share[:sizes[got]]) {
				got++
			}
			return nil
		}); err != nil || got != len(sizes) {
			t.Fatalf("%d shares came whole: %v", got, err)
		}
	}
	used := 0
	for c := range sockets.Range {
		if used++; int(c.(*countingConn).read.Load()) < 2*len(share)/maxStripes*9/10 {
			t.Error("a connection carried less than its part")
		}
	}
	if used != maxStripes {
		t.Errorf("two calls took %d connections", used)
	}
}

func TestAConnectionThatJoinsNoBundleIsClosed(t *testing.T) {
	hello := func(count, index byte) wire.Message { return &wire.Data{Bytes: []byte{count, 17: index}} }
	callee := links(t, 2, "")
	callee.maxSilence = renew
	address, stop := run(t, callee, "127.0.0.1:0", nil)
	for name, m := range map[string]wire.Message{
		"a request":           &wire.Subscribe{},
		"a short name":        &wire.Data{Bytes: []byte{1}},
		"the third of two":    hello(2, 2),
		"the first, and last": hello(2, 0),
	} {
		conn, err := links(t, 5, address).dial(t.Context(), 2, stripeProtocol(0), 0)
		if err != nil {
			t.Fatal(err)
		}
		conn.Send(m)
		conn.SetReadDeadline(time.Now().Add(10 * time.Second))
		if _, err := conn.Receive(wire.MaxControlMessage); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("after %s the connection is still open: %v", name, err)
		}
		conn.Close()
	}
	if stop(); len(callee.peers[5-1].bundles.byName) > 0 {
		t.Error("a bundle is remembered")
	}
}

func TestABundleThatLacksAConnectionIsNotUsed(t *testing.T) {
	address, _ := run(t, links(t, 2, ""), "127.0.0.1:0", nil)
	caller, dials, refused := links(t, 5, address), new(atomic.Int32), errors.New("refused")
	caller.config.Crowd = func() int { return clientsPerStripe }
	caller.config.Dial = func(_ context.Context, network, address string) (net.Conn, error) {
		if dials.Add(1) == 2 {
			return nil, refused
		}
		return net.Dial(network, address)
	}
	if err := caller.Call(t.Context(), 2, &wire.Subscribe{}, wire.MaxControlMessage, nil); err != refused {
		t.Error(err)
	}
}
