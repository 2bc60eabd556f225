package clientport

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/record"
)

// A roundCache prepares published rounds for sending, and keeps the recent ones.
type roundCache struct {
	fed     *federation.Federation
	archive Archive

	// preparingOld is held while an older round is prepared. Preparing hashes all of a
	// round's posts for a reply of a few hundred bytes, so all who ask must share one core.
	preparingOld sync.Mutex

	mu     sync.Mutex
	recent [update.RecentRounds]*cacheEntry // round n is at n%update.RecentRounds
}

type cacheEntry struct {
	round    uint64
	revision uint64                         // of the archive
	source   func() (*update.Source, error) // prepares the round at the first call
	failed   atomic.Bool
}

func (c *roundCache) isRecent(n uint64) bool { return update.IsRecent(n, c.archive.NextRound()) }

// get returns a published round, ready to send.
func (c *roundCache) get(ctx context.Context, n uint64) (*update.Source, error) {
	c.mu.Lock()
	entry, recent := c.recent[n%update.RecentRounds], c.isRecent(n)
	revision := c.archive.Revision()
	if entry != nil && (entry.revision != revision || entry.failed.Load()) {
		entry = nil // a post may have been withheld since, or the disk may have recovered
	}
	if recent && (entry == nil || entry.round != n) {
		entry = &cacheEntry{round: n, revision: revision}
		entry.source = sync.OnceValues(func() (*update.Source, error) { return c.prepare(n, true) })
		c.recent[n%update.RecentRounds] = entry
	}
	c.mu.Unlock()
	if entry != nil && entry.round == n {
		source, err := entry.source()
		entry.failed.Store(err != nil)
		return source, err
	}
	c.preparingOld.Lock()
	defer c.preparingOld.Unlock()
	if ctx.Err() != nil {
		return nil, ctx.Err() // the front has gone while it waited
	}
	return c.prepare(n, false)
}

func (c *roundCache) prepare(n uint64, compress bool) (*update.Source, error) {
	encoded, err := c.archive.Bytes(n)
	if err != nil {
		return nil, err
	}
	round, err := record.ParseRound(encoded)
	if err != nil {
		return nil, err
	}
	return update.NewSource(c.fed, round, compress), nil
}
