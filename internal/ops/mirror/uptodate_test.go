package mirror_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ops/mirror"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/ui/web"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

func TestAMirrorNamesTheNewestRoundOnlyWhileItKnowsIt(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	fed := federationtest.New(federationtest.Options{})
	log, rounds := recordtest.New(fed), must.Get(archive.Open(t.TempDir(), fed.Federation))
	defer rounds.Close()
	for range 3 {
		must.Get(0, rounds.Append(log.Publish("a post")))
	}
	var refused atomic.Value // the source fails at each address that has this in it
	refused.Store("/2.bin")
	site := web.Handler(rounds.Federation, rounds, web.Options{})
	source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, refused.Load().(string)) {
			panic(http.ErrAbortHandler)
		}
		site.ServeHTTP(w, r)
	}))
	defer source.Close()

	m, l := must.Get(mirror.Open(t.TempDir(), fed.Federation)), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer m.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	done := make(chan error)
	go func() {
		done <- m.Run(ctx, bulletin.NewReader(fed.Federation, source.URL), l, slog.New(slog.DiscardHandler))
	}()
	defer func() { cancel(); <-done }()

	reader := bulletin.NewReader(fed.Federation, "http://"+l.Addr().String())
	must.Get(reader.Wait(ctx, 1))
	if _, err := reader.Round(ctx, 2); !errors.Is(err, bulletin.ErrUnsure) {
		t.Errorf("of a round that it has yet to copy: %v", err)
	}
	await := func(want error) {
		t.Helper()
		for {
			r, err := reader.Latest(ctx)
			if err == nil && r.Number != 2 {
				t.Fatalf("it calls round %d the newest", r.Number)
			} else if errors.Is(err, want) {
				return
			} else if !wait.Sleep(ctx, 100*time.Millisecond) {
				t.Fatalf("it never came to %v", want)
			}
		}
	}
	await(bulletin.ErrUnsure)
	refused.Store("nothing")
	await(nil)
	refused.Store("/")
	await(bulletin.ErrUnsure)
	must.Get(reader.Round(ctx, 2))
	refused.Store("nothing")
	await(nil)
}
