package web

import (
	"context"
	"net/http"
	"strings"
	"sync"

	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
)

// A queue lets a route group's requests work one at a time. Subnets take turns, so a flood from one
// hardly delays the others. Many readers may share a subnet, through Tor or a proxy. So each kind
// of request has a turn of its own, and within that each path. The zero value is empty.
type queue struct {
	mu    sync.Mutex
	lanes map[any]*lane // those that a request is in
}

// A lane lets one request through at a time, in the order in which they came.
type lane struct {
	semaphore chan struct{}
	requests  int
}

// enter waits for r's turn, until ctx ends. If it is r's turn, the caller must call leave.
func (q *queue) enter(ctx context.Context, r *http.Request) (leave func(), ok bool) {
	type kind struct {
		subnet  any
		pattern string
		binary  bool
	}
	type path struct {
		kind
		path string
	}
	k := kind{connlimit.Subnet(ctx), r.Pattern, strings.HasSuffix(r.URL.Path, ".bin")}
	return q.pass(ctx, path{k, r.URL.Path}, k, nil)
}

// pass goes through the named lanes, one after another.
func (q *queue) pass(ctx context.Context, names ...any) (leave func(), ok bool) {
	if len(names) == 0 {
		return func() {}, true
	}
	semaphore := q.count(names[0], +1)
	select {
	case semaphore <- struct{}{}:
		if leaveRest, ok := q.pass(ctx, names[1:]...); ok {
			return func() { leaveRest(); <-semaphore; q.count(names[0], -1) }, true
		}
		<-semaphore
	case <-ctx.Done():
	}
	q.count(names[0], -1)
	return nil, false
}

// count changes the number of requests in a lane, and returns its semaphore.
func (q *queue) count(name any, change int) chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.lanes == nil {
		q.lanes = make(map[any]*lane)
	}
	l := q.lanes[name]
	if l == nil {
		l = &lane{semaphore: make(chan struct{}, 1)}
		q.lanes[name] = l
	}
	if l.requests += change; l.requests == 0 {
		delete(q.lanes, name)
	}
	return l.semaphore
}
