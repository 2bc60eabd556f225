package demo

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/ops/door"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
)

// startDoor plays a newsroom's door, and returns its address.
func (d *demo) startDoor(ctx context.Context) (url string, err error) {
	fed, dir := d.net.Federation, filepath.Join(d.net.Dir, "door")
	if err := door.Prepare(dir, fed, fed.Newsrooms[0]); err != nil {
		return "", err
	}
	if _, err := door.WriteStock(dir, fed, d.net.Secrets.NewsroomKey, firstAtDoor, 2*door.DefaultDailyLimit); err != nil {
		return "", err
	}
	opened, err := door.Open(dir, door.DefaultDailyLimit, slog.New(slog.DiscardHandler))
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		opened.Close()
		return "", err
	}
	page := d.browserClient(ctx)
	d.clients.Go(func() {
		defer opened.Close()
		opened.Serve(ctx, door.Ports{Public: listener}, page)
	})
	return "http://" + listener.Addr().String() + "/", nil
}

// browserClient serves the client for browsers. Unless this program is a release, it must build
// that first, which can take a minute. The rest of the demo does not wait. A browser's request does.
func (d *demo) browserClient(ctx context.Context) http.Handler {
	site := sync.OnceValue(func() http.Handler {
		program, err := browser.Load(ctx)
		if err != nil {
			return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			})
		}
		fed := d.net.Federation
		return browser.NewSite(program, fed, fed.Newsrooms[0], browser.Options{Unguarded: true}).Handler()
	})
	d.clients.Go(func() { site() })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.NewResponseController(w).SetWriteDeadline(time.Time{}) // failing that, a reload will do
		site().ServeHTTP(w, r)
	})
}
