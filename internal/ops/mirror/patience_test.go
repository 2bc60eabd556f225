package mirror_test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ops/mirror"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/web"
	"github.com/lanternwall/lanternwall/internal/withhold"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

type transport func(*http.Request) (*http.Response, error)

func (f transport) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestAMirrorSoonFetchesATextWhoseOnlyHolderWasDown(t *testing.T) {
	t.Setenv("GOGC", "100") // so that the mirror leaves the collector alone
	synctest.Test(t, func(t *testing.T) {
		fed := federationtest.New(federationtest.Options{})
		round, sites := recordtest.New(fed).Publish("a post"), map[string]sources{}
		for host, withheld := range map[string]archive.Withheld{"holder": nil, "withholder": {{Post: 1}: "why"}} {
			a := must.Get(archive.Open(t.TempDir(), fed.Federation))
			defer a.Close()
			must.Get(0, a.Append(round))
			must.Get(0, a.Withhold(withheld))
			sites[host] = sources{web.Handler(a.Federation, a, web.Options{})}
		}
		var back atomic.Bool
		reader := bulletin.NewReader(fed.Federation, "http://holder", "http://withholder")
		reader.Transport = transport(func(r *http.Request) (*http.Response, error) {
			if r.URL.Host == "holder" && !back.Load() {
				return nil, net.ErrClosed
			}
			return sites[r.URL.Host].RoundTrip(r)
		})
		m := must.Get(mirror.Open(t.TempDir(), fed.Federation))
		defer m.Close()
		ctx, cancel := context.WithCancel(t.Context())
		go m.Run(ctx, reader, connlimit.NewChanListener(), slog.New(slog.DiscardHandler))
		defer time.Sleep(time.Minute) // for Run to end
		defer cancel()

		time.Sleep(20 * time.Minute)
		if len(m.Archive().Wanted()) != 1 {
			t.Fatal("the mirror does not have the round without its text")
		}
		back.Store(true)
		if time.Sleep(30 * time.Second); len(m.Archive().Wanted()) != 0 {
			t.Error("it still lacks the text")
		}
	})
}

// A folder stands in the way of the round's new file, as a full disk would.
func TestAMirrorWaitsUntilItCanApplyItsList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fed, dir := federationtest.New(federationtest.Options{}), t.TempDir()
		m := must.Get(mirror.Open(dir, fed.Federation))
		for log := recordtest.New(fed); m.Archive().NextRound() < 10; {
			must.Get(0, m.Archive().Append(log.Publish("a post")))
		}
		m.Close()
		obstacle := filepath.Join(dir, "archive", "apart", "0")
		must.Get(0, os.MkdirAll(obstacle, 0o700))
		must.Get(0, withhold.Save(filepath.Join(dir, withhold.File), withhold.List{{Post: 1}: {Reason: "why", Serial: 1}}))
		if _, err := mirror.Open(dir, fed.Federation); err == nil {
			t.Fatal("nothing stands in the way")
		}
		time.AfterFunc(7*time.Second, func() { os.Remove(obstacle) })
		must.Get(mirror.OpenWhenAble(t.Context(), dir, fed.Federation, slog.New(slog.DiscardHandler))).Close()
	})
}
