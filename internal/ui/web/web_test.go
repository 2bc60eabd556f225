package web

import (
	"context"
	"encoding/json"
	"fmt"
	"html"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"unicode"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

var hostile = []string{
	`<script>document.title="owned"</script><img src=x onerror=alert(1)>`,
	"]]></content><entry>&amp;\x00\x1b[2J\uffff",
	"invoice \u202efdp.exe\u0085",
	strings.Repeat("W", 160),
	"z" + strings.Repeat("\u0301", 70),
}

type fixture struct {
	*recordtest.Log
	t       testing.TB
	archive *archive.Archive
	handler http.Handler
}

func newFixture(t testing.TB) *fixture {
	return newFixtureOf(t, federationtest.New(federationtest.Options{Name: "Press & Public"}))
}

func newFixtureOf(t testing.TB, secrets *federationtest.Federation) *fixture {
	a, err := archive.Open(t.TempDir(), secrets.Federation)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { a.Close() })
	return &fixture{recordtest.New(secrets), t, a, Handler(federation.NewDirectory(secrets.Federation).Federation, a, Options{})}
}

func (f *fixture) add(r record.Record, signers ...int) {
	if err := f.archive.Append(f.Add(r, signers...)); err != nil {
		f.t.Error(err)
	}
}

func (f *fixture) publish(texts ...string) { f.add(f.Record(texts...)) }

func (f *fixture) abort(outcome record.Outcome) {
	r := f.Record()
	r.Outcome = outcome
	f.add(r)
}

func (f *fixture) serve() string {
	server := httptest.NewServer(f.handler)
	f.t.Cleanup(func() { server.Config.Close(); server.Close() })
	return server.URL
}

func (f *fixture) get(path string, header ...string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest("GET", path, nil)
	if header != nil {
		r.Header.Set(header[0], header[1])
	}
	f.handler.ServeHTTP(w, r)
	return w
}

func (f *fixture) wants(path string, parts ...string) {
	f.t.Helper()
	body := f.get(path).Body.String()
	for _, part := range parts {
		if absent, ok := strings.CutPrefix(part, "!"); strings.Contains(body, absent) == ok {
			f.t.Errorf("%s: want %q in:\n%s", path, part, body)
		}
	}
}

func TestStatusAndCaching(t *testing.T) {
	f := newFixture(t)
	for path, status := range map[string]int{"/": 200, "/feed.atom": 200, "/search?q=a": 200, "/checkpoint": 404, "/api/v1/rounds/latest": 404} {
		if w := f.get(path); w.Code != status {
			t.Errorf("%s of an empty bulletin: %d", path, w.Code)
		}
	}
	f.publish("one")
	f.publish("two")
	for want, paths := range map[string][]string{
		"200 " + cacheForever:     {"/tile/0/000.p/1", "/tile/entries/000.p/2"},
		"200 " + cacheFiveMinutes: {"/api/v1/rounds/1", "/api/v1/rounds/1.json", "/api/v1/rounds/0.bin?wait=5", "/api/v1/rounds/0.tlog-proof", "/round/0", "/round/1/post/1"},
		"200 " + cacheOneHour:     {"/style.css", "/live.js", "/icon.svg"},
		"200 " + cacheOneSecond:   {"/", "/?before=1", "/?before=99", "/round/1", "/checkpoint", "/policy", "/federation.toml", "/api/v1/info", "/api/v1/rounds/latest", "/api/v1/rounds/latest.bin"},
		"200 " + cacheNever:       {"/search?q=one"},
		"400 " + cacheNever:       {"/?before=x", "/search", "/search?q=%ff", "/search?q=a+b+c+d+e+f+g+h+i", "/api/v1/rounds/2?wait=soon", "/api/v1/rounds/0?wait=x", "/api/v1/rounds/latest?wait=-1"},
		"404 " + cacheNever: {"/nothing", "/round/2", "/round/01", "/round/-1", "/round/1/post/0", "/round/1/post/2",
			"/api/v1/rounds/2", "/api/v1/rounds/1.exe", "/api/v1/rounds/18446744073709551615",
			"/tile/0/000", "/tile/0/000.p/3", "/tile/data/000.p/1", "/tile/1/000.p/1", "/tile/0/x072/x057/x594/x037/x927/936.p/1"},
	} {
		for _, path := range paths {
			w := f.get(path)
			if got := fmt.Sprint(w.Code, " ", w.Header().Get("Cache-Control")); got != want {
				t.Errorf("%s: %s, want %s", path, got, want)
			}
			if h := w.Header(); h.Get("Content-Security-Policy") != contentPolicy || h.Get("Referrer-Policy") != "no-referrer" || h.Get("Set-Cookie") != "" {
				t.Errorf("%s: headers %v", path, h)
			}
		}
	}
	tag := f.get("/checkpoint").Header().Get("ETag")
	unchanged := f.get("/checkpoint", "If-None-Match", tag).Code
	f.publish()
	if changed := f.get("/checkpoint", "If-None-Match", tag).Code; unchanged != 304 || changed != 200 {
		t.Errorf("revalidation: %d, then %d", unchanged, changed)
	}
}

