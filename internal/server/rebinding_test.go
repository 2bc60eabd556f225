package server

import (
	"net"
	"net/http"
	"sync"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// A web page can point its own name at 127.0.0.1. The operator's browser then sends that name as Host.
func TestThePrivatePortRefusesAStrangersName(t *testing.T) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	p := &privatePort{metrics: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
	p.address = "wall.internal:7405"
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { p.serve(t.Context(), l) })
	for host, want := range map[string]int{
		"127.0.0.1:7405": http.StatusOK, "[::1]:7405": http.StatusOK, "localhost": http.StatusOK, "wall.internal:7405": http.StatusOK,
		"attacker.example:7405": http.StatusForbidden, "127.0.0.1.attacker.example": http.StatusForbidden,
	} {
		request := must.Get(http.NewRequest("GET", "http://"+l.Addr().String()+"/metrics", nil))
		request.Host = host
		r := must.Get(http.DefaultClient.Do(request))
		if r.Body.Close(); r.StatusCode != want {
			t.Errorf("%s: status %d, want %d", host, r.StatusCode, want)
		}
	}
}
