package front

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A roundCache fetches published rounds from the server, and keeps the recent ones. It fetches only the
// parts that some client wants, so a flood's posts do not cross the link unless someone reads them.
type roundCache struct {
	fed    *federation.Federation
	server *fetcher
	next   atomic.Uint64 // the first round that is not published
	// revision asks the server how often a stored round has changed. It fails while the server hands out no texts.
	revision *wait.Poll[uint64]
	spawn    func(func(context.Context)) // runs work that outlasts the client who asked for it

	mu     sync.Mutex
	recent map[part]*cacheEntry
}

// A part is a round's brief with one kind of detail, or else the sealing keys that it names.
type part struct {
	round  uint64
	detail wire.Detail
	keys   bool
}

type cacheEntry struct {
	revision uint64
	ready    chan struct{}
	source   *update.Source
	err      error
}

// start lets the cache work until ctx ends.
func (c *roundCache) start(ctx context.Context, tasks *sync.WaitGroup) {
	c.recent, c.revision = map[part]*cacheEntry{}, wait.NewPoll[uint64](100, 100)
	c.spawn = func(work func(context.Context)) { tasks.Go(func() { work(ctx) }) }
	tasks.Go(func() {
		c.revision.Run(ctx, func(ctx context.Context) (revision uint64, err error) {
			m, err := fetch[*wire.Data](ctx, c.server, c.server.recent, &wire.WantTexts{})
			if err != nil {
				return 0, errNotEntitled // the end of the stall wakes the follower
			}
			coder.Parse(m.Bytes, func(c *coder.Coder) { c.Uint64(&revision) })
			return revision, nil
		})
	})
}

func (c *roundCache) isRecent(n uint64) bool { return update.IsRecent(n, c.next.Load()) }

// get returns a part of a published round. Posts are as the server had them after the call began,
// so no text is sent once it has been withheld.
func (c *roundCache) get(ctx context.Context, p part) (_ *update.Source, err error) {
	var revision uint64
	if p.detail == wire.Posts {
		if revision, err = c.revision.Ask(ctx); err != nil {
			return nil, err
		}
	}
	if !c.isRecent(p.round) {
		return c.fetch(ctx, c.server.old, p)
	}
	c.mu.Lock()
	entry := c.recent[p]
	if entry == nil || entry.revision < revision || entry.err != nil { // the server's disk may have recovered
		entry = c.newEntry(p, revision)
	}
	c.mu.Unlock()
	select {
	case <-entry.ready:
		return entry.source, entry.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// newEntry starts to fetch a recent part. The caller holds c.mu.
func (c *roundCache) newEntry(p part, revision uint64) *cacheEntry {
	entry := &cacheEntry{revision: revision, ready: make(chan struct{})}
	c.recent[p] = entry
	c.spawn(func(ctx context.Context) {
		source, err := c.fetch(ctx, c.server.recent, p)
		c.mu.Lock()
		defer c.mu.Unlock()
		entry.source, entry.err = source, err
		close(entry.ready)
	})
	return entry
}

func (c *roundCache) fetch(ctx context.Context, lane semaphore, p part) (*update.Source, error) {
	if p.keys {
		m, err := fetch[*wire.Keys](ctx, c.server, lane, &wire.WantKeys{Round: p.round + 2})
		if err != nil {
			return nil, err
		}
		source := &update.Source{Brief: new(record.Brief)}
		source.Brief.Record.Next.SealingKeys = m.SealingKeys
		return source, nil
	}
	m, err := fetch[*wire.Update](ctx, c.server, lane, &wire.Follow{From: p.round, Detail: p.detail})
	if err != nil {
		return nil, err
	}
	return update.Relay(c.fed, m)
}

// forgetOld drops the rounds that are no longer recent.
func (c *roundCache) forgetOld() {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.recent, func(p part, _ *cacheEntry) bool { return !c.isRecent(p.round) })
}
