package desk

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/desk/index"
	"github.com/lanternwall/lanternwall/internal/desk/notebook"
	"github.com/lanternwall/lanternwall/internal/desk/site"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

type call struct {
	Text, Search string
	Posts        []site.Post
}

func TestAWebhookGetsWhatIsNewEvenAfterARestart(t *testing.T) {
	slowtest.Mark(t)
	f, calls := newFixture(t, "old tip"), make(chan call, 10)
	hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var c call
		if json.NewDecoder(r.Body).Decode(&c); r.URL.Path != "/right" {
			http.Redirect(w, r, "/right", http.StatusFound)
		} else {
			calls <- c
		}
	}))
	defer hook.Close()
	expect := func(text string) {
		t.Helper()
		f.until("a call", func() bool { return len(calls) > 0 })
		c := <-calls
		if len(c.Posts) != 1 || c.Posts[0].Text != text || c.Search != "tip" || strings.Contains(c.Text, "channel") {
			t.Fatalf("got %+v, want %q", c, text)
		}
		f.until("its record", func() bool { return f.desk.site.Notebook.Read().Searches["tip"].Sent == c.Posts[0].Place() })
	}
	f.post("/search?q=tip", "do", "webhook", "webhook", "https"+hook.URL[4:]).is(200, "It is on")
	f.post("/search?q=tip", "do", "webhook", "webhook", hook.URL+"/wrong").is(200, "It is on")
	f.publish(`<!channel> "tip"`, "other")
	f.until("the failure to be shown", func() bool { return strings.Contains(f.get("/search?q=tip").body, "status 302") })
	f.post("/search?q=tip", "do", "webhook", "webhook", hook.URL+"/right")
	expect(`<!channel> "tip"`)
	f.stop()
	must.Get(0, f.rounds.Append(f.log.Publish("a tip meanwhile")))
	f.start(Options{})
	expect("a tip meanwhile")
}

type transport func(*http.Request) (*http.Response, error)

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) { return t(r) }

func TestAWebhookIsPatientAndMissesNothing(t *testing.T) {
	defer func(real http.RoundTripper) { webhookClient.Transport = real }(webhookClient.Transport)
	synctest.Test(t, func(t *testing.T) {
		s := &site.Site{Index: must.Get(index.Open(t.TempDir())), Notebook: must.Get(notebook.Open(filepath.Join(t.TempDir(), "n"), func() error { return nil }))}
		defer s.Index.Close()
		save := func(searches map[string]notebook.Search) {
			must.Get(0, s.Notebook.Change(func(c *notebook.Contents) error { c.Searches = searches; return nil }))
		}
		save(map[string]notebook.Search{"tip": {Webhook: "http://127.0.0.1/secret"}, "0000": {}})
		must.Get(0, s.Index.Add(index.Round{Texts: numbered("tip", 150)}))
		var got []string
		start := time.Now()
		webhookClient.Transport = transport(func(r *http.Request) (*http.Response, error) {
			var c call
			json.NewDecoder(r.Body).Decode(&c)
			got = append(got, fmt.Sprintf("%v: %d from %s", time.Since(start).Truncate(time.Second), len(c.Posts), c.Posts[0].Text))
			switch len(got) {
			case 1:
				return nil, errors.New("no route")
			case 2:
				return &http.Response{StatusCode: 500}, nil
			case 3:
				return &http.Response{StatusCode: 429, Header: http.Header{"Retry-After": {"30"}}}, nil
			case 6:
				save(nil) // while the call is under way
			}
			return &http.Response{StatusCode: 204}, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		go func() {
			for n := range uint64(2) {
				time.Sleep(50 * time.Second)
				must.Get(0, s.Index.Add(index.Round{Number: n + 1, Texts: []string{fmt.Sprint("late tip ", n)}}))
			}
		}()
		var log bytes.Buffer
		callWebhooks(ctx, s, slog.New(slog.NewTextHandler(&log, nil)))
		want := []string{"0s: 100 from tip 0000", "2s: 100 from tip 0000", "6s: 100 from tip 0000", "36s: 100 from tip 0000", "37s: 50 from tip 0100", "50s: 1 from late tip 0"}
		if !slices.Equal(got, want) || len(s.Notebook.Read().Searches) > 0 {
			t.Errorf("the calls were %q, and the notebook has %v", got, s.Notebook.Read())
		}
		if strings.Count(log.String(), "\n") != 3 || !strings.Contains(log.String(), "no route") || strings.Contains(log.String(), "secret") {
			t.Errorf("the log has:\n%s", &log)
		}
	})
}

func TestSavingAFailingWebhookAgainStillShowsItsProblem(t *testing.T) {
	const address = "http://127.0.0.1/never-called" // no post matches
	f := newFixture(t, "other")
	must.Get(0, f.desk.site.Notebook.Change(func(c *notebook.Contents) error {
		c.Searches = map[string]notebook.Search{"tip": {Webhook: address, Problem: "status 500"}}
		return nil
	}))
	f.post("/search?q=tip", "do", "webhook", "webhook", address).is(200, "status 500")
	f.post("/search?q=tip", "do", "webhook", "webhook", address+"2").is(200, "It is on")
}
