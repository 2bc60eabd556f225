package webrelay

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/lanternwall/lanternwall/internal/wire"
)

func TestARelayThatEndsClosesAConnectionThatIsInUse(t *testing.T) {
	called, closed := make(chan struct{}), new(atomic.Bool)
	hub := NewHub(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { close(called); <-r.Context().Done() }), nil)
	r := NewRelay(func(context.Context, wire.Protocol) (net.Conn, error) {
		near, far := socketPair()
		go func() { hub.ServeCalls(t.Context(), far); closed.Store(true) }()
		return near, nil
	})
	go r.Site.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil))
	<-called
	ended, end := context.WithCancel(t.Context())
	end()
	r.Run(ended)
	await(t, closed.Load)
}

func TestAFrontWithoutItsServerAnswersAsTheSiteWould(t *testing.T) {
	r := NewRelay(func(context.Context, wire.Protocol) (net.Conn, error) { return nil, net.ErrClosed })
	w := httptest.NewRecorder()
	r.Site.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/api/v1/rounds/latest", nil))
	if w.Code != http.StatusServiceUnavailable || w.Header().Get("Access-Control-Allow-Origin") != "*" || w.Header().Get("Cache-Control") == "" || w.Body.Len() == 0 {
		t.Errorf("%d, %v: %s", w.Code, w.Header(), w.Body)
	}
}

func TestAFrontRepeatsACallOnlyWhileItsServerChangesEra(t *testing.T) {
	for _, test := range []struct {
		changing      bool
		calls, status int
	}{{true, 3, http.StatusOK}, {false, 1, http.StatusServiceUnavailable}} {
		var calls atomic.Int32
		hub := NewHub(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if calls.Add(1) != 3 {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}), nil)
		r := NewRelay(func(context.Context, wire.Protocol) (net.Conn, error) {
			near, far := socketPair()
			go hub.ServeCalls(t.Context(), far)
			return near, nil
		})
		r.Changing = func() bool { return test.changing && calls.Load() < 5 }
		w := httptest.NewRecorder()
		if r.Site.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/", nil)); w.Code != test.status || int(calls.Load()) != test.calls {
			t.Errorf("%+v: status %d after %d calls", test, w.Code, calls.Load())
		}
	}
}
