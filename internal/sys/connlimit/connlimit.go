// Package connlimit accepts connections from anyone, without letting unauthenticated connections
// use up a server's file descriptors or keep others out.
//
// A new connection is pending until its handler has authenticated it. When too many are pending,
// the subnet with the most pending connections loses an old one. So an attacker can neither block
// the port by connecting and sending nothing, nor evict others in mid-handshake by connecting fast.
//
// Handshakes cost CPU time, so connections are handled only at a set rate. When more come, they
// wait, and their subnets take turns. Connections that go on to authenticate count too, or anyone
// with a key could reconnect without limit. A handler may also let all other work go first: see
// [AwaitTurn].
package connlimit

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Limits bound a listener's connections.
type Limits struct {
	Unauthenticated int           // pending connections
	Total           int           // connections, pending or authenticated
	Timeout         time.Duration // how long a connection may stay pending
	Rate            int           // connections a second that are handled; 2,000 if zero
	Full            func()        // if set, is called for each connection that is refused because authenticated ones make up Total
}

// A Handler serves one connection, and calls markAuthenticated once it knows who is there. The
// connection is closed when the handler returns or ctx ends.
type Handler func(ctx context.Context, conn net.Conn, markAuthenticated func())

// Serve handles the connections of l and of any other listeners, under one set of limits, until ctx
// ends. It then closes the listeners, and returns once all handlers have returned.
func Serve(ctx context.Context, l net.Listener, limits Limits, handle Handler, others ...net.Listener) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	tracker := &tracker{limits: limits, pending: map[netip.Prefix][]*pendingConn{}}
	perSecond := cmp.Or(limits.Rate, 2000)
	tracker.throttle, tracker.turns = NewThrottle(perSecond), newTurns(perSecond)
	for _, l := range append(others, l) {
		handlers.Go(func() { tracker.serve(ctx, l, handle, &handlers) })
	}
}

// acceptPause follows a failure to accept.
const acceptPause = 20 * time.Millisecond

// acceptsPerTurn is how many callers are let in before all other ready work has the processor. Each step of the log
// would otherwise wait behind thousands. It is above one, so that callers queue for [AwaitTurn], and not unseen in the kernel.
const acceptsPerTurn = 16

func (t *tracker) serve(ctx context.Context, l net.Listener, handle Handler, handlers *sync.WaitGroup) {
	defer l.Close()
	defer context.AfterFunc(ctx, func() { l.Close() })()
	weight, began := 1, time.Now()
	if chanListener, ok := l.(*ChanListener); ok {
		weight = chanListener.Weight
	}
	for accepted := 1; ctx.Err() == nil; accepted++ {
		conn, err := l.Accept()
		if err != nil {
			// Out of file descriptors, most likely. The error may name an address, so it is dropped.
			time.Sleep(acceptPause)
			continue
		}
		ctx, cancel := context.WithCancel(ctx)
		context.AfterFunc(ctx, func() { conn.Close() })
		pending := &pendingConn{conn: conn, turns: t.turns, subnet: subnetOf(conn), weight: weight, cancel: cancel, servedFrom: began}
		if !t.add(pending) {
			if cancel(); t.limits.Full != nil {
				t.limits.Full()
			}
			continue
		}
		handlers.Go(func() {
			timer := time.AfterFunc(t.limits.Timeout, cancel)
			endPending := func() { timer.Stop(); t.endPending(pending) }
			ctx := context.WithValue(context.WithValue(ctx, subnetKey{}, pending.semaphore), pendingKey{}, pending)
			if t.throttle.Wait(ctx) == nil {
				pending.waited = time.Since(pending.acceptedAt)
				handle(ctx, conn, endPending)
			}
			finish := func() { endPending(); cancel(); t.release() }
			if pending.kept {
				handlers.Add(1)
				context.AfterFunc(ctx, func() { finish(); handlers.Done() })
			} else {
				finish()
			}
		})
		if accepted%acceptsPerTurn == 0 {
			runtime.Gosched()
		}
	}
}

// KeepOpen lets a connection outlast its handler, until it is evicted or drop is called. That saves a goroutine.
// The handler itself calls it, with its own context.
func KeepOpen(ctx context.Context) (drop func()) {
	c := ctx.Value(pendingKey{}).(*pendingConn)
	c.kept = true
	return c.cancel
}

