package bulletin_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
)

// refusingOnce answers its first request with a Retry-After, and notes when the second comes.
func refusingOnce(status int, after string, second *time.Time) behaviour {
	refused := false
	return func(w *testServers, r *http.Request) (*http.Response, error) {
		if refused {
			*second = time.Now()
			return honest(w, r)
		}
		refused = true
		response, err := respond(status, strings.NewReader(""))
		response.Header = http.Header{"Retry-After": {after}}
		return response, err
	}
}

func TestAServerIsLeftAloneForAsLongAsItAsks(t *testing.T) {
	for after, want := range map[string]time.Duration{
		"60": time.Minute, "Sat, 01 Jan 2000 00:05:00 GMT": 5 * time.Minute, "31536000": time.Hour, "soon": 0, "-5": 0,
	} {
		for _, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
			synctest.Test(t, func(t *testing.T) {
				w, began := newTestServers(t, 1), time.Now()
				var second time.Time
				w.bad = map[int]behaviour{1: refusingOnce(status, after, &second)}
				_, err := w.reader(1).Wait(t.Context(), 0)
				if waited := second.Sub(began); err != nil || waited < want || waited > want+2*time.Second {
					t.Errorf("%d with Retry-After: %s was asked again after %v: %v", status, after, waited, err)
				}
			})
		}
	}
}

func TestAPauseIsReportedAndHoldsUpNoOtherServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := newTestServers(t, 1), time.Now()
		w.bad = map[int]behaviour{}
		for server := 1; server <= 6; server++ {
			w.bad[server] = refusingOnce(http.StatusTooManyRequests, "600", new(time.Time))
		}
		if _, err := w.reader(1).Latest(t.Context()); !errors.Is(err, bulletin.ErrUnsure) || !strings.Contains(err.Error(), "pause of 10m") {
			t.Error(err)
		}
		w.bad[1] = busyUntil(began.Add(time.Hour))
		if _, err := w.reader(1).Latest(t.Context()); err == nil || strings.Contains(err.Error(), "pause") {
			t.Errorf("with no Retry-After: %v", err)
		}
		if _, err := w.reader(2, 3, 4, 5, 6, 7).Wait(t.Context(), 0); err != nil || time.Since(began) > 5*time.Second {
			t.Error(time.Since(began), err)
		}
	})
}

func TestASlipInTheProxySettingStopsEveryCall(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "socks5://127.0.0.1:9050\r")
	synctest.Test(t, func(t *testing.T) {
		reader := newTestServers(t, 1).reader()
		if _, err := reader.Latest(t.Context()); err != nil {
			t.Errorf("with a transport of the caller's: %v", err)
		}
		reader = bulletin.NewReader(reader.Federation(), "http://127.0.0.1:1")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, latest := reader.Latest(ctx)
		_, round := reader.Round(ctx, 0)
		_, wait := reader.Wait(ctx, 0)
		for _, err := range []error{latest, round, wait} {
			if err == nil || !strings.HasPrefix(err.Error(), "HTTPS_PROXY is not") {
				t.Error(err)
			}
		}
	})
}
