package desk

import (
	"context"
	"encoding/csv"
	"encoding/xml"
	"html"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/desk/index"
	"github.com/lanternwall/lanternwall/internal/desk/notebook"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/atom"
	"github.com/lanternwall/lanternwall/internal/ui/sanitize"
)

// all returns the first group of each match in the body.
func (r reply) all(pattern string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(r.body, -1) {
		found = append(found, html.UnescapeString(match[1]))
	}
	return found
}

const postPattern, nextPattern = `class="post" dir="auto">(.*?)</p>`, `rel="next" href="(.*?)"`

// follow gathers matches from a page and all the next ones.
func (f *fixture) follow(path, pattern string) (found []string) {
	for next := []string{path}; next != nil && len(found) < 5000; {
		r := f.get(next[0]).is(200)
		found, next = append(found, r.all(pattern)...), r.all(nextPattern)
	}
	return found
}

func TestOnlyTheTokenOpensIt(t *testing.T) {
	f := newFixture(t, "the tip")
	f.note("the tip", "", "call Ana")
	token := f.desk.site.Token
	ask := func(method, path string, header ...string) reply {
		r := must.Get(http.NewRequest(method, f.desk.site.URL+path, strings.NewReader("do=hide&key="+key("the tip"))))
		r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		for pair := range slices.Chunk(header, 2) {
			r.Header.Set(pair[0], pair[1])
		}
		return f.reply(f.browser.Transport.RoundTrip(r))
	}
	signedIn := ask("GET", "/search?q=tip&token="+token).is(303)
	cookie, feedToken := signedIn.Cookies()[0], f.get("/").is(200, "!"+token).all(`token=(\w+)`)[0]
	if to := signedIn.Header.Get("Location"); to != "/search?q=tip" || !cookie.HttpOnly {
		t.Errorf("sent on to %s with %v", to, cookie)
	}
	for _, path := range []string{"/", "/search", "/starred", "/hidden", "/text/" + key("the tip"), "/feed.atom", "/export.json", "/export.csv", "/round/0/post/1"} {
		ask("GET", path).is(401, "!the tip")
		ask("GET", path+"?token="+token[1:]).is(401, "does not open")
		ask("GET", path, "Cookie", cookie.Name+"="+feedToken).is(401)
		ask("GET", path, "Authorization", "Bearer "+feedToken).is(401)
		ask("GET", path, "Cookie", cookie.Name+"="+cookie.Value).is(200)
		ask("GET", path, "Authorization", "Bearer "+token).is(200)
		if path != "/feed.atom" {
			ask("GET", path+"?token="+feedToken).is(401)
		}
	}
	ask("GET", "/feed.atom?q=tip&token="+token).is(200, "the tip")
	ask("GET", "/feed.atom?q=tip&token="+feedToken).is(200, "the tip", "!call Ana", "!"+token)
	for _, path := range []string{"//elsewhere.example/", `/\elsewhere.example/`, "/%2felsewhere.example/"} {
		if to := ask("GET", path+"?token="+token).Header.Get("Location"); !regexp.MustCompile(`^/[^/\\]`).MatchString(to) {
			t.Errorf("%s leads to %s", path, to)
		}
	}

	ask("POST", "/").is(401)
	ask("POST", "/", "Cookie", cookie.Name+"="+cookie.Value, "Sec-Fetch-Site", "same-site").is(403) // another port of this host
	ask("POST", "/", "Cookie", cookie.Name+"="+cookie.Value, "Origin", "http://elsewhere.example").is(403)
	f.get("/").is(200, "the tip")
	for address := range f.asked.Range {
		if !regexp.MustCompile(`^/(federation.toml|api/v1/rounds/(\d+|latest)\.[a-z-]+(\?wait=\d+)?)$`).MatchString(address.(string)) {
			t.Errorf("the server was asked for %s", address)
		}
	}
}

