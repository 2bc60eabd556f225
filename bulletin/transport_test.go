package bulletin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestAConnectionThatLeftARequestUnansweredIsNotUsedAgain(t *testing.T) {
	connections, giveUp := make(chan string, 2), make(chan context.CancelFunc, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		connections <- r.RemoteAddr
		(<-giveUp)()
		<-r.Context().Done()
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	transport := defaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
	for range 2 {
		ctx, cancel := context.WithCancel(t.Context())
		giveUp <- cancel
		transport.RoundTrip(must.Get(http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)))
	}
	if len(connections) < 2 {
		t.Fatal("a request did not arrive")
	}
	if first, second := <-connections, <-connections; first == second {
		t.Error("the second request went down the silent connection")
	}
}
