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
