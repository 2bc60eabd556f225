package bulletin_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/web"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// A testServers is seven real web handlers over one archive, reached without sockets
// so that tests run on synctest's clock: their limits on time are exact.
type testServers struct {
	t        *testing.T
	log      *recordtest.Log
	archive  *archive.Archive
	honest   http.Handler
	bad      map[int]behaviour
	requests atomic.Int64
}

type behaviour func(*testServers, *http.Request) (*http.Response, error)

func newTestServers(t *testing.T, rounds int) *testServers {
	w := &testServers{t: t, log: recordtest.New(federationtest.New(federationtest.Options{}))}
	var err error
	if w.archive, err = archive.Open(t.TempDir(), w.log.Federation.Federation); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { w.archive.Close() })
	w.honest = web.Handler(federation.NewDirectory(w.log.Federation.Federation).Federation, w.archive, web.Options{})
	for range 10 {
		w.log.Publish("a post")
	}
	for range rounds {
		w.publish()
	}
	return w
}

func (w *testServers) publish() {
	if err := w.archive.Append(w.log.Rounds[w.archive.NextRound()]); err != nil {
		w.t.Error(err)
	}
}

func (w *testServers) reader(servers ...int) *bulletin.Reader {
	var urls []string
	for _, n := range servers {
		urls = append(urls, w.log.Federation.Server(n).URL+"/")
	}
	r := bulletin.NewReader(w.log.Federation.Federation, urls...)
	r.Transport = w
	return r
}

func (w *testServers) RoundTrip(r *http.Request) (*http.Response, error) {
	w.requests.Add(1)
	for n := 1; n <= 7; n++ {
		if w.log.Federation.Server(n).URL == "http://"+r.URL.Host {
			if bad := w.bad[n]; bad != nil {
				return bad(w, r)
			}
			return honest(w, r)
		}
	}
	w.t.Errorf("the reader was led to %s", r.URL)
	return down(w, r)
}

// Liars always answer before honest servers do.
const latency = 50 * time.Millisecond

func honest(w *testServers, r *http.Request) (*http.Response, error) {
	select {
	case <-time.After(latency):
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
	recorder := httptest.NewRecorder()
	w.honest.ServeHTTP(recorder, r.Clone(r.Context()))
	return recorder.Result(), nil
}

func down(*testServers, *http.Request) (*http.Response, error) { return nil, errors.New("refused") }

func respond(status int, body io.Reader) (*http.Response, error) {
	return &http.Response{StatusCode: status, Body: io.NopCloser(body), Header: http.Header{"Location": {"http://elsewhere.example/"}}}, nil
}

func send(r *record.Round) (*http.Response, error) {
	return respond(http.StatusOK, strings.NewReader(string(r.Bytes())))
}

func asked(r *http.Request) int {
	n := 9 // for "latest"
	fmt.Sscanf(r.URL.Path, "/api/v1/rounds/%d", &n)
	return n
}

type endless struct{}

func (endless) Read(b []byte) (int, error) { return len(b), nil }

// slowReader gives a megabyte just often enough to be waited for.
type slowReader struct{ context.Context }

func (d slowReader) Read(b []byte) (int, error) {
	select {
	case <-time.After(25 * time.Second * time.Duration(len(b)) >> 20):
		return len(b), nil
	case <-d.Done():
		return 0, d.Err()
	}
}

var behaviours = map[string]behaviour{
	"down": down,
	"silent": func(_ *testServers, r *http.Request) (*http.Response, error) {
		<-r.Context().Done()
		return nil, r.Context().Err()
	},
	"dripping": func(_ *testServers, r *http.Request) (*http.Response, error) {
		return respond(200, slowReader{r.Context()})
	},
	"stale":      func(w *testServers, _ *http.Request) (*http.Response, error) { return send(w.log.Rounds[0]) },
	"denying":    func(*testServers, *http.Request) (*http.Response, error) { return respond(404, strings.NewReader("")) },
	"redirector": func(*testServers, *http.Request) (*http.Response, error) { return respond(302, strings.NewReader("")) },
	"endless":    func(*testServers, *http.Request) (*http.Response, error) { return respond(200, endless{}) },
	"forger": func(w *testServers, r *http.Request) (*http.Response, error) {
		forged := w.log.Rounds[asked(r)].Record
		forged.Posts = nil
		return send(w.log.Sign(forged, 1, 2, 3, 4))
	},
}

func TestTwoBadServers(t *testing.T) {
	slowtest.Mark(t)
	for name, bad := range behaviours {
		t.Run(name, func(t *testing.T) {
			// Neighbours, so that some reader starts with both.
			for first := 1; first <= 7; first++ {
				synctest.Test(t, func(t *testing.T) {
					w := newTestServers(t, 3)
					w.bad = map[int]behaviour{first: bad, first%7 + 1: bad}
					promptly := func(what string, want uint64, get func() (*record.Round, error)) {
						t.Helper()
						start := time.Now()
						r, err := get()
						if err != nil || r.Digest(w.log.Federation.Federation) != w.log.Rounds[want].Digest(w.log.Federation.Federation) {
							t.Fatalf("%s: %v, %v", what, r, err)
						}
						if took := time.Since(start); took > time.Second {
							t.Errorf("%s took %v", what, took)
						}
					}
					ctx := t.Context()
					promptly("Latest", 2, func() (*record.Round, error) { return w.reader().Latest(ctx) })
					promptly("Round", 1, func() (*record.Round, error) { return w.reader().Round(ctx, 1) })
					if _, err := w.reader().Round(ctx, 3); !errors.Is(err, bulletin.ErrNotPublished) {
						t.Errorf("a future round: %v", err)
					}
					for _, wait := range []time.Duration{0, 7 * time.Second, 30 * time.Second} {
						next, got := w.archive.NextRound(), make(chan *record.Round)
						go func() { r, _ := w.reader().Wait(ctx, next); got <- r }()
						time.Sleep(wait)
						w.publish()
						promptly("Wait", next, func() (*record.Round, error) { return <-got, nil })
					}
				})
			}
		})
	}
}

func TestLatestWillNotTakeTheWordOfTwo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestServers(t, 3)
		w.bad = map[int]behaviour{1: behaviours["stale"], 2: behaviours["stale"], 3: down, 4: down, 5: down, 6: down, 7: down}
		if r, err := w.reader().Latest(t.Context()); err == nil {
			t.Errorf("believed that round %d is the newest", r.Number)
		}
		delete(w.bad, 7)
		if r, err := w.reader().Latest(t.Context()); err != nil || r.Number != 2 {
			t.Errorf("with one honest server: %v, %v", r, err)
		}
	})
}