func TestPages(t *testing.T) {
	f := newFixture(t)
	f.abort(record.Opening)
	f.abort(record.Opening)
	f.publish()
	f.abort(record.Overfull)
	r := f.Record("The Harbour deal", "harbour fees", "other")
	r.Unrecovered, r.Convicted, r.Participants = 2, []uint32{7}, 48210
	f.add(r, 1, 2, 4, 5, 6, 7)
	f.wants("/", "Press &amp; Public", `>0</a> to <a href="/round/1">`, record.Overfull.Reason(), "No posts.",
		"3 posts from a crowd of 48,210 · <span>Signed by 6 of 7", `href="/round/4/post/3"`, "2 further posts", `data-next="5"`)
	f.wants("/?before=4", "!Harbour", "!live.js")
	f.wants("/round/3", record.Overfull.Reason(), `rel="next"`)
	f.wants("/round/4", "Server 3</bdi><span>not in", "Server 4</bdi><span>signed", "Excluded", `!rel="next"`)
	f.wants("/round/4/post/2", "harbour fees", "!other")
	f.wants("/search?q=HARBOUR", "/round/4/post/1", "/round/4/post/2", "!/round/4/post/3")
	f.wants("/search?q=deal+harbour", "/round/4/post/1", "!/round/4/post/2")
	f.wants("/search?q=absent", "No posts")
}

func TestHostileText(t *testing.T) {
	f := newFixture(t)
	f.publish(hostile...)
	paths := []string{"/", "/round/0", "/feed.atom", "/api/v1/rounds/0"}
	for i, text := range hostile {
		paths = append(paths, fmt.Sprintf("/round/0/post/%d", i+1), "/search?q="+url.QueryEscape(text))
	}
	for _, path := range paths {
		w := f.get(path)
		if w.Code != 200 || strings.ContainsFunc(w.Body.String(), func(r rune) bool { return r != '\n' && unicode.In(r, unicode.Cc, unicode.Bidi_Control) }) {
			t.Errorf("%s: status %d, or a control character", path, w.Code)
		}
		f.wants(path, "!<script>", "!<img src=x", "!]]>")
	}
	var r record.Round
	if err := json.Unmarshal(f.get("/api/v1/rounds/0").Body.Bytes(), &r); err != nil {
		t.Fatal(err)
	}
	if _, err := r.Verify(f.Federation.Federation); err != nil {
		t.Errorf("the API changed a text: %v", err)
	}
}

type countingSource struct {
	Archive
	opened int
}

func (c *countingSource) View(n uint64, use func(*io.SectionReader) error) error {
	c.opened++
	return c.Archive.View(n, use)
}

// However much there is, a page reads little, and its links lead to the rest.
func TestWorkIsBoundedAndNothingIsSkipped(t *testing.T) {
	f := newFixture(t)
	rounds := searchLimits.opened + 30
	for n := range rounds {
		f.publish(fmt.Sprintf("needle %d", n))
	}
	source := &countingSource{Archive: f.archive}
	f.handler = Handler(federation.NewDirectory(f.Federation.Federation).Federation, source, Options{})
	onward := regexp.MustCompile(`class="onward" href="([^"]+)"`)
	for start, want := range map[string]int{"/": rounds, "/search?q=needle": rounds, "/search?q=absent": 0} {
		found, limit := 0, searchLimits.opened
		if start == "/" {
			limit = frontLimits.opened
		}
		for link := []string{"", start}; link != nil; {
			source.opened = 0
			body := f.get(html.UnescapeString(link[1])).Body.String()
			if source.opened > limit {
				t.Fatalf("%s opened %d rounds", link[1], source.opened)
			}
			found, link = found+strings.Count(body, `class="permalink"`), onward.FindStringSubmatch(body)
		}
		if found != want {
			t.Errorf("from %s: %d posts, want %d", start, found, want)
		}
	}
}

func TestLongPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, start := newFixture(t), time.Now()
		if w := f.get("/api/v1/rounds/0?wait=99999999999"); w.Code != 404 || time.Since(start) != maxWait {
			t.Errorf("a wait in vain: %d after %v", w.Code, time.Since(start))
		}
		var polls sync.WaitGroup
		for range maxWaiting {
			polls.Go(func() {
				if w := f.get("/api/v1/rounds/0.bin?wait=20"); w.Code != 200 {
					t.Errorf("a long poll: %d", w.Code)
				}
			})
		}
		synctest.Wait()
		if more, page := f.get("/api/v1/rounds/0?wait=20").Code, f.get("/").Code; more != 503 || page != 200 {
			t.Errorf("with every place taken: one more gets %d, the page %d", more, page)
		}
		f.publish()
		polls.Wait()
	})
}

// As JSON, a round of 10,000 posts of control characters is over the limit alone.
func TestAReplyOverTheLimitOnMemoryIsStillSent(t *testing.T) {
	f := newFixture(t)
	f.publish(slices.Repeat([]string{strings.Repeat("\x01", 160)}, 10_000)...)
	if w := f.get("/api/v1/rounds/0"); w.Code != http.StatusOK || w.Body.Len() <= maxSendingLarge {
		t.Errorf("status %d, with %d bytes", w.Code, w.Body.Len())
	}
}

// stuckWriter is a reader that stops taking bytes. It counts in stuck until it is hung up on.
type stuckWriter struct {
	*httptest.ResponseRecorder
	ctx    context.Context
	hangUp context.CancelFunc
	stuck  *atomic.Int64
}

func (s stuckWriter) Write([]byte) (int, error) {
	size, _ := strconv.ParseInt(s.Header().Get("Content-Length"), 10, 64)
	s.stuck.Add(size)
	defer s.stuck.Add(-size)
	<-s.ctx.Done()
	return 0, s.ctx.Err()
}

func (s stuckWriter) SetWriteDeadline(at time.Time) error {
	if !at.After(time.Now()) {
		s.hangUp()
	}
	return nil
}

func TestSlowReadersHoldBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var stuck atomic.Int64
		// Each round changes the feed, so its readers hold one copy after another.
		f.publish(slices.Repeat([]string{strings.Repeat("x", 160)}, 2000)...)
		for range maxSendingLarge/f.get("/feed.atom").Body.Len() + 2 {
			ctx, hangUp := context.WithCancel(t.Context())
			go f.handler.ServeHTTP(stuckWriter{httptest.NewRecorder(), ctx, hangUp, &stuck}, httptest.NewRequest("GET", "/feed.atom", nil))
			synctest.Wait()
			f.publish("one more")
		}
		if held := stuck.Load(); held > maxSendingLarge || held < maxSendingLarge/2 {
			t.Errorf("stuck readers hold %d bytes", held)
		}
		if feed, round := f.get("/feed.atom").Code, f.get("/api/v1/rounds/0.bin").Code; feed != 200 || round != 200 {
			t.Errorf("with the feed's readers stuck: the feed %d, a round %d", feed, round)
		}
	})
}

func FuzzRequest(f *testing.F) {
	site := newFixture(f)
	site.publish(hostile...)
	for _, path := range []string{"/?before=1", "/search?q=z&before=1", "/round/0/post/1", "/api/v1/rounds/0.bin", "/tile/entries/000.p/1", "/tile/1/x001/000"} {
		f.Add(path)
	}
	f.Fuzz(func(t *testing.T, path string) {
		r, err := http.NewRequest("GET", "http://wall.example/"+strings.TrimPrefix(path, "/"), nil)
		if err != nil || r.URL.Query().Has("wait") {
			return
		}
		w := httptest.NewRecorder()
		site.handler.ServeHTTP(w, r)
		if w.Code >= 500 {
			t.Fatalf("status %d", w.Code)
		}
	})
}

// The dearest requests, on rounds of 1,000 full posts.
func BenchmarkRequests(b *testing.B) {
	f := newFixture(b)
	var texts []string
	for i := range 1000 {
		texts = append(texts, fmt.Sprintf("%s%04d", strings.Repeat("Lorem Ipsum ", 13), i))
	}
	for range 60 {
		f.publish(texts...)
	}
	for _, path := range []string{"/", "/?before=60", "/round/3", "/round/3/post/1", "/search?q=absent", "/feed.atom", "/api/v1/rounds/3", "/api/v1/rounds/latest.bin"} {
		b.Run(path[1:], func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(f.get(path).Body.Len()), "bytes")
			}
		})
	}
}
