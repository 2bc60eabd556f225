package mirror

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/web"
)

// hosts answers each request in memory, by the name of its host.
type hosts map[string]http.Handler

func (h hosts) RoundTrip(r *http.Request) (*http.Response, error) {
	reply := httptest.NewRecorder()
	h[r.URL.Host].ServeHTTP(reply, r)
	return reply.Result(), nil
}

// Mirror a copies from a server, and from b. Mirror b copies from a, and from a wrong address.
func TestMirrorsDoNotVouchForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fed := federationtest.New(federationtest.Options{}).Federation
		rounds := must.Get(archive.Open(t.TempDir(), fed))
		defer rounds.Close()
		var cutOff atomic.Bool
		network := hosts{
			"server": web.Handler(rounds.Federation, rounds, web.Options{UpToDate: func() bool { return !cutOff.Load() }}),
			"wrong":  http.NotFoundHandler(),
		}
		mirrors := map[string]*Mirror{}
		for _, name := range []string{"a", "b"} {
			m := must.Get(Open(t.TempDir(), fed))
			defer m.Close()
			mirrors[name], network[name] = m, web.Handler(rounds.Federation, m.archive, m.withFreshness(web.Options{}))
		}
		readerOf := func(sources ...string) *bulletin.Reader {
			reader := bulletin.NewReader(fed, sources...)
			reader.Transport = network
			return reader
		}
		ctx, cancel := context.WithCancel(t.Context())
		var watching sync.WaitGroup
		defer watching.Wait()
		defer cancel()
		watching.Go(func() { mirrors["a"].watchForLaterRounds(ctx, readerOf("http://server", "http://b")) })
		watching.Go(func() { mirrors["b"].watchForLaterRounds(ctx, readerOf("http://a", "http://wrong")) })

		expect := func(want error) {
			time.Sleep(answerLife)
			for range 100 {
				if _, err := readerOf("http://b").Round(ctx, 0); !errors.Is(err, want) {
					t.Fatalf("want %v, got %v", want, err)
				}
				time.Sleep(time.Second)
			}
		}
		expect(bulletin.ErrNotPublished)
		cutOff.Store(true)
		expect(bulletin.ErrUnsure)
		if _, err := readerOf("http://server/wrong").Latest(ctx); err == nil || errors.Is(err, bulletin.ErrNotPublished) {
			t.Errorf("with a wrong path: %v", err)
		}
	})
}