func TestEmptyAndForeignBulletins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestServers(t, 0)
		if _, err := w.reader().Latest(t.Context()); !errors.Is(err, bulletin.ErrNotPublished) {
			t.Errorf("an empty bulletin: %v", err)
		}
		w.publish()
		w.bad = map[int]behaviour{3: down}
		other := bulletin.NewReader(federationtest.New(federationtest.Options{}).Federation)
		other.Transport = w
		if _, err := other.Latest(t.Context()); !errors.Is(err, record.ErrOtherFederation) {
			t.Errorf("another federation's servers: %v", err)
		}
	})
}

func TestFollowOneServerThroughEverything(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestServers(t, 1)
		start, phases := time.Now(), []string{"forger", "down", "stale", "silent", "denying"}
		const phase = 20 * time.Second
		w.bad = map[int]behaviour{4: func(w *testServers, r *http.Request) (*http.Response, error) {
			if i := int(time.Since(start) / phase); i < len(phases) {
				return behaviours[phases[i]](w, r)
			}
			return honest(w, r)
		}}
		go func() {
			for range 8 {
				time.Sleep(phase)
				w.publish()
			}
		}()
		reader := w.reader(4)
		var reported atomic.Int64
		reader.OnError = func(string, error) { reported.Add(1) }
		ctx, cancel := context.WithTimeout(t.Context(), 8*phase+time.Second)
		defer cancel()
		var next uint64
		for r, err := range reader.Follow(ctx, 0) {
			if err != nil {
				break
			}
			if r.Number != next || len(r.Posts) != 1 {
				t.Fatalf("got round %d with %d posts, want round %d", r.Number, len(r.Posts), next)
			}
			next++
		}
		if next != 9 || reported.Load() == 0 || w.requests.Load() > int64(2*5*phase.Seconds()) {
			t.Errorf("%d rounds, %d reports, %d requests", next, reported.Load(), w.requests.Load())
		}
	})
}

func TestFollowStopsAtAFork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestServers(t, 3)
		w.bad = map[int]behaviour{1: func(w *testServers, r *http.Request) (*http.Response, error) {
			if asked(r) != 0 {
				return honest(w, r)
			}
			return send(recordtest.New(w.log.Federation).Publish("another history"))
		}}
		for r, err := range w.reader(1).Follow(t.Context(), 0) {
			if err == nil && r.Number > 0 {
				t.Fatal("followed a fork")
			}
		}
	})
}

// slowBody gives 64 KiB a second, until its request is cancelled.
type slowBody struct {
	io.ReadCloser
	ctx context.Context
}

func (b slowBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), 64<<10)])
	time.Sleep(time.Duration(n) * time.Second / (64 << 10))
	return n, cmp.Or(b.ctx.Err(), err)
}

// No reader can pass over a round, so a large one must get through a slow line.
func TestALargeRoundMayTakeMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTestServers(t, 10)
		w.log.Publish(slices.Repeat([]string{strings.Repeat("x", record.MaxText)}, 30_000)...)
		w.publish()
		w.bad = map[int]behaviour{1: func(w *testServers, r *http.Request) (*http.Response, error) {
			reply := httptest.NewRecorder()
			w.honest.ServeHTTP(reply, r)
			response := reply.Result()
			response.Body = slowBody{response.Body, r.Context()}
			return response, nil
		}}
		if _, err := w.reader(1).Round(t.Context(), 10); err != nil {
			t.Error(err)
		}
	})
}
