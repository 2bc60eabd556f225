// Package connlimit accepts connections from strangers without letting them use up
// a server's files or keep anyone else out.
//
// A new connection waits in the lobby until its handler has found out who it
// is. When the lobby is full, the network with the most connections in it loses
// its oldest. So an attacker can neither hold the door by connecting and saying
// nothing, nor push others out in mid-handshake by connecting fast.
//
// Handshakes cost CPU time, so connections are handled only at a set rate. When more
// come, they wait, and their networks take turns. Those that become known count too, or
// anyone with a key could reconnect without limit.
package connlimit

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// Limits bound a listener's connections.
type Limits struct {
	Unauthenticated int           // connections in the lobby
	Total           int           // those in it and those past it
	Timeout         time.Duration // how long one may stay in it
	Rate            int           // connections a second that are handled; 2,000 if zero
}

// A Handler serves one connection, and calls known to take it out of the
// lobby. The connection is closed when the handler returns or ctx ends.
type Handler func(ctx context.Context, conn net.Conn, known func())

// Serve handles the connections of l and of any others, under one set of limits,
// until ctx ends. It then closes them, and returns once all handlers have.
func Serve(ctx context.Context, l net.Listener, limits Limits, handle Handler, others ...net.Listener) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	room := &room{limits: limits, waiting: map[netip.Prefix][]*stranger{}}
	room.starts = NewThrottle(cmp.Or(limits.Rate, 2000))
	for _, l := range append(others, l) {
		handlers.Go(func() { room.serve(ctx, l, handle, &handlers) })
	}
}

func (r *room) serve(ctx context.Context, l net.Listener, handle Handler, handlers *sync.WaitGroup) {
	defer l.Close()
	defer context.AfterFunc(ctx, func() { l.Close() })()
	weight := 1
	if door, ok := l.(*ChanListener); ok {
		weight = door.Weight
	}
	for ctx.Err() == nil {
		conn, err := l.Accept()
		if err != nil {
			// Out of files, most likely. The error may name an address, so it is dropped.
			time.Sleep(20 * time.Millisecond)
			continue
		}
		ctx, drop := context.WithCancel(ctx)
		context.AfterFunc(ctx, func() { conn.Close() })
		place := &stranger{from: network(conn), weight: weight, drop: drop}
		if !r.enter(place) {
			drop()
			continue
		}
		handlers.Go(func() {
			timer := time.AfterFunc(r.limits.Timeout, drop)
			pass := func() { timer.Stop(); r.pass(place) }
			if ctx := context.WithValue(ctx, networkKey{}, place.turn); r.starts.Wait(ctx) == nil {
				handle(ctx, conn, pass)
			}
			pass()
			drop()
			r.leave()
		})
	}
}

// A stranger is a connection in the lobby. Where it is from is never written
// down, and is forgotten with the connection.
type stranger struct {
	from   netip.Prefix
	weight int
	drop   context.CancelFunc
	turn   chan struct{} // for throttles; shared with the others of its network
}

// network returns the addresses that one subscriber is likely to have.
func network(conn net.Conn) netip.Prefix {
	tcp, _ := conn.RemoteAddr().(*net.TCPAddr)
	address := tcp.AddrPort().Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 48))
	return prefix
}

type room struct {
	limits Limits
	starts *Throttle

	mu               sync.Mutex
	waiting          map[netip.Prefix][]*stranger // oldest first
	strangers, total int
}

// enter lets a newcomer in, unless known parties fill the server.
func (r *room) enter(s *stranger) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.total >= r.limits.Total && !r.evict() {
		return false
	}
	for r.strangers+s.weight > r.limits.Unauthenticated && r.evict() {
	}
	if others := r.waiting[s.from]; others != nil {
		s.turn = others[0].turn
	} else {
		s.turn = make(chan struct{}, 1)
	}
	r.waiting[s.from] = append(r.waiting[s.from], s)
	r.strangers += s.weight
	r.total++
	allStrangers.Add(1)
	allConnections.Add(1)
	return true
}

// evict drops the oldest stranger of the network that has the most, if there is any. The caller holds r.mu.
func (r *room) evict() bool {
	var most []*stranger
	for _, queue := range r.waiting {
		if len(queue) > len(most) {
			most = queue
		}
	}
	if most == nil {
		return false
	}
	most[0].drop()
	r.remove(most[0])
	return true
}

func (r *room) pass(s *stranger) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.remove(s)
}

// remove does nothing the second time. The caller holds r.mu.
func (r *room) remove(s *stranger) {
	queue := r.waiting[s.from]
	if i := slices.Index(queue, s); i >= 0 {
		r.strangers -= s.weight
		allStrangers.Add(-1)
		if r.waiting[s.from] = slices.Delete(queue, i, i+1); len(queue) == 1 {
			delete(r.waiting, s.from)
		}
	}
}

func (r *room) leave() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.total--
	allConnections.Add(-1)
}
