package relay

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ops/localnet"
)

// echo returns a connection, through a relay, to a server that repeats all it hears.
func echo(t *testing.T, r Relay) net.Conn {
	t.Helper()
	a, release, err := localnet.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	r.From, r.To = a.Of(1, localnet.Peers), a.Of(2, localnet.Peers)
	listener, err := net.Listen("tcp", r.To)
	if err = errors.Join(err, r.Start(t.Context())); err != nil {
		t.Fatal(err)
	}
	go func() {
		defer listener.Close()
		if conn, err := listener.Accept(); err == nil {
			io.Copy(conn, conn)
			conn.Close()
		}
	}()
	conn, err := net.Dial("tcp", r.From)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func exchange(t *testing.T, conn net.Conn, size int) time.Duration {
	t.Helper()
	sent, got, began := make([]byte, size), make([]byte, size), time.Now()
	rand.Read(sent)
	go conn.Write(sent)
	if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(sent, got) {
		t.Fatalf("the bytes did not come back: %v", err)
	}
	return time.Since(began)
}

func TestRoundTrip(t *testing.T) {
	const rtt = 60 * time.Millisecond
	conn := echo(t, Relay{RTT: rtt, Gate: new(Gate)})
	exchange(t, conn, 10<<20)
	if took := exchange(t, conn, 1); took < rtt {
		t.Errorf("a round trip took %v, want at least %v", took, rtt)
	}
}

func TestPace(t *testing.T) {
	for _, r := range []Relay{{Gate: new(Gate), Upstream: NewLimiter(80)}, {Gate: new(Gate), Downstream: NewLimiter(80)}} {
		if took := exchange(t, echo(t, r), 3e6); took < 250*time.Millisecond {
			t.Errorf("3 MB took only %v at 10 MB a second", took)
		}
	}
}

func TestCutHoldsBytesAndLosesNone(t *testing.T) {
	gate := new(Gate)
	conn := echo(t, Relay{Gate: gate})
	exchange(t, conn, 1)
	gate.Set(true)
	conn.Write([]byte{7})
	conn.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
	got := make([]byte, 1)
	if _, err := conn.Read(got); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a cut link gave %v, want silence", err)
	}
	gate.Set(false)
	conn.SetReadDeadline(time.Time{})
	if _, err := conn.Read(got); err != nil || got[0] != 7 {
		t.Fatalf("the reopened link gave %v, %v", got, err)
	}
}
