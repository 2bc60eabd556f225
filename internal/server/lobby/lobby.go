// Package lobby accepts connections from strangers without letting them use up
// a server's files or keep anyone else out.
//
// A new connection waits in the lobby until its handler has found out who it
// is. When the lobby is full, the connection that has waited longest is
// dropped, so an attacker cannot hold the door by connecting and saying nothing.
package lobby

import (
	"container/list"
	"context"
	"net"
	"sync"
	"time"
)

// Limits bound a listener's connections.
type Limits struct {
	Strangers int           // connections in the lobby
	Total     int           // those in it and those past it
	Patience  time.Duration // how long one may stay in it
}

// A Handler serves one connection, and calls known to take it out of the
// lobby. The connection is closed when the handler returns or ctx ends.
type Handler func(ctx context.Context, conn net.Conn, known func())

// Serve handles l's connections until ctx ends. It then closes l, and returns
// once all handlers have.
func Serve(ctx context.Context, l net.Listener, limits Limits, handle Handler) {
	defer context.AfterFunc(ctx, func() { l.Close() })()
	var handlers sync.WaitGroup
	defer handlers.Wait()
	room := room{limits: limits}
	for ctx.Err() == nil {
		conn, err := l.Accept()
		if err != nil {
			// Out of files, most likely. The error may name an address, so it is dropped.
			time.Sleep(20 * time.Millisecond)
			continue
		}
		ctx, drop := context.WithCancel(ctx)
		context.AfterFunc(ctx, func() { conn.Close() })
		place := room.enter(drop)
		if place == nil {
			drop()
			continue
		}
		handlers.Go(func() {
			timer := time.AfterFunc(limits.Patience, drop)
			known := func() { timer.Stop(); room.pass(place) }
			handle(ctx, conn, known)
			known()
			drop()
			room.leave()
		})
	}
}

type room struct {
	limits Limits

	mu        sync.Mutex
	strangers list.List // of context.CancelFunc, oldest first
	total     int
}

// enter returns a newcomer's place, or nil if known parties fill the server.
func (r *room) enter(drop context.CancelFunc) *list.Element {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.strangers.Len() >= r.limits.Strangers || r.total >= r.limits.Total {
		oldest := r.strangers.Front()
		if oldest == nil {
			return nil
		}
		r.strangers.Remove(oldest).(context.CancelFunc)()
	}
	r.total++
	return r.strangers.PushBack(drop)
}

func (r *room) pass(place *list.Element) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.strangers.Remove(place) // does nothing the second time
}

func (r *room) leave() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.total--
}
