package demo

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/ui/browser"
	"github.com/lanternwall/lanternwall/internal/ui/web"
)

// hostBrowserClient plays the newsroom that hosts the client for browsers, and returns its
// address. Building the client can take a minute the first time, so the rest of the
// demo does not wait for the build. A browser's request does.
func (d *demo) hostBrowserClient(ctx context.Context) (url string, err error) {
	if _, err := browser.FindSource(ctx); err != nil {
		return "", nil // printInstructions says so
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	site := sync.OnceValue(func() http.Handler {
		program, err := browser.Build(ctx)
		if err != nil {
			return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			})
		}
		fed := d.net.Federation
		return browser.NewSite(program, fed, fed.Newsrooms[0], browser.Options{Unguarded: true}).Handler()
	})
	d.clients.Go(func() { site() })
	d.clients.Go(func() {
		web.Serve(ctx, listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			http.NewResponseController(w).SetWriteDeadline(time.Time{}) // failing that, a reload will do
			site().ServeHTTP(w, r)
		}))
	})
	return "http://" + listener.Addr().String() + "/", nil
}
