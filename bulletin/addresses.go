package bulletin

import (
	"context"
	"time"

	"github.com/lanternwall/lanternwall/federation"
)

// askWhereEvery is the least time between two searches for a server that fails.
const askWhereEvery = 10 * time.Minute

// Federation returns the federation, with the newest addresses that the Reader
// has heard of.
func (r *Reader) Federation() *federation.Federation { return r.directory.Federation() }

// url returns the base URL of a source.
func (r *Reader) url(source int) string {
	if r.urls != nil {
		return r.urls[source]
	}
	return r.Federation().Servers[source].URL
}

// askWhere fetches every server's federation file in the background, since one
// that has failed may have moved. Any honest server can say where to, and no other
// can say anything false.
func (r *Reader) askWhere(ctx context.Context) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.urls != nil || time.Since(r.askedWhere) < askWhereEvery {
		return
	}
	r.askedWhere = time.Now()
	for source := range r.sources {
		go func() {
			file, _ := r.get(ctx, r.url(source)+"/federation.toml", federation.MaxFile)
			if other, err := federation.Parse(file); err == nil {
				r.directory.Merge(other)
			}
		}()
	}
}
