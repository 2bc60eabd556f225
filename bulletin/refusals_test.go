package bulletin_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
)

func TestWhatItTakesToCallARoundUnpublished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent := func(_ *testServers, r *http.Request) (*http.Response, error) {
			<-r.Context().Done()
			return nil, r.Context().Err()
		}
		w := newTestServers(t, 1)
		w.bad = map[int]behaviour{1: silent, 2: silent}
		began := time.Now()
		if _, err := w.reader().Round(t.Context(), 5); !errors.Is(err, bulletin.ErrNotPublished) || time.Since(began) > 5*time.Second {
			t.Errorf("when five say so: %v, after %v", err, time.Since(began))
		}
		w.bad = map[int]behaviour{1: down, 2: down, 3: down, 4: down}
		if _, err := w.reader().Round(t.Context(), 5); !errors.Is(err, bulletin.ErrNotPublished) {
			t.Errorf("when three say so, and the rest are down: %v", err)
		}
		if _, err := w.reader(1).Round(t.Context(), 0); err == nil || errors.Is(err, bulletin.ErrNotPublished) {
			t.Errorf("when the only server is down: %v", err)
		}
		if _, err := w.reader(1).Latest(t.Context()); err == nil || strings.Contains(err.Error(), "only 0") {
			t.Errorf("when nobody answers: %v", err)
		}
	})
}

// A failing server must not make every reader fetch seven files, again and again.
func TestAReaderSeldomAsksWhereServersAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestServers(t, 1)
		for want, r := range map[int32]*bulletin.Reader{7: w.reader(), 0: w.reader(1)} {
			var asked atomic.Int32
			r.Transport = transport(func(r *http.Request) (*http.Response, error) {
				if r.URL.Path == "/federation.toml" {
					asked.Add(1)
				}
				return nil, errors.New("refused")
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			r.Wait(ctx, 0)
			cancel()
			synctest.Wait()
			if asked.Load() != want {
				t.Errorf("it asked %d times, want %d", asked.Load(), want)
			}
		}
	})
}
