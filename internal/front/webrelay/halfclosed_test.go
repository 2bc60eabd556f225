package webrelay

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/web"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func TestAFrontPassesOnAHalfClosedRequest(t *testing.T) {
	var asked atomic.Bool
	relay := NewRelay(func(context.Context, wire.Protocol) (net.Conn, error) { asked.Store(true); return nil, net.ErrClosed })
	port := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go web.Serve(t.Context(), port, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		<-r.Context().Done()
		relay.Site.ServeHTTP(w, r)
	}))
	conn := must.Get(net.Dial("tcp", port.Addr().String()))
	defer conn.Close()
	must.Get(io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n"))
	must.Get(0, conn.(*net.TCPConn).CloseWrite())
	if reply, _ := io.ReadAll(conn); !asked.Load() {
		t.Errorf("it did not ask its server, and said %.40q", reply)
	}
}
