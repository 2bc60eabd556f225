package peer

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

var fed = federationtest.New(federationtest.Options{})

const renew = 50 * time.Millisecond

// links returns server self's links, on which every peer is at address.
func links(t *testing.T, self int, address string) *Links {
	config := Config{
		Self: self, Key: fed.Key(self).Identity, MaxConnAge: renew,
		Meter: func(c net.Conn) net.Conn { return c },
		Wrap:  func(_ int, c wire.Conn) wire.Conn { return c },
	}
	for i, card := range fed.Servers {
		config.Keys[i] = card.Identity
	}
	config.Locate = func(int) string { return address }
	l, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func run(t *testing.T, l *Links, address string, handle Handler) (bound string, stop func()) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() { l.Run(ctx, listener, handle); close(done) }()
	stop = func() { cancel(); <-done }
	t.Cleanup(stop)
	return listener.Addr().String(), stop
}

// callInTime repeats a call only if it failed after as long as a handshake may take,
// which shows nothing but a slow machine.
func callInTime(t *testing.T, l *Links, to int, request wire.Message, handle func(wire.Message) error) (err error) {
	for range 10 {
		began := time.Now()
		if err = l.Call(t.Context(), to, request, wire.MaxControlMessage, handle); err == nil || time.Since(began) < dialTimeout {
			break
		}
	}
	return err
}

func TestCallsOutliveARestart(t *testing.T) {
	handle := func(_ context.Context, from int, m wire.Message, conn wire.Conn) error {
		conn.Send(&wire.Data{Bytes: []byte{byte(from)}})
		return conn.Send(&wire.Done{})
	}
	address, stop := run(t, links(t, 2, ""), "127.0.0.1:0", handle)
	caller := links(t, 5, address)
	run(t, caller, "127.0.0.1:0", nil)
	call := func(to int) (seenAs int, err error) {
		err = callInTime(t, caller, to, &wire.LogRequest{}, func(m wire.Message) error {
			seenAs = int(m.(*wire.Data).Bytes[0])
			return nil
		})
		return seenAs, err
	}
	for life := range 2 {
		if seenAs, err := call(2); seenAs != 5 || err != nil {
			t.Fatalf("life %d: seen as %d, %v", life, seenAs, err)
		}
		stop()
		_, stop = run(t, links(t, 2, ""), address, handle)
	}
	if _, err := call(3); err == nil {
		t.Error("server 2 passed for server 3")
	}
}

// Repairs carry roots, and both ends of a connection keep the keys to all that it
// ever carried. One kept for months would give whoever seizes either server the
// seeds of rounds whose sealing keys are long erased.
func TestTrapConnectionOutlivesTheSealingKeys(t *testing.T) {
	for _, busy := range []bool{false, true} {
		callee, closed := links(t, 2, ""), make(chan struct{}, 1)
		callee.config.Wrap = func(_ int, c wire.Conn) wire.Conn { return closeNotifier{c, closed} }
		address, _ := run(t, callee, "127.0.0.1:0", func(_ context.Context, _ int, _ wire.Message, conn wire.Conn) error {
			time.Sleep(renew / 2) // so that a busy connection is hardly ever idle
			return conn.Send(&wire.Done{})
		})
		caller := links(t, 5, address)
		run(t, caller, "127.0.0.1:0", nil)
		for start, first := time.Now(), true; len(closed) == 0; first = false {
			if !first && !busy {
				time.Sleep(renew)
			} else if err := callInTime(t, caller, 2, &wire.WantRoots{}, nil); err != nil {
				t.Fatal(err)
			}
			if time.Since(start) > 200*renew {
				t.Fatalf("busy %v: the connection is still open", busy)
			}
		}
	}
}

// The caller does not run, so no timer can close the connection by chance.
func TestAConnectionThatGrewOldInACallIsNotKept(t *testing.T) {
	slow := func(_ context.Context, _ int, _ wire.Message, conn wire.Conn) error {
		time.Sleep(renew)
		return conn.Send(&wire.Done{})
	}
	address, _ := run(t, links(t, 2, ""), "127.0.0.1:0", slow)
	caller := links(t, 5, address)
	defer caller.closeIdle(2)
	if err := callInTime(t, caller, 2, &wire.WantRoots{}, nil); err != nil || len(caller.peers[1].idle) > 0 {
		t.Errorf("%d connections are kept, and the error is %v", len(caller.peers[1].idle), err)
	}
}

// A closeNotifier connection says when it is closed.
type closeNotifier struct {
	wire.Conn
	closed chan struct{}
}

func (w closeNotifier) Close() error {
	select {
	case w.closed <- struct{}{}:
	default:
	}
	return w.Conn.Close()
}

// The peer has all the connections that it may have for calls and pushes. The log's link
// gets through all the same, and neither end's bytes are taken for messages.
func TestBulkConnectionsCannotKeepTheLogOut(t *testing.T) {
	callee := links(t, 2, "")
	callee.config.ServeLog = func(from int, conn net.Conn) { conn.Write([]byte{byte(from)}) }
	address, _, _ := fill(t, callee)
	conn, err := links(t, 5, address).DialLog(t.Context(), 2)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if got, _ := io.ReadAll(conn); string(got) != "\x05" {
		t.Errorf("read %q from the log's link", got)
	}
}

// In a flood, the peer's port would drop the log's handshake as the oldest of several from one network.
func TestTrapNoOtherHandshakeStartsDuringTheLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := links(t, 1, "")
		dialled, proceed := make(chan int, 3), make(chan struct{})
		caller.config.Locate = func(peer int) string {
			dialled <- peer
			<-proceed
			return "" // so the dial fails
		}
		call := func(to int) { caller.Call(t.Context(), to, &wire.LogRequest{}, wire.MaxControlMessage, nil) }

		go caller.DialLog(t.Context(), 2)
		<-dialled
		go call(2)
		go call(3)
		synctest.Wait()
		if len(dialled) != 1 || <-dialled != 3 {
			t.Error("while the log dials server 2, only the call to server 3 may dial")
		}
		close(proceed)
		synctest.Wait()
		if len(dialled) != 1 {
			t.Error("the call to server 2 did not dial after the log had")
		}
	})
}
