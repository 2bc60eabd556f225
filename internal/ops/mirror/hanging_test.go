package mirror_test

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ops/mirror"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/ui/web"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// sources reaches a site without sockets. The host "silent" never answers, and "dripping" never finishes.
type sources struct{ site http.Handler }

func (s sources) RoundTrip(r *http.Request) (*http.Response, error) {
	switch r.URL.Host {
	case "silent":
		<-r.Context().Done()
		return nil, r.Context().Err()
	case "dripping":
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(drip{r.Context()})}, nil
	}
	recorder := httptest.NewRecorder()
	s.site.ServeHTTP(recorder, r.Clone(r.Context()))
	return recorder.Result(), nil
}

type drip struct{ context.Context }

func (d drip) Read([]byte) (int, error) {
	wait.Sleep(d, time.Second)
	return 1, d.Err()
}

func TestOneHangingSourceDoesNotKeepAMirrorUnsure(t *testing.T) {
	t.Setenv("GOGC", "100") // so that the mirror leaves the collector alone
	for _, test := range []struct {
		first, second string
		status        int
	}{
		{"sound", "silent", http.StatusOK},
		{"dripping", "sound", http.StatusOK},
		{"dripping", "silent", http.StatusServiceUnavailable},
	} {
		synctest.Test(t, func(t *testing.T) {
			fed := federationtest.New(federationtest.Options{})
			log, rounds := recordtest.New(fed), must.Get(archive.Open(t.TempDir(), fed.Federation))
			defer rounds.Close()
			must.Get(0, rounds.Append(log.Publish("a post")))
			reader := bulletin.NewReader(fed.Federation, "http://"+test.first, "http://"+test.second)
			reader.Transport = sources{web.Handler(rounds.Federation, rounds, web.Options{})}
			m, port := must.Get(mirror.Open(t.TempDir(), fed.Federation)), connlimit.NewChanListener()
			defer m.Close()
			ctx, cancel := context.WithCancel(t.Context())
			go m.Run(ctx, reader, port, slog.New(slog.DiscardHandler))
			defer time.Sleep(time.Minute) // for Run to end
			defer cancel()

			time.Sleep(15 * time.Second)
			for second := range 100 {
				if second%30 == 29 {
					must.Get(0, rounds.Append(log.Publish("a post")))
				}
				near, far := net.Pipe()
				port.Deliver(far)
				io.WriteString(near, "GET /checkpoint HTTP/1.1\r\nHost: a\r\n\r\n")
				status := must.Get(http.ReadResponse(bufio.NewReader(near), nil)).StatusCode
				if near.Close(); status != test.status {
					t.Fatalf("%+v: status %d after %d s", test, status, 15+second)
				}
				time.Sleep(time.Second)
			}
		})
	}
}
