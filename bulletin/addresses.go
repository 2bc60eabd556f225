package bulletin

import (
	"context"
	"time"

	"github.com/lanternwall/lanternwall/federation"
)

const (
	askWhereEvery = 10 * time.Minute // the least time between two searches for the same server
	askWherePause = 5 * time.Second  // servers that fail together share one search
)

// Federation returns the federation, with the latest era and the newest addresses that the
// Reader has heard of. Use it, and no older copy, to take a round's digest.
func (r *Reader) Federation() *federation.Federation { return r.directory.Federation() }

// Learn takes what is new in another copy of the federation's file. A program that saves
// [Reader.Federation] and starts from it is safe from keys that had retired by then.
func (r *Reader) Learn(other *federation.Federation) error { return r.directory.Merge(other) }

// url returns the base URL of a source.
func (r *Reader) url(source int) string {
	if r.urls != nil {
		return r.urls[source]
	}
	return r.Federation().Servers[source].URL
}

// askWhere fetches every server's federation file in the background, since one
// that has failed may have moved. Any honest server can say where to, and no other
// can say anything false. A server fails before it announces its move, so it is often
// the next one's failure that brings the news.
func (r *Reader) askWhere(ctx context.Context, failed int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.urls != nil || time.Since(r.failedAt[failed]) < askWhereEvery {
		return
	}
	if r.failedAt[failed] = time.Now(); time.Since(r.askedWhere) < askWherePause {
		return
	}
	r.askedWhere = time.Now()
	for source := range r.sources {
		go r.learnFrom(ctx, r.url(source))
	}
}

// learnFrom takes what is new in one server's or mirror's copy of the federation's file.
func (r *Reader) learnFrom(ctx context.Context, base string) {
	file, _ := r.get(ctx, base+"/federation.toml", federation.MaxFile)
	if other, err := federation.ParseCopy(file, r.Federation().ID()); err == nil {
		if err := r.Learn(other); err != nil && r.OnError != nil {
			r.OnError(base, err)
		}
	}
}
