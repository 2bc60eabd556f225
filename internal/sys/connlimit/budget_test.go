package connlimit

import (
	"context"
	"net"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A silentConn is a connection from a chosen subnet, which says nothing.
type silentConn struct {
	net.Conn
	subnet byte
}

func (c silentConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, c.subnet)} }
func (silentConn) Close() error           { return nil }

// serveCounting serves a ChanListener, inside synctest. It counts the connections that have been
// handled and are still open. Those of subnet 0 authenticate.
func serveCounting(t *testing.T, limits Limits, weight int) (call func(subnet byte, times int), open *[256]atomic.Int64) {
	chanListener := NewChanListener()
	chanListener.Weight, open = weight, new([256]atomic.Int64)
	limits.Total, limits.Timeout = 1e6, time.Hour
	done := make(chan struct{})
	t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		Serve(t.Context(), chanListener, limits, func(ctx context.Context, conn net.Conn, markAuthenticated func()) {
			from := conn.(silentConn).subnet
			if from == 0 {
				markAuthenticated()
			}
			open[from].Add(1)
			<-ctx.Done()
			open[from].Add(-1)
		})
	}()
	return func(subnet byte, times int) {
		for range times {
			chanListener.Deliver(silentConn{subnet: subnet})
			synctest.Wait()
		}
	}, open
}

func TestConnectionsUseUpTheRateEvenIfTheyAuthenticate(t *testing.T) {
	for subnet, name := range []string{"known", "unknown"} {
		synctest.Test(t, func(t *testing.T) {
			call, open := serveCounting(t, Limits{Unauthenticated: 1000, Rate: 2}, 1)
			call(byte(subnet), 100)
			time.Sleep(5*time.Second + time.Millisecond)
			if handled := open[subnet].Load(); handled != 20+5*2 {
				t.Errorf("%d %s connections were handled", handled, name)
			}
		})
	}
}

func TestAFloodDelaysAnotherSubnetByOneTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call, open := serveCounting(t, Limits{Unauthenticated: 1000, Rate: 1}, 1)
		call(1, 500)
		call(2, 1)
		if time.Sleep(2*time.Second + time.Millisecond); open[2].Load() != 1 {
			t.Error("the newcomer waits behind the flood")
		}
	})
}

func TestEvictedConnectionsLeaveNoQueueBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call, open := serveCounting(t, Limits{Unauthenticated: 4, Rate: 1}, 1)
		for subnet := range byte(200) {
			call(1+subnet, 1)
		}
		call(0, 1)
		if time.Sleep(5 * time.Second); open[0].Load() != 1 {
			t.Error("the newcomer waits behind connections that are gone")
		}
	})
}

func TestHeavyConnectionsReachTheLimitSooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call, open := serveCounting(t, Limits{Unauthenticated: 80}, 8)
		if call(1, 50); open[1].Load() != 10 {
			t.Errorf("%d are open", open[1].Load())
		}
	})
}

func TestPendingConnectionsEarnNoRoomForGarbage(t *testing.T) {
	t.Setenv("GOGC", "")
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	synctest.Test(t, func(t *testing.T) {
		go TuneGC(t.Context(), 150)
		wants := func(when string, least, most uint64) {
			time.Sleep(time.Second)
			percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			if metrics.Read(percent); percent[0].Value.Uint64() < least || percent[0].Value.Uint64() > most {
				t.Errorf("%s: %d%%", when, percent[0].Value.Uint64())
			}
		}
		add := func(n int64) { allPending.Add(n); allConnections.Add(n) }
		wants("at first", 150, 150)
		add(1000)
		wants("with pending connections", 20, 30)
		add(-1000)
		wants("just after they left", 20, 60)
		for range 13 {
			runtime.GC()
			time.Sleep(time.Second)
		}
		wants("later", 150, 150)
	})
}

// The target is scaled down from a server's, whose rounds have gigabytes in use.
func TestGarbageKeepsTheHeapWithinItsTarget(t *testing.T) {
	t.Setenv("GOGC", "")
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	const target = 500 << 20
	synctest.Test(t, func(t *testing.T) {
		go tuneGC(t.Context(), 150, target)
		var inUse [][]byte
		for _, c := range []struct{ more, leastGoal, mostGoal uint64 }{
			{100 << 20, 250 << 20, target}, {200 << 20, target * 9 / 10, target * 51 / 50}, {300 << 20, 720 << 20, 800 << 20},
		} {
			inUse = append(inUse, make([]byte, c.more))
			runtime.GC()
			time.Sleep(time.Second)
			goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
			if metrics.Read(goal); goal[0].Value.Uint64() < c.leastGoal || goal[0].Value.Uint64() > c.mostGoal {
				t.Errorf("with %d MB more in use, the heap may grow to %d MB", c.more>>20, goal[0].Value.Uint64()>>20)
			}
		}
		runtime.KeepAlive(inUse)
	})
}
