package web

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestAReaderWhoHasFinishedSendingIsAnswered(t *testing.T) {
	f, listener := newFixture(t), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	f.publish("one")
	o := Options{Confirm: context.Context.Err}
	site := WithRemovals(Handler(f.archive.Federation, f.archive, o), o, func() any { return []int{} })
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		Serve(t.Context(), listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			<-r.Context().Done() // package http has seen the end of the input
			site.ServeHTTP(w, r)
		}))
	})
	for _, path := range []string{"/", "/feed.atom", "/search?q=one", "/api/v1/info", "/api/v1/removals", "/api/v1/rounds/0.bin"} {
		conn := must.Get(net.Dial("tcp", listener.Addr().String()))
		defer conn.Close()
		fmt.Fprintf(conn, "GET %s HTTP/1.0\r\n\r\n", path)
		conn.(*net.TCPConn).CloseWrite()
		if status := must.Get(http.ReadResponse(bufio.NewReader(conn), nil)).StatusCode; status != http.StatusOK {
			t.Errorf("%s: status %d", path, status)
		}
	}
}
