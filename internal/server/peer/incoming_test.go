package peer

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/wire"
)

// hangTimeout is for a wait with no end, and no measure of speed.
const hangTimeout = 20 * time.Second

// abandon dials as server 5, sends the messages, and leaves the connection open. So does a relay whose other side has gone.
func abandon(t *testing.T, address string, protocol wire.Protocol, messages ...wire.Message) wire.Conn {
	conn, err := protocol.Dial(t.Context(), nil, address, fed.Key(5).Identity, fed.Server(2).Identity)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	for _, m := range messages {
		conn.Send(m)
	}
	return conn
}

func wantClosed(t *testing.T, what string, conn wire.Conn) {
	t.Helper()
	err := conn.SetReadDeadline(time.Now().Add(hangTimeout))
	for err == nil {
		_, err = conn.Receive(wire.MaxControlMessage)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("%s is still open", what)
	}
}

// fill runs callee, and uses up server 5's connections there with calls that never end. Other requests are answered.
func fill(t *testing.T, callee *Links) (address string, conns []wire.Conn, running *atomic.Int32) {
	running, callee.config.MaxConnAge = new(atomic.Int32), time.Hour
	address, _ = run(t, callee, "127.0.0.1:0", func(ctx context.Context, _ int, m wire.Message, conn wire.Conn) error {
		defer running.Add(-1)
		if running.Add(1) > maxIncoming {
			t.Error("a peer has too many calls at once")
		}
		if _, endless := m.(*wire.Subscribe); endless {
			conn.Send(&wire.Data{})
			<-ctx.Done()
			time.Sleep(renew) // its place is not free before it has returned
		}
		return conn.Send(&wire.Done{})
	})
	for range maxIncoming {
		conn := abandon(t, address, wire.PeerProtocol(0), &wire.Subscribe{})
		if _, err := conn.Receive(wire.MaxControlMessage); err != nil {
			t.Fatal(err)
		}
		conns = append(conns, conn)
	}
	return address, conns, running
}

// With more, one peer could take the connections that the other five need. If the newest were refused,
// dead ones would lock the peer out.
func TestAPeerKeepsOnlyItsNewestConnections(t *testing.T) {
	address, conns, running := fill(t, links(t, 2, ""))
	if n := running.Load(); n != maxIncoming {
		t.Errorf("only %d calls are left", n)
	}
	caller := links(t, 5, address)
	defer caller.closeIdle(2)
	if err := callInTime(t, caller, 2, &wire.WantRoots{}, nil); err != nil {
		t.Fatal(err)
	}
	wantClosed(t, "the oldest connection", conns[0])
}

// Each holds the keys to all that it has carried.
func TestAnAbandonedConnectionIsClosed(t *testing.T) {
	callee := links(t, 2, "")
	callee.maxSilence = renew
	address, _ := run(t, callee, "127.0.0.1:0", answerAfter(0))
	wantClosed(t, "a connection with no call", abandon(t, address, wire.PeerProtocol(0)))
	wantClosed(t, "a connection after its call", abandon(t, address, wire.PeerProtocol(0), &wire.WantRoots{}))
	wantClosed(t, "a stripe with no name", abandon(t, address, stripeProtocol(0)))
	wantClosed(t, "a bundle", abandon(t, address, stripeProtocol(0), &wire.Data{Bytes: []byte{1, 17: 0}}, &wire.WantRoots{}))
}

func TestTheWorkOnACallEndsWhenItsCallerHasGone(t *testing.T) {
	callee, ended := links(t, 2, ""), make(chan struct{})
	callee.pulseInterval = renew
	address, _ := run(t, callee, "127.0.0.1:0", func(ctx context.Context, _ int, _ wire.Message, _ wire.Conn) error {
		<-ctx.Done()
		close(ended)
		return ctx.Err()
	})
	conn := abandon(t, address, wire.PeerProtocol(0), &wire.Subscribe{})
	conn.Receive(wire.MaxControlMessage)
	conn.Close()
	select {
	case <-ended:
	case <-time.After(hangTimeout):
		t.Error("the handler still waits")
	}
}
