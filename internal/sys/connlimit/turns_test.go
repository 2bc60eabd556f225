package connlimit

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// callers returns a function that makes the context of one more pending connection from the same subnet.
func callers(t *testing.T, perSecond int) func(net.Conn) context.Context {
	turns, line := newTurns(perSecond), newLine()
	return func(conn net.Conn) context.Context {
		return context.WithValue(t.Context(), pendingKey{}, &pendingConn{conn: conn, turns: turns, line: line})
	}
}

func TestNeitherRankWaitsBehindTheOther(t *testing.T) {
	for crowd, late := range map[Rank]Rank{Spare: Needed, Needed: Spare} {
		synctest.Test(t, func(t *testing.T) {
			caller, began := callers(t, 10), time.Now()
			for range 1000 {
				go AwaitTurn(caller(nil), crowd)
			}
			synctest.Wait()
			if AwaitTurn(caller(nil), late); time.Since(began) > time.Second/2 {
				t.Errorf("rank %d waited %v behind rank %d", late, time.Since(began), crowd)
			}
		})
	}
}

// With one thread, other work must get it between any two handshakes, and not after them all.
func TestOtherWorkGoesBetweenHandshakes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const handshakes = 1000
	var done atomic.Int64
	var all sync.WaitGroup
	caller := callers(t, 1e9)
	for range handshakes {
		all.Go(func() { AwaitTurn(caller(nil), Needed); done.Add(1) })
	}
	turns := 0
	for ; done.Load() < handshakes; turns++ {
		runtime.Gosched()
	}
	if all.Wait(); turns < handshakes/2 {
		t.Errorf("other work had %d turns during %d handshakes", turns, handshakes)
	}
}

type layered struct{ net.Conn }

func (l layered) NetConn() net.Conn { return l.Conn }

func TestACallerWhoHasHungUpGetsNoTurn(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can tell")
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, _ := l.Accept()
	defer far.Close()
	ctx := callers(t, 1000)(layered{far})
	if err := AwaitTurn(ctx, Needed); err != nil {
		t.Errorf("a caller who waits: %v", err)
	}
	near.Close()
	far.Read([]byte{0})
	if err := AwaitTurn(ctx, Needed); err != errHungUp {
		t.Errorf("a caller who has hung up: %v", err)
	}
}
