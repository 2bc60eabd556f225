package connlimit

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// A caller is a connection that shakes hands in a set time, and carries no bytes.
type caller struct {
	net.Conn
	subnet byte
	silent bool          // it sends no hello
	takes  time.Duration // after its turn
	in     func(heldUp bool)
}

func (c caller) Close() error         { return nil }
func (c caller) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, c.subnet)} }

// servePort runs a port that gives 100 turns a second, and has room for 200 pending callers.
func servePort(t *testing.T) (call func(caller)) {
	l := NewChanListener()
	go Serve(t.Context(), l, Limits{Unauthenticated: 200, Total: 1000, Timeout: time.Hour, Rate: 100},
		func(ctx context.Context, conn net.Conn, _ func()) {
			if c := conn.(caller); c.silent {
				<-ctx.Done()
			} else if AwaitTurn(ctx, Needed) == nil && wait.Sleep(ctx, c.takes) && c.in != nil {
				c.in(HeldUp(ctx, time.Second))
			}
		})
	t.Cleanup(func() { time.Sleep(time.Second) }) // for Serve to end
	return func(c caller) { l.Deliver(c); time.Sleep(2 * time.Millisecond) }
}

// Five times as many come as there are turns for, during ten seconds.
func TestAFullQueueFinishesTheHandshakesThatItBegins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var in atomic.Int32
		call := servePort(t)
		for i := range 5000 {
			call(caller{subnet: byte(i % 4), takes: 100 * time.Millisecond, in: func(bool) { in.Add(1) }})
		}
		if t.Logf("1,000 turns let %d callers in", in.Load()); in.Load() < 900 {
			t.Fail()
		}
	})
}

// The caller is in subnet 1. It gets in each time.
func TestOnlyABusyPortHoldsACallerUp(t *testing.T) {
	for name, c := range map[string]struct {
		others        caller
		before, after int
		takes         time.Duration
		want          bool
	}{
		"a slow line":            {caller{}, 0, 0, time.Minute, false},
		"a short queue":          {caller{subnet: 1}, 50, 0, 0, false},
		"a long queue":           {caller{subnet: 1}, 200, 0, 0, true},
		"another subnet's queue": {caller{subnet: 2}, 400, 50, time.Second / 2, false},
		"evictions":              {caller{subnet: 1, silent: true}, 400, 50, time.Second / 2, true},
		"earlier evictions":      {caller{subnet: 1, silent: true}, 400, 0, time.Second / 2, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			call, in := servePort(t), make(chan bool, 1)
			for range c.before {
				call(c.others)
			}
			call(caller{subnet: 1, takes: c.takes, in: func(heldUp bool) { in <- heldUp }})
			for range c.after {
				call(c.others)
			}
			if time.Sleep(2 * time.Minute); len(in) == 0 || <-in != c.want {
				t.Errorf("beside %s it must get in, with held up = %v", name, c.want)
			}
		})
	}
}

// Three lines of callers wait at a port whose limiter stands for a want of CPU. The first line's are members.
func TestTurnsAddUpToTheTimeThatTheirCallersUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		port := newTurns(2000)
		port.limiter = rate.NewLimiter(100, 1)
		take := func(l *line) time.Duration {
			ctx := context.WithValue(t.Context(), pendingKey{}, &pendingConn{conn: caller{}, turns: port, line: l})
			AwaitTurn(ctx, Needed)
			return TurnTime(ctx)
		}
		var used [3]atomic.Int64
		var callers sync.WaitGroup
		for i := range used {
			l := newLine()
			for range 100 {
				callers.Go(func() { used[i].Add(int64(take(l))) })
			}
		}
		callers.Wait()
		if members := time.Duration(used[0].Load()).Round(100 * time.Millisecond); members != time.Second {
			t.Errorf("a third of the turns in 3 s took %v", members)
		}
		if time.Sleep(time.Minute); take(newLine()) != time.Second/2000 {
			t.Error("a turn at an idle port is not the shortest")
		}
	})
}

func TestWhenEachSubnetHasOneCallerAnEvictionHoldsUpAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call, in := servePort(t), make(chan bool, 201)
		for i := range 201 {
			call(caller{subnet: byte(i), takes: time.Minute, in: func(heldUp bool) { in <- heldUp }})
			time.Sleep(time.Second / 10)
		}
		if !<-in {
			t.Error("the first to get in was not held up")
		}
	})
}

// Every other caller has had its turn. This one is evicted before it has sent its hello, if it is the first to go.
func TestTrapUnfinishedHandshakesDoNotPushOutANewcomer(t *testing.T) {
	port := tracker{limits: Limits{Unauthenticated: 10, Total: 100}, pending: map[netip.Prefix][]*pendingConn{}}
	add := func(hadTurn bool, evicted func()) {
		c := &pendingConn{weight: 1, cancel: evicted}
		c.hadTurn.Store(hadTurn)
		port.add(c)
		t.Cleanup(func() { port.endPending(c); port.release() })
	}
	for range 10 {
		add(true, func() {})
	}
	add(false, func() { t.Error("the newcomer was evicted") })
	for range 5 {
		add(true, func() {})
	}
}
