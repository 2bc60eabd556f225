package bulletin_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation"
)

func TestServersThatAreCatchingUpLeaveAReaderUnsure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		behind := func(*testServers, *http.Request) (*http.Response, error) {
			return respond(http.StatusServiceUnavailable, strings.NewReader(""))
		}
		late := func(w *testServers, r *http.Request) (*http.Response, error) {
			time.Sleep(time.Second)
			return down(w, r)
		}
		w := newTestServers(t, 3)
		for _, rest := range []behaviour{late, behaviours["denying"]} {
			w.bad = map[int]behaviour{1: behind, 2: behind, 3: behind, 4: late, 5: late, 6: rest, 7: rest}
			if _, err := w.reader().Latest(t.Context()); !errors.Is(err, bulletin.ErrUnsure) || errors.Is(err, bulletin.ErrNotPublished) {
				t.Errorf("the newest round: %v", err)
			}
			if _, err := w.reader().Round(t.Context(), 2); !errors.Is(err, bulletin.ErrUnsure) || errors.Is(err, bulletin.ErrNotPublished) {
				t.Errorf("round 2: %v", err)
			}
		}
	})
}

// The reader knows one successor of the founding era, and is served a round and the file of another.
func TestAReaderStopsAtAForkOfTheFederationsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestServers(t, 3)
		known, other := w.log.Federation.Replaced(1, 10), w.log.Federation.Replaced(2, 10)
		w.log.Federation = other
		forged := w.log.Publish("of the other era")
		reader := bulletin.NewReader(known.Federation, "http://mirror.example")
		reader.Transport = transport(func(r *http.Request) (*http.Response, error) {
			if r.URL.Path == "/federation.toml" {
				return respond(http.StatusOK, bytes.NewReader(other.Marshal()))
			} else if asked(r) == 10 {
				return send(forged)
			}
			return send(w.log.Rounds[asked(r)])
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, waitErr := reader.Wait(ctx, 10)
		_, latestErr := reader.Latest(ctx)
		_, roundErr := reader.Round(ctx, 0)
		_, publishedErr := reader.Published(ctx, 0)
		for _, err := range []error{waitErr, latestErr, roundErr, publishedErr} {
			if !errors.Is(err, federation.ErrForked) || ctx.Err() != nil {
				t.Errorf("got %v, and the context has %v", err, ctx.Err())
			}
		}
	})
}
