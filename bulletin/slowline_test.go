package bulletin_test

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/record"
)

// A line is a reader's one link to the network. All of its downloads share it, a packet each in turn.
type line struct {
	servers *testServers
	rate    int // bytes a second
	turn    chan struct{}
	carried atomic.Int64
}

func (l *line) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := l.servers.RoundTrip(r)
	if err == nil {
		response.Body = lineBody{response.Body, r.Context(), l}
	}
	return response, err
}

type lineBody struct {
	io.ReadCloser
	ctx  context.Context
	line *line
}

func (b lineBody) Read(p []byte) (int, error) {
	b.line.turn <- struct{}{}
	defer func() { <-b.line.turn }()
	if b.ctx.Err() != nil {
		return 0, context.Cause(b.ctx)
	}
	n, err := b.ReadCloser.Read(p[:min(len(p), 1400)])
	b.line.carried.Add(int64(n))
	time.Sleep(time.Duration(n) * time.Second / time.Duration(b.line.rate))
	return n, cmp.Or(context.Cause(b.ctx), err)
}

// All seven servers are honest. A reader of one of them gets the round, so a reader of all must too.
func TestASlowLineCarriesARoundFromTheWholeFederation(t *testing.T) {
	for _, c := range []struct {
		name        string
		rate, posts int
	}{
		{"a usual round at 128 kbit", 16_000, 1000},
		{"a usual round at 256 kbit", 32_000, 1000},
		{"a burst at 1 Mbit", 125_000, 6000},
		{"the case of TestALargeRoundMayTakeMinutes", 64 << 10, 30_000},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newTestServers(t, 10)
				w.log.Publish(slices.Repeat([]string{strings.Repeat("x", record.MaxText)}, c.posts)...)
				w.publish()
				try := func(what string, r *bulletin.Reader, get func(context.Context, *bulletin.Reader) (*record.Round, error)) {
					l := &line{servers: w, rate: c.rate, turn: make(chan struct{}, 1)}
					r.Transport = l
					ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
					began := time.Now()
					_, err := get(ctx, r)
					took := time.Since(began).Round(time.Second)
					cancel()
					time.Sleep(time.Minute) // for the other requests to end
					if err != nil {
						t.Errorf("%s failed after %v and %d KB: %v", what, took, l.carried.Load()/1000, err)
					} else {
						t.Logf("%s took %v and %d KB", what, took, l.carried.Load()/1000)
					}
				}
				round := func(ctx context.Context, r *bulletin.Reader) (*record.Round, error) { return r.Round(ctx, 10) }
				try("Round, from one server,", w.reader(1), round)
				try("Round", w.reader(), round)
				try("Latest", w.reader(), func(ctx context.Context, r *bulletin.Reader) (*record.Round, error) { return r.Latest(ctx) })
				try("Wait", w.reader(), func(ctx context.Context, r *bulletin.Reader) (*record.Round, error) { return r.Wait(ctx, 10) })
			})
		})
	}
}