func TestAMistakeKeepsWhatWasTyped(t *testing.T) {
	f := newFixture(t, "the tip")
	q := "?q=" + url.QueryEscape(`<b> "open`)
	f.get("/search"+q).is(400, "quotation mark is not closed", `value="&lt;b&gt; &#34;open"`, "!Save this search")
	f.post("/search"+q, "do", "save").is(400, "quotation mark is not closed")
	for _, path := range []string{"/feed.atom", "/export.csv", "/export.json"} {
		f.get(path+q).is(400, "quotation mark is not closed", "!<")
	}
	for _, address := range []string{"chat.example/hook", "ftp://chat.example", "https://", "http://a b"} {
		f.post("/search?q=tip", "do", "save")
		f.post("/search?q=tip", "do", "webhook", "webhook", address).is(400, "whole address", `value="`+address+`"`)
	}
	long := strings.Repeat("é", 4001)
	f.note("the tip", "", long).is(400, "4001 characters", long)
	f.note("the tip", "", "hers\r\ntoo").is(200, "hers\ntoo")
	f.note("the tip", "", "hers\r\ntoo").is(200) // sent twice
	f.note("the tip", "", "his").is(409, ">hers\ntoo</p>", ">his</textarea>")
	f.note("the tip", "hers\ntoo", "his").is(200, ">his</p>")

	f.mark("star", "no such text").is(404)
	f.mark("burn", "the tip").is(400)
	f.post("/search?q=a", "do", "burn").is(400)
	f.post("/search?q=a", "do", "save", "seen", "x").is(400)
	f.get("/text/xyz").is(404, "!Proof<")
	f.get("/search?before=x").is(400)
	f.get("/starred?skip=-1").is(200, "the tip")
	f.get("/starred?skip=9").is(200)
	if c := f.desk.site.Notebook.Read(); len(c.Marks) != 1 || len(c.Searches) != 1 {
		t.Errorf("the notebook has %+v", c)
	}
}

func TestRepeatsAreFoldedAndHiddenTogether(t *testing.T) {
	f := newFixture(t, append(slices.Repeat([]string{"!!! buy"}, 40), "the tip")...)
	f.publish(slices.Repeat([]string{"!!! buy"}, 30)...)
	if got := f.get("/").is(200, "Posted 70 times").all(postPattern); len(got) != 2 {
		t.Errorf("the page has %q", got)
	}
	if got := f.follow("/text/"+key("!!! buy"), `>(Round \d+, post \d+)<`); len(slices.Compact(got)) != 70 {
		t.Errorf("the copies are %q", got)
	}
	f.get(f.get("/search?q=tip").all(`class="proof" href="(.*?)"`)[0]).is(200, "the tip", "Signed by 5 of 7")
	f.mark("hide", "!!! buy")
	f.publish("!!! buy")
	for _, path := range []string{"/", "/feed.atom", "/export.csv"} {
		f.get(path).is(200, "the tip", "!buy")
	}
	f.get("/hidden").is(200, "Posted 71 times", "!the tip")
	f.mark("unhide", "!!! buy").is(200, "buy")
}

func TestASavedSearchShowsWhatIsNew(t *testing.T) {
	f := newFixture(t, "old tip")
	f.post("/search?q=tip", "do", "save").is(200, "Nothing new", "!>New<")
	f.publish("second tip", "something else")
	seen := f.get("/search?q=tip").is(200, ">1 new<").all(`name="seen" value="(\d+)"`)[0]
	f.publish("third tip") // while that page is open
	f.get("/").is(200, ">2 new<")
	r := f.post("/search?q=tip", "do", "read", "seen", seen).is(200, ">1 new<")
	if got := r.all(`(\w+ tip|>New)<`); !slices.Equal(got, []string{"third tip", ">New", "second tip", "old tip"}) {
		t.Errorf("the page has %q", got)
	}
	f.publish(numbered("tip", 99)...)
	f.get("/").is(200, ">99&#43; new<")
	f.post("/search?q=tip", "do", "forget").is(200, "Save this search")
}

func TestPagesFeedsAndExportsReachEveryHit(t *testing.T) {
	want := numbered("tip", 1050)
	f := newFixture(t, append(want, "other")...)
	slices.Reverse(want)
	for path, pattern := range map[string]string{"/search": postPattern, "/feed.atom": `<title>(tip \d+)`, "/export.csv": `(tip \d+)`, "/export.json": `(tip \d+)`} {
		if got := f.follow(path+"?q=tip", pattern); !slices.Equal(got, want) {
			t.Errorf("%s has %d posts", path, len(got))
		}
	}
	for _, text := range slices.Backward(want[:51]) {
		f.post("/hidden", "do", "star", "key", key(text))
	}
	if got := f.follow("/starred", postPattern); !slices.Equal(got, want[:51]) {
		t.Errorf("the stars are on %q", got)
	}
	must.Get(0, f.desk.site.Notebook.Change(func(c *notebook.Contents) error {
		for _, text := range want[:1000] {
			c.Marks[index.KeyOf(text)] = notebook.Mark{Starred: true}
		}
		return nil
	}))
	if got := f.export("starred"); len(got) != 1000 {
		t.Errorf("%d stars were exported", len(got))
	}
}