// A pendingConn is a connection that is not yet authenticated. Its subnet is never logged or
// stored, and is forgotten with the connection.
type pendingConn struct {
	conn      net.Conn
	turns     *turns
	subnet    netip.Prefix
	weight    int
	cancel    context.CancelFunc
	semaphore chan struct{} // for throttles; shared with the other pending connections of its subnet
	line      *line         // for turns; shared likewise
	evictedAt *time.Time    // when the subnet last lost one; shared likewise, and guarded by the tracker's lock

	tracker    *tracker
	servedFrom time.Time // since when its port has been served; it may have been open before
	acceptedAt time.Time
	waited     time.Duration // for its handler and its turn
	turn       time.Duration // how long that took
	hadTurn    atomic.Bool
	kept       bool // see [KeepOpen]
}

// TurnTime returns how much of the port's time a caller's turn used. The context is as for [AwaitTurn].
func TurnTime(ctx context.Context) time.Duration { return ctx.Value(pendingKey{}).(*pendingConn).turn }

// HeldUp reports whether a caller that has had its turn was hindered by a busy port. That is so if it waited for
// longer than limit, or if it was only lucky not to be evicted. A slow or lossy line is not enough, since any caller
// can feign that. Nor is a flood from a few other subnets. The context is as for [AwaitTurn].
func HeldUp(ctx context.Context, limit time.Duration) bool {
	c := ctx.Value(pendingKey{}).(*pendingConn)
	c.tracker.mu.Lock()
	defer c.tracker.mu.Unlock()
	return c.waited > limit || c.evictedAt.After(c.acceptedAt) || c.tracker.loneEvictedAt.After(c.acceptedAt)
}

// subnetOf returns the addresses that one subscriber is likely to have.
func subnetOf(conn net.Conn) netip.Prefix {
	tcp, _ := conn.RemoteAddr().(*net.TCPAddr)
	address := tcp.AddrPort().Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 48))
	return prefix
}

// A tracker counts the connections under one set of limits.
type tracker struct {
	limits   Limits
	throttle *Throttle
	turns    *turns

	mu                   sync.Mutex
	pending              map[netip.Prefix][]*pendingConn // oldest first
	pendingWeight, total int
	loneEvictedAt        time.Time // when a subnet last lost its only one, so that any might have
}

// add makes a new connection pending, evicting others if need be. It fails if authenticated
// connections fill the server.
func (t *tracker) add(c *pendingConn) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.total >= t.limits.Total && !t.evict() {
		return false
	}
	for t.pendingWeight+c.weight > t.limits.Unauthenticated && t.evict() {
	}
	if others := t.pending[c.subnet]; others != nil {
		c.semaphore, c.line, c.evictedAt = others[0].semaphore, others[0].line, others[0].evictedAt
	} else {
		c.semaphore, c.line, c.evictedAt = make(chan struct{}, 1), newLine(), new(time.Time)
	}
	c.tracker, c.acceptedAt = t, time.Now()
	t.pending[c.subnet] = append(t.pending[c.subnet], c)
	t.pendingWeight += c.weight
	t.total++
	allPending.Add(1)
	allConnections.Add(1)
	return true
}

// evict drops a pending connection of the subnet that has the most, if any is pending. The caller holds t.mu.
//
// It is the oldest that has had no turn. Turns go to the oldest too, so a full queue would otherwise drop every
// handshake just after paying for it. But the younger half is safe, or callers could push it out by stopping halfway.
func (t *tracker) evict() bool {
	var largest []*pendingConn
	for _, queue := range t.pending {
		if len(queue) > len(largest) {
			largest = queue
		}
	}
	if largest == nil {
		return false
	}
	c := largest[max(slices.IndexFunc(largest[:(len(largest)+1)/2], func(c *pendingConn) bool { return !c.hadTurn.Load() }), 0)]
	if *c.evictedAt = time.Now(); len(largest) == 1 {
		t.loneEvictedAt = *c.evictedAt
	}
	c.cancel()
	t.remove(c)
	return true
}

// endPending is called once c has authenticated, and again when it closes.
func (t *tracker) endPending(c *pendingConn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.remove(c)
}

// remove stops counting c as pending. It does nothing the second time. The caller holds t.mu.
func (t *tracker) remove(c *pendingConn) {
	queue := t.pending[c.subnet]
	if i := slices.Index(queue, c); i >= 0 {
		t.pendingWeight -= c.weight
		allPending.Add(-1)
		t.pending[c.subnet] = slices.Delete(queue, i, i+1)
		if len(queue) == 1 {
			delete(t.pending, c.subnet)
		}
	}
}

// release stops counting a connection that has closed.
func (t *tracker) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.total--
	allConnections.Add(-1)
}
