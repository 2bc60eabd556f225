package mirror

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/web"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// hosts answers each request in memory, by the name of its host.
type hosts map[string]http.Handler

func (h hosts) RoundTrip(r *http.Request) (*http.Response, error) {
	reply := httptest.NewRecorder()
	h[r.URL.Host].ServeHTTP(reply, r)
	return reply.Result(), r.Context().Err()
}

// Mirror a copies from a server, and from b. Mirror b copies from a, and from a wrong address.
func TestMirrorsDoNotVouchForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fed := federationtest.New(federationtest.Options{}).Federation
		rounds := must.Get(archive.Open(t.TempDir(), fed))
		defer rounds.Close()
		var cutOff atomic.Bool
		network := hosts{
			"server": web.Handler(rounds.Federation, rounds, web.Options{Confirm: func(context.Context) error {
				if cutOff.Load() {
					return errors.New("cut off")
				}
				return nil
			}}),
			"wrong": http.NotFoundHandler(),
		}
		mirrors := map[string]*Mirror{}
		for _, name := range []string{"a", "b"} {
			m := must.Get(Open(t.TempDir(), fed))
			defer m.Close()
			mirrors[name], network[name] = m, web.Handler(rounds.Federation, m.archive, web.Options{Confirm: m.Confirm})
		}
		readerOf := func(sources ...string) *bulletin.Reader {
			reader := bulletin.NewReader(fed, sources...)
			reader.Transport = network
			return reader
		}
		ctx, cancel := context.WithCancel(t.Context())
		var watching sync.WaitGroup
		defer watching.Wait()
		defer cancel()
		watching.Go(func() { mirrors["a"].answerQuestions(ctx, readerOf("http://server", "http://b")) })
		watching.Go(func() { mirrors["b"].answerQuestions(ctx, readerOf("http://a", "http://wrong")) })

		expect := func(want error) {
			for range 100 {
				if _, err := readerOf("http://b").Round(ctx, 0); !errors.Is(err, want) {
					t.Fatalf("want %v, got %v", want, err)
				}
				time.Sleep(time.Second)
			}
		}
		expect(bulletin.ErrNotPublished)
		cutOff.Store(true)
		expect(bulletin.ErrUnsure)
		if _, err := readerOf("http://server/wrong").Latest(ctx); err == nil || errors.Is(err, bulletin.ErrNotPublished) {
			t.Errorf("with a wrong path: %v", err)
		}
	})
}

// The server has a round that the mirror has not heard of, as after a pause of the mirror. Many readers then ask at once.
func TestAMirrorAsksAfterTheQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fed := federationtest.New(federationtest.Options{})
		log, rounds := recordtest.New(fed), must.Get(archive.Open(t.TempDir(), fed.Federation))
		defer rounds.Close()
		m := must.Get(Open(t.TempDir(), fed.Federation))
		defer m.Close()
		var asked atomic.Int32
		site := web.Handler(rounds.Federation, rounds, web.Options{})
		network := hosts{
			"server": http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { asked.Add(1); site.ServeHTTP(w, r) }),
			"mirror": web.Handler(rounds.Federation, m.archive, web.Options{Confirm: m.Confirm}),
		}
		source, reader := bulletin.NewReader(fed.Federation, "http://server"), bulletin.NewReader(fed.Federation, "http://mirror")
		source.Transport, reader.Transport = network, network
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go m.answerQuestions(ctx, source)
		if _, err := reader.Latest(ctx); !errors.Is(err, bulletin.ErrNotPublished) {
			t.Fatal(err)
		}

		round := log.Publish("a post")
		must.Get(0, rounds.Append(round))
		time.AfterFunc(time.Second, func() { must.Get(0, m.archive.Append(round)) })
		var readers sync.WaitGroup
		for range 200 {
			time.Sleep(10 * time.Millisecond)
			readers.Go(func() {
				if _, err := reader.Latest(ctx); err != nil {
					t.Error(err)
				}
			})
		}
		if readers.Wait(); asked.Load() > askBurst+2*asksPerSecond {
			t.Errorf("200 readers made %d requests", asked.Load())
		}
	})
}
