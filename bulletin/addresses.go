package bulletin

import (
	"context"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/record"
)

const (
	refreshInterval = 10 * time.Minute // the least time between two refreshes for the same server
	hurriedInterval = 45 * time.Second // the time between refreshes while three to six servers fail
	refreshMinGap   = 5 * time.Second  // servers that fail together share one refresh
	namedInterval   = 10 * time.Second // the time between refreshes while a server that was named by number fails
)

// Federation returns the federation, with the latest era and the newest addresses that the
// Reader has heard of. Use it, and no older copy, to take a round's digest.
func (r *Reader) Federation() *federation.Federation { return r.directory.Federation() }

// Learn takes what is new in another copy of the federation's file. A program that saves
// [Reader.Federation] and starts from it is safe from keys that had retired by then.
func (r *Reader) Learn(other *federation.Federation) error { return r.directory.Merge(other) }

// url returns the base URL of a source.
func (r *Reader) url(source int) string {
	if r.named != nil {
		return r.named[source].url(r.Federation())
	}
	return r.Federation().Servers[source].URL
}

// refreshAddresses fetches every server's federation file in the background, since a server that
// has failed may have moved. Any honest server can give the new address, and a liar cannot forge
// one. A server fails before it announces its move, so the Reader often learns of the move only
// when the next server fails.
func (r *Reader) refreshAddresses(ctx context.Context, failed int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.named != nil {
		if r.named[failed].server != 0 && time.Since(r.lastRefresh) >= namedInterval {
			r.refresh(ctx)
		}
		return
	}
	r.newFailure = r.newFailure || r.answering[failed]
	r.failedAt[failed], r.answering[failed] = time.Now(), false
	if time.Since(r.refreshedFor[failed]) < refreshInterval && !r.losingTouch() {
		return
	}
	r.refreshedFor[failed] = time.Now()
	if time.Since(r.lastRefresh) < refreshMinGap {
		return
	}
	r.refresh(ctx)
}

// refresh fetches every source's federation file in the background. The caller holds mu.
func (r *Reader) refresh(ctx context.Context) {
	r.lastRefresh, r.newFailure = time.Now(), false
	for source := range r.sources {
		if r.refreshing[source].CompareAndSwap(false, true) { // a liar can make one last for ever
			go func() {
				defer r.refreshing[source].Store(false)
				r.learnFrom(ctx, r.url(source))
			}()
		}
	}
}

// noteAnswer makes a source's next failure a new one.
func (r *Reader) noteAnswer(source int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.named == nil {
		r.answering[source] = true
	}
}

// lookFor asks every server where a source is that has failed at url, and waits for the answer.
func (r *Reader) lookFor(ctx context.Context, source int, url string) {
	ctx, cancel := context.WithTimeout(ctx, lastServersTimeout/2) // which leaves time to ask it there
	defer cancel()
	var asking sync.WaitGroup
	for other := range r.sources {
		asking.Go(func() {
			if r.learnFrom(ctx, r.url(other)); r.url(source) != url {
				cancel()
			}
		})
	}
	asking.Wait()
}

// mayLookFor reports whether it is time to ask again where a source is, for the sake of a text.
func (r *Reader) mayLookFor(source int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.named != nil || time.Since(r.lookedFor[source]) < hurriedInterval {
		return false
	}
	r.lookedFor[source] = time.Now()
	return true
}

// losingTouch reports whether more servers fail than can be faulty, and either one has just begun to, or one is left
// to ask and the last refresh is not recent. They may have moved since an outage used up their refreshes. The caller holds mu.
func (r *Reader) losingTouch() bool {
	failing := 0
	for _, at := range r.failedAt {
		if time.Since(at) < hurriedInterval {
			failing++
		}
	}
	return federation.Faulty < failing && (r.newFailure || failing < federation.Size && time.Since(r.lastRefresh) >= hurriedInterval)
}

// learnFrom takes what is new in one server's or mirror's copy of the federation's file.
func (r *Reader) learnFrom(ctx context.Context, base string) {
	file, _, _ := r.get(ctx, base, "/federation.toml", upTo(federation.MaxFile))
	if other, err := federation.ParseCopy(file, r.Federation().ID()); err == nil {
		if err := r.Learn(other); err != nil { // which only a fork can cause
			r.forked.Store(true)
			if r.OnError != nil {
				r.OnError(base, err)
			}
		}
	}
}

// unlessForked returns its arguments, until the Reader has been served two histories of the
// federation. After that it cannot tell which is true, and returns no round of either.
func (r *Reader) unlessForked(round *record.Round, err error) (*record.Round, error) {
	if r.forked.Load() {
		return nil, federation.ErrForked
	}
	return round, err
}