func TestPostsStayText(t *testing.T) {
	hostile := []string{
		`<script>alert(1)</script><img src=x onerror=alert(1)>`, "]]></title></textarea><entry>&amp;\x00\x1b[2J\uffff", "invoice \u202efdp.exe\u009b",
		"=1+1", "+1", "-1+1", "@SUM(1)", " =1", "\t=1", "\r=1", "a\n=1", `a",=1`, "a;=1;", `a;"=1`, "a\t=1", "＝1", "\u200d=1", "a;;=1",
	}
	f := newFixture(t, hostile...)
	f.note("=1+1", "", "=2 </textarea><script>")
	f.post("/search?q="+url.QueryEscape("<script> OR \x1b1"), "do", "save").is(200, "!<script")
	for _, path := range []string{"/", "/starred", "/feed.atom", "/export.json", "/export.csv"} {
		if r := f.get(path).is(200, "!\x00", "!\x1b", "!\u202e", "!\u009b"); path != "/export.csv" {
			r.is(200, "!<script", "!<img src=x")
		}
	}
	var feed atom.Feed
	must.Get(0, xml.Unmarshal([]byte(f.get("/feed.atom").body), &feed))
	exported, shown := f.export(""), f.get("/").all(postPattern)
	slices.Sort(hostile)
	slices.Reverse(hostile)
	for i, text := range hostile {
		if plain, entry := sanitize.Text(text), feed.Entries[i]; exported[i].Text != text || shown[i] != plain || entry.Title != plain ||
			entry.Content.HTML != `<p dir="auto">`+html.EscapeString(plain)+"</p>" {
			t.Errorf("%q became %q, %q and %v", text, exported[i].Text, shown[i], entry)
		}
	}
	body := f.get("/export.csv").body
	rows := must.Get(csv.NewReader(strings.NewReader(body)).ReadAll())
	if len(rows) != 1+len(hostile) {
		t.Errorf("%d rows", len(rows))
	}
	for _, cell := range append(slices.Concat(rows...), regexp.MustCompile(`[;\t\r\n]`).Split(body, -1)...) {
		if regexp.MustCompile(`^[ "\x{200d}]*[-=+@＝]`).MatchString(cell) {
			t.Errorf("a formula: %q", cell)
		}
	}
}

// failingLater ends a request's context at the first byte of the reply.
type failingLater struct {
	http.ResponseWriter
	cancel func()
}

func (w failingLater) Write(b []byte) (int, error) { w.cancel(); return len(b), nil }

func TestAFailureNeverPassesForAnAnswer(t *testing.T) {
	f := newFixture(t, numbered("tip", 1001)...)
	f.mark("star", "tip 0001")
	f.post("/search?q=tip", "do", "save")
	handler := f.desk.site.Handler(http.NotFoundHandler(), slog.New(slog.DiscardHandler))
	serve := func(ctx context.Context, w http.ResponseWriter, path string) (aborted any) {
		defer func() { aborted = recover() }()
		r := httptest.NewRequestWithContext(ctx, "GET", path, nil)
		r.Header.Set("Authorization", "Bearer "+f.desk.site.Token)
		handler.ServeHTTP(w, r)
		return nil
	}
	cancelled, cancel := context.WithCancel(t.Context())
	if serve(cancelled, failingLater{httptest.NewRecorder(), cancel}, "/export.csv") != http.ErrAbortHandler {
		t.Error("a part of an export ended as if it were whole")
	}
	late, cancel := context.WithDeadline(t.Context(), time.Time{})
	defer cancel()
	for _, ctx := range []context.Context{late, cancelled} {
		if w := httptest.NewRecorder(); serve(ctx, w, "/feed.atom") != nil || !strings.Contains(w.Body.String(), "took too long") {
			t.Errorf("%d: %s", w.Code, w.Body)
		}
	}
	f.desk.site.Index.Close()
	f.get("/").is(500, "? new")
	for _, path := range []string{"/search?q=tip", "/starred", "/feed.atom", "/export.csv", "/export.json?starred", "/text/" + key("tip 0001")} {
		f.get(path).is(500, "--reindex", "!No post")
	}
}
