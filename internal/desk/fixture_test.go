package desk

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/desk/index"
	"github.com/lanternwall/lanternwall/internal/desk/site"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/web"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// A fixture is a server's site, a desk that copies it, and a journalist who has signed in.
type fixture struct {
	t      *testing.T
	log    *recordtest.Log
	rounds *archive.Archive
	server string
	asked  sync.Map // every address that the server was asked for

	dir     string
	desk    *Desk
	browser *http.Client
	stop    func()
}

func newFixture(t *testing.T, texts ...string) *fixture {
	t.Parallel()
	fed := federationtest.New(federationtest.Options{})
	f := &fixture{t: t, log: recordtest.New(fed), rounds: must.Get(archive.Open(t.TempDir(), fed.Federation)), dir: t.TempDir()}
	handler := web.Handler(f.rounds.Federation, f.rounds, web.Options{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f.asked.Store(r.URL.RequestURI(), true)
		handler.ServeHTTP(w, r)
	}))
	f.server, f.browser = server.URL, &http.Client{Jar: must.Get(cookiejar.New(nil)), Transport: new(http.Transport)}
	f.start(Options{})
	t.Cleanup(func() { f.stop(); server.Close(); f.rounds.Close() })
	f.reply(f.browser.Get(f.desk.SignIn()))
	f.publish(texts...)
	return f
}

func (f *fixture) open(o Options) (*Desk, error) {
	o.Dir, o.Listener = f.dir, must.Get(net.Listen("tcp", "127.0.0.1:0"))
	f.t.Cleanup(func() { o.Listener.Close() })
	return Open(f.rounds.Federation(), o)
}

func (f *fixture) start(o Options) {
	d := must.Get(f.open(o))
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() {
		done <- d.Run(ctx, bulletin.NewReader(f.rounds.Federation(), f.server), slog.New(slog.NewTextHandler(f.t.Output(), nil)))
	}()
	f.desk, f.stop = d, sync.OnceFunc(func() { cancel(); must.Get(0, <-done); d.Close() })
}

func (f *fixture) until(what string, done func() bool) {
	f.t.Helper()
	for end := time.Now().Add(30 * time.Second); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			f.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// publish returns once the desk has indexed the round.
func (f *fixture) publish(texts ...string) {
	r := f.log.Record(texts...)
	r.Closed = time.Now().Truncate(time.Second)
	must.Get(0, f.rounds.Append(f.log.Add(r)))
	f.until("the index", func() bool { next, _, _ := f.desk.site.Index.Next(f.t.Context()); return next == f.rounds.NextRound() })
	f.untilCurrent()
}

func (f *fixture) untilCurrent() {
	f.until("the servers' word", func() bool { return f.desk.site.CheckCurrent(f.t.Context()) == nil })
}

type reply struct {
	*http.Response
	t    *testing.T
	body string
}

func (f *fixture) reply(r *http.Response, err error) reply {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
	defer r.Body.Close()
	return reply{r, f.t, string(must.Get(io.ReadAll(r.Body)))}
}

func (f *fixture) get(path string) reply { return f.reply(f.browser.Get(f.desk.site.URL + path)) }

// post sends a form, given as pairs of names and values.
func (f *fixture) post(path string, pairs ...string) reply {
	form := url.Values{"seen": {fmt.Sprint(f.rounds.NextRound())}}
	for pair := range slices.Chunk(pairs, 2) {
		form.Set(pair[0], pair[1])
	}
	return f.reply(f.browser.PostForm(f.desk.site.URL+path, form))
}

func key(text string) string { return index.KeyOf(text).String() }

func (f *fixture) mark(do, text string) reply { return f.post("/", "do", do, "key", key(text)) }

func (f *fixture) note(text, was, note string) reply {
	return f.post("/", "do", "note", "key", key(text), "was", key(was), "note", note)
}

// is expects a status, and each part in the body, or not in it if the part begins with "!".
func (r reply) is(status int, parts ...string) reply {
	r.t.Helper()
	if r.StatusCode != status {
		r.t.Fatalf("%s: status %d, want %d:\n%s", r.Request.URL, r.StatusCode, status, r.body)
	}
	for _, part := range parts {
		if text, absent := strings.CutPrefix(part, "!"); strings.Contains(r.body, text) == absent {
			r.t.Fatalf("%s: want %q in:\n%s", r.Request.URL, part, r.body)
		}
	}
	return r
}

func (f *fixture) export(query string) []site.Post {
	f.untilCurrent()
	var export struct{ Posts []site.Post }
	must.Get(0, json.Unmarshal([]byte(f.get("/export.json?"+query).is(200).body), &export))
	return export.Posts
}

func numbered(text string, count int) (texts []string) {
	for i := range count {
		texts = append(texts, fmt.Sprintf("%s %04d", text, i))
	}
	return texts
}
