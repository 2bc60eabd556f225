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

// A caller is a connection from a chosen network, which says nothing.
type caller struct {
	net.Conn
	network byte
}

func (c caller) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, c.network)} }
func (caller) Close() error           { return nil }

// counting serves a door in a bubble. It counts the connections that have been handled and are
// still there. Those of network 0 become known.
func counting(t *testing.T, limits Limits, weight int) (call func(network byte, times int), open *[256]atomic.Int64) {
	door := NewChanListener()
	door.Weight, open = weight, new([256]atomic.Int64)
	limits.Total, limits.Timeout = 1e6, time.Hour
	done := make(chan struct{})
	t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		Serve(t.Context(), door, limits, func(ctx context.Context, conn net.Conn, known func()) {
			from := conn.(caller).network
			if from == 0 {
				known()
			}
			open[from].Add(1)
			<-ctx.Done()
			open[from].Add(-1)
		})
	}()
	return func(network byte, times int) {
		for range times {
			door.Deliver(caller{network: network})
			synctest.Wait()
		}
	}, open
}

func TestConnectionsUseUpTheRateEvenIfTheyBecomeKnown(t *testing.T) {
	for network, name := range []string{"known", "unknown"} {
		synctest.Test(t, func(t *testing.T) {
			call, open := counting(t, Limits{Unauthenticated: 1000, Rate: 2}, 1)
			call(byte(network), 100)
			time.Sleep(5*time.Second + time.Millisecond)
			if handled := open[network].Load(); handled != 20+5*2 {
				t.Errorf("%d %s connections were handled", handled, name)
			}
		})
	}
}

func TestAFloodDelaysAnotherNetworkByOneTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call, open := counting(t, Limits{Unauthenticated: 1000, Rate: 1}, 1)
		call(1, 500)
		call(2, 1)
		if time.Sleep(2*time.Second + time.Millisecond); open[2].Load() != 1 {
			t.Error("the newcomer waits behind the flood")
		}
	})
}

func TestStrangersThatWereDroppedLeaveNoQueueBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call, open := counting(t, Limits{Unauthenticated: 4, Rate: 1}, 1)
		for network := range byte(200) {
			call(1+network, 1)
		}
		call(0, 1)
		if time.Sleep(5 * time.Second); open[0].Load() != 1 {
			t.Error("the newcomer waits behind connections that are gone")
		}
	})
}

func TestHeavyConnectionsFillALobbySooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call, open := counting(t, Limits{Unauthenticated: 80}, 8)
		if call(1, 50); open[1].Load() != 10 {
			t.Errorf("%d are open", open[1].Load())
		}
	})
}

func TestStrangersEarnNoRoomForGarbage(t *testing.T) {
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
		add := func(n int64) { allStrangers.Add(n); allConnections.Add(n) }
		wants("at first", 150, 150)
		add(1000)
		wants("with strangers", 20, 30)
		add(-1000)
		wants("just after they left", 20, 60)
		for range 13 {
			runtime.GC()
			time.Sleep(time.Second)
		}
		wants("later", 150, 150)
	})
}
