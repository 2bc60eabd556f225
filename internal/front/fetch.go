package front

import (
	"context"
	"errors"
	"sync"

	"github.com/lanternwall/lanternwall/internal/front/link"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A semaphore has a place for each holder.
type semaphore chan struct{}

func (s semaphore) acquire(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s semaphore) release() { <-s }

// A fetcher asks the server for parts of published rounds.
type fetcher struct {
	link        *link.Conn
	recent, old semaphore // so that no recent round waits behind old ones

	mu      sync.Mutex
	lastID  uint64
	awaited map[uint64]*reply
}

type reply struct {
	link.Pieces
	lane  semaphore
	whole chan struct{}
}

func newFetcher(l *link.Conn) *fetcher {
	return &fetcher{
		link: l, recent: make(semaphore, link.MaxFetches/4), old: make(semaphore, link.MaxFetches/4), awaited: map[uint64]*reply{},
	}
}

var errNotFetched = errors.New("the server cannot give that now")

// fetch returns the server's reply to a request. The request keeps its place in the lane until the server
// has replied, so clients who ask and hang up cannot pile up work there.
func fetch[M wire.Message](ctx context.Context, f *fetcher, lane semaphore, request wire.Message) (m M, err error) {
	if err := lane.acquire(ctx); err != nil {
		return m, err
	}
	r := &reply{lane: lane, whole: make(chan struct{})}
	f.mu.Lock()
	f.lastID++
	f.awaited[f.lastID] = r
	f.link.PutMessage(link.Fetch, f.lastID, request)
	f.mu.Unlock()
	select {
	case <-r.whole:
	case <-ctx.Done():
		return m, ctx.Err()
	}
	m, ok := r.Message().(M)
	if !ok {
		return m, errNotFetched
	}
	return m, nil
}

// take takes a piece of a reply.
func (f *fetcher) take(frame link.Frame) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if r := f.awaited[frame.ID]; r != nil {
		if r.Add(frame); frame.Kind == link.Fetched {
			delete(f.awaited, frame.ID)
			r.lane.release()
			close(r.whole)
		}
	}
}
