package connlimit

import (
	"context"
	"io"
	"net"
	"testing"
	"time"
)

// start runs an echo server that authenticates whoever sends it a byte.
func start(t *testing.T, limits Limits) (dial func() net.Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		Serve(t.Context(), l, limits, func(_ context.Context, conn net.Conn, markAuthenticated func()) {
			if _, err := conn.Read([]byte{0}); err == nil {
				markAuthenticated()
				conn.Write([]byte{0})
				io.Copy(conn, conn)
			}
		})
	}()
	t.Cleanup(func() { <-done })
	return func() net.Conn {
		conn, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(time.Minute))
		return conn
	}
}

func echoes(conn net.Conn) bool {
	conn.Write([]byte{0})
	_, err := conn.Read([]byte{0})
	return err == nil
}

func dropped(conn net.Conn) bool {
	_, err := conn.Read([]byte{0})
	return err == io.EOF
}

func TestSilentConnectionsKeepNobodyOut(t *testing.T) {
	dial := start(t, Limits{Unauthenticated: 3, Total: 100, Timeout: time.Hour})
	early := dial()
	if !echoes(early) {
		t.Fatal("no answer")
	}
	var silent []net.Conn
	for range 20 {
		silent = append(silent, dial())
	}
	if !echoes(dial()) || !echoes(early) {
		t.Error("pending connections evicted an authenticated one")
	}
	for i, conn := range silent[:17] {
		if !dropped(conn) {
			t.Fatalf("pending connection %d is still there", i)
		}
	}
}

func TestTotal(t *testing.T) {
	dial := start(t, Limits{Unauthenticated: 2, Total: 2, Timeout: time.Hour})
	first, second := dial(), dial()
	if !echoes(first) || !echoes(second) || echoes(dial()) || !dropped(dial()) || !echoes(first) {
		t.Error("want the first two served and the third refused")
	}
}

func TestTimeout(t *testing.T) {
	if dial := start(t, Limits{Unauthenticated: 2, Total: 2, Timeout: time.Millisecond}); !dropped(dial()) {
		t.Error("a silent pending connection stayed")
	}
}

// A handshake takes two round trips, in which a flood can reach any limit on pending connections.
func TestAFloodPushesOutOnlyItsOwn(t *testing.T) {
	dial := start(t, Limits{Unauthenticated: 3, Total: 100, Timeout: time.Hour})
	elsewhere := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	slow, err := elsewhere.Dial("tcp", dial().RemoteAddr().String())
	if err != nil {
		t.Skip("no second loopback address:", err)
	}
	defer slow.Close()
	for range 20 {
		dial()
	}
	if !echoes(dial()) || !echoes(slow) {
		t.Error("a flood from one address pushed out a newcomer from another")
	}
}

func TestAuthenticatedConnectionsAreNeverEvicted(t *testing.T) {
	if full := (tracker{limits: Limits{Unauthenticated: 1, Total: 1}, total: 1}); full.add(new(pendingConn)) {
		t.Error("a pending connection got in")
	}
}
