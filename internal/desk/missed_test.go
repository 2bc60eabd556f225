package desk

import (
	"bytes"
	"context"
	"encoding/json"
	"html"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/desk/index"
	"github.com/lanternwall/lanternwall/internal/desk/notebook"
	"github.com/lanternwall/lanternwall/internal/desk/query"
	"github.com/lanternwall/lanternwall/internal/desk/site"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestADeskThatReachesNoServerSaysSo(t *testing.T) {
	f := newFixture(t, "other")
	f.stop()
	must.Get(0, f.rounds.Append(f.log.Publish("the harbour tip")))
	down := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer down.Close()
	f.server = down.URL
	f.start(Options{})
	if !strings.Contains(f.get("/search?q=harbour").is(200).body, "card notice") {
		t.Error("the page has no notice")
	}
	for _, path := range []string{"/export.json", "/export.csv", "/feed.atom"} {
		if status := f.get(path + "?q=harbour").StatusCode; status != http.StatusServiceUnavailable {
			t.Errorf("%s lacks the tip, and has status %d", path, status)
		}
		f.get(path+"?q=other&partial").is(200, "other")
	}
}

func TestAWebhookGetsATextThatComesLate(t *testing.T) {
	defer func(real http.RoundTripper) { webhookClient.Transport = real }(webhookClient.Transport)
	synctest.Test(t, func(t *testing.T) {
		s := &site.Site{Index: must.Get(index.Open(t.TempDir())), Notebook: must.Get(notebook.Open(filepath.Join(t.TempDir(), "n"), func() error { return nil }))}
		defer s.Index.Close()
		must.Get(0, s.Notebook.Change(func(c *notebook.Contents) error {
			c.Searches = map[string]notebook.Search{"tip": {Webhook: "http://127.0.0.1/"}}
			return nil
		}))
		var got []string
		webhookClient.Transport = transport(func(r *http.Request) (*http.Response, error) {
			var c call
			must.Get(0, json.NewDecoder(r.Body).Decode(&c))
			for _, post := range c.Posts {
				got = append(got, post.Text)
			}
			return &http.Response{StatusCode: 204}, nil
		})
		must.Get(0, s.Index.Add(index.Round{Texts: []string{"", "tip two"}}))
		time.AfterFunc(time.Minute, func() {
			must.Get(0, s.Index.Add(index.Round{Texts: []string{"tip one", "tip two"}}, index.Round{Number: 1, Texts: []string{"tip three"}}))
		})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		callWebhooks(ctx, s, slog.New(slog.DiscardHandler))
		if !slices.Equal(got, []string{"tip two", "tip one", "tip three"}) {
			t.Errorf("the webhook had %q", got)
		}
	})
}

// A webhook's mark would otherwise pass late texts that did not fit in its call.
func TestLateTextsComeBeforeNewerOnes(t *testing.T) {
	f := newFixture(t, numbered("tip", 3)...)
	late := index.Places{{Post: 1}, {Post: 2}}
	posts := must.Get(f.desk.site.FindNew(t.Context(), "tip", index.Extent{Next: 1}, late[1], late, 1))
	if len(posts) != 1 || posts[0].Place() != late[0] {
		t.Errorf("got %+v", posts)
	}
}

// press sends "Mark as read" from a page.
func (f *fixture) press(page reply) reply {
	field := func(name string) string {
		return regexp.MustCompile(`name="` + name + `" value="(\w*)"`).FindStringSubmatch(page.body)[1]
	}
	return f.post(page.Request.URL.RequestURI(), "do", "read", "seen", field("seen"), "gaps", field("gaps"))
}

func TestATextThatComesLateIsNewUntilItHasBeenShown(t *testing.T) {
	f := newFixture(t, "tip one", "tip two")
	f.stop()
	f.desk = must.Get(f.open(Options{})) // with no indexer, which would fill the gap
	defer f.desk.Close()
	s := f.desk.site
	server := httptest.NewServer(s.Handler(http.NotFoundHandler(), slog.New(slog.DiscardHandler)))
	defer server.Close()
	s.URL = server.URL
	must.Get(0, s.Index.Remove(archive.Place{Post: 1}))
	f.post("/search?q=tip", "do", "save", "seen", "0")
	before := f.get("/search?q=tip").is(200, ">1 new<")
	f.press(before).is(200, "Nothing new")
	must.Get(0, s.Index.Add(index.Round{Texts: []string{"tip that is late", ""}}))
	f.press(before).is(http.StatusConflict)
	f.press(f.get("/search?q=tip").is(200, ">1 new<")).is(200, "Nothing new")
}

func TestALaterPageMarksNoNewerPostAsRead(t *testing.T) {
	f := newFixture(t, numbered("tip", 54)...)
	first := f.post("/search?q=tip", "do", "save", "seen", "0").is(200, ">54 new<")
	f.publish("tip that is on neither page")
	more := regexp.MustCompile(`rel="next" href="([^"]*)"`).FindStringSubmatch(first.body)[1]
	f.press(f.get(html.UnescapeString(more))).is(200, ">1 new<")
}

// searchAltered indexes one post, alters the index's file, and searches it.
func searchAltered(t *testing.T, text, typed string, alter func([]byte) []byte) ([]index.Hit, error) {
	dir := t.TempDir()
	x, path := must.Get(index.Open(dir)), filepath.Join(dir, "index.db")
	must.Get(0, x.Add(index.Round{Texts: []string{text}}))
	must.Get(0, x.Close())
	must.Get(0, os.WriteFile(path, alter(must.Get(os.ReadFile(path))), 0o600))
	x = must.Get(index.Open(dir))
	defer x.Close()
	return x.Search(t.Context(), index.Search{Query: must.Get(query.Parse(typed)), Limit: 1})
}

func TestASearchFindsAWordAsItIsWritten(t *testing.T) {
	for _, c := range [][2]string{{"والدي", "والد*"}, {"البالغين", "بالغ*"}, {"Acme™", "acme"}, {"5㎏", "5kg"}, {"ⓐⓑ", "ab"}, {"a bribe of $5", "bribe $"}} {
		if hits, err := searchAltered(t, c[0], c[1], bytes.Clone); len(hits) != 1 {
			t.Errorf("%q misses %q: %v", c[1], c[0], err)
		}
	}
}

// flipIn flips a bit of a word in the index. The text has it in capitals, and the terms do not.
func flipIn(t *testing.T, word string) {
	hits, err := searchAltered(t, "HARBOUR", "harbour", func(b []byte) []byte {
		if n := bytes.Count(b, []byte(word)); n != 1 {
			t.Fatalf("the file has %q %d times", word, n)
		}
		b[bytes.Index(b, []byte(word))+len(word)-1] ^= 1
		return b
	})
	if err == nil && (len(hits) != 1 || hits[0].Text != "HARBOUR") {
		t.Errorf("the search found %v, with no error", hits)
	}
}

func TestADamagedTextInTheIndexIsNoticed(t *testing.T) { flipIn(t, "HARBOUR") }

func TestADamagedTermInTheIndexIsNoticed(t *testing.T) {
	flipIn(t, "harbour")
}

// alter changes a file's bytes in place.
func alter(path, from, to string) {
	must.Get(0, os.WriteFile(path, bytes.ReplaceAll(must.Get(os.ReadFile(path)), []byte(from), []byte(to)), 0o600))
}

func TestADamagedTermInTheWriteAheadLogIsNoticed(t *testing.T) {
	dir := t.TempDir()
	x := must.Get(index.Open(dir))
	defer x.Close()
	must.Get(0, x.Add(index.Round{Texts: []string{"HARBOUR"}}))
	alter(filepath.Join(dir, "index.db-wal"), "harbour", "harbous")
	if hits, err := x.Search(t.Context(), index.Search{Query: must.Get(query.Parse("harbour")), Limit: 1}); len(hits) == 0 && err == nil {
		t.Error("the search found nothing, and gave no error")
	}
}

func TestErasingReplacesOnlyAStoppedDesksIndex(t *testing.T) {
	dir := t.TempDir()
	must.Get(0, must.Get(index.Open(filepath.Join(dir, indexDir))).Close())
	alter(filepath.Join(dir, indexDir, "index.db"), "SQLite", "SQLitf")
	running := must.Get(durable.Hold(dir))
	if err := Erase(dir, archive.Place{Post: 1}); err == nil || !strings.Contains(err.Error(), "stop the desk") {
		t.Errorf("beside a running desk: %v", err)
	}
	running.Release()
	if err := Erase(dir, archive.Place{Post: 1}); err != nil {
		t.Errorf("beside a stopped desk: %v", err)
	}
}

func TestADeskThatLacksATextSaysSo(t *testing.T) {
	f := newFixture(t, "other")
	f.get("/search?q=harbour").is(200, "!lacks the text")
	must.Get(0, f.rounds.Append(f.log.Without(f.log.Publish("the harbour tip"), "why", 1)))
	f.publish("later")
	lacks := func(want string) {
		t.Helper()
		for _, path := range []string{"/export.json", "/export.csv", "/feed.atom"} {
			if got := f.get(path + "?q=harbour&partial").is(200).Header.Get("Lanternwall-Missing"); got != want {
				t.Errorf("%s says that it lacks %q, want %q", path, got, want)
			}
		}
	}
	f.get("/search?q=harbour").is(200, "No post matches", "lacks the text of 1 post", `href="/round/1/post/1"`)
	lacks("1")

	must.Get(operator.Withhold(t.Context(), f.dir, archive.Place{Round: 1, Post: 1}, "no copy is left"))
	f.until("the notice to go", func() bool { return !strings.Contains(f.get("/search?q=harbour").is(200).body, "lacks the text") })
	lacks("")
}
