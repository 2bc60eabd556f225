package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/desk/desktest"
	"github.com/lanternwall/lanternwall/internal/desk/index"
	"github.com/lanternwall/lanternwall/internal/desk/site"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
	"github.com/lanternwall/lanternwall/internal/ui/web"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// relay passes on a server's site, and lets alter see and change each round that has a post.
func relay(t *testing.T, server string, alter func(*record.Round)) string {
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(server)))
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	proxy.ModifyResponse = func(r *http.Response) error {
		defer r.Body.Close()
		b, err := io.ReadAll(r.Body)
		if round, err := record.ParseRound(b); err == nil && len(round.Posts) > 0 {
			alter(round)
			b = round.Bytes()
			r.Header.Set("Content-Length", strconv.Itoa(len(b)))
		}
		r.Body = io.NopCloser(bytes.NewReader(b))
		return err
	}
	s := httptest.NewServer(proxy)
	t.Cleanup(s.Close)
	return s.URL
}

func TestDeskFromPostingToFindingWhileAServerLies(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("it runs real processes")
	}
	const tip, forged = "The minister took <b>€5m</b> for the harbour’s concesión", "The minister took nothing"
	tab, term := browsertest.Open(t), terminal{t, t.TempDir()}
	_, urls := term.demo("lanternwall")
	lied, lie := context.WithCancel(t.Context())
	defer lie()
	liar := relay(t, urls.Bulletin, func(r *record.Round) { r.Posts[0].Text = forged })
	honest := relay(t, urls.Bulletin, func(*record.Round) { <-lied.Done() })
	desk := term.start("lanternwall", "desk", "--federation=d/federation.toml", "--listen=127.0.0.1:0", "--server", liar, "--server", honest)
	signIn := term.await(desk, `http://\S+token=\w+`)[0]

	do := func(steps ...chromedp.Action[chromedp.Void]) { t.Helper(); browsertest.Do(t, tab, steps...) }
	click := func(what, then string) {
		t.Helper()
		do(chromedp.Click(chromedp.CSS(what)), chromedp.WaitVisible(chromedp.CSS(then)))
	}
	write := func(where, text string) { t.Helper(); do(chromedp.SendKeys(chromedp.CSS(where), text)) }
	shows := func(selector string, want ...string) {
		t.Helper()
		do(chromedp.WaitVisible(chromedp.CSS("footer")))
		if got := browsertest.Eval[[]string](t, tab, fmt.Sprintf(`[...document.querySelectorAll(%q)].map((e) => e.innerText)`, selector)); !slices.Equal(got, want) {
			t.Fatalf("%s shows %q, want %q", selector, got, want)
		}
	}
	do(chromedp.Navigate(signIn))
	write("[name=q]", `"minister took`)
	click(".find button", ".problem")
	write("[name=q]", kb.End+`" concesion OR nothing -casino`)
	click(".find button", "[value=save]")
	click("[value=save]", "#webhook")

	do(chromedp.Navigate(urls.Client))
	write("textarea", tip)
	click("#send", "#yes")
	click("#yes", "#rounds .post")
	term.await(desk, `a server failed.*`+liar+`.*not the one that its checkpoint covers`) // only then does the true round arrive
	lie()

	for _, address := range []string{urls.Desk, signIn} {
		term.until("the tip", func() bool {
			do(chromedp.Navigate(address))
			return browsertest.Eval[bool](t, tab, `!!document.querySelector(".post")`)
		})
		shows(".post", tip)
	}
	click(".saved a", "[value=read]")
	shows(".post, .badge", "1 new", tip, "New")
	click("[value=star]", "[value=unstar]")
	click("summary", "textarea")
	write("textarea", "Ask the port")
	click("[value=note]", ".jotted")
	click("[value=read]", ".saving span")
	click(`[href="/starred"]`, `[href="/starred"][aria-current]`)
	shows(".post, .jotted", tip, "Ask the port")
	click(".proof", ".signers")
	shows(".post", tip)
	saved := signedIn(signIn).get(browsertest.Eval[string](t, tab, `document.querySelector("[download]").pathname`))
	must.Get(0, os.WriteFile(term.path("round.json"), []byte(saved), 0o600))
	term.run(true, "Verified", "verify", "--federation=d/federation.toml", "round.json")
}

// A deskUser is a program that has followed a desk's sign-in address.
type deskUser struct {
	*http.Client
	url string
}

func signedIn(address string) deskUser {
	base, rest, _ := strings.Cut(address, "/?")
	u := deskUser{&http.Client{Jar: must.Get(cookiejar.New(nil))}, base}
	u.get("/?" + rest)
	return u
}

func (u deskUser) get(path string) string {
	r := must.Get(u.Get(u.url + path))
	defer r.Body.Close()
	return string(must.Get(io.ReadAll(r.Body)))
}

func (u deskUser) export(query string) []site.Post {
	var export struct{ Posts []site.Post }
	must.Get(0, json.Unmarshal([]byte(u.get("/export.json?partial&"+query)), &export))
	return export.Posts
}

// It is killed while it copies, indexes and takes notes from four journalists.
func TestAKilledDeskLosesNothing(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("it runs real processes")
	}
	term, fed := terminal{t, t.TempDir()}, federationtest.New(federationtest.Options{})
	log, rounds := recordtest.New(fed), must.Get(archive.Open(t.TempDir(), fed.Federation))
	server := httptest.NewServer(web.Handler(rounds.Federation, rounds, web.Options{}))
	t.Cleanup(func() { server.Close(); rounds.Close() })
	must.Get(0, os.WriteFile(term.path("federation.toml"), fed.Marshal(), 0o600))
	copies := map[string]int{}
	publish := func(texts ...string) {
		must.Get(0, rounds.Append(log.Publish(texts...)))
		for _, text := range texts {
			copies[text]++
		}
	}
	tips := make([]string, 500)
	for i := range tips {
		tips[i] = fmt.Sprintf("Qxzebediah%03d", i)
	}
	publish(tips...)
	start := func(awaited string) (job, deskUser) {
		desk := term.start("lanternwall", "desk", "--listen=127.0.0.1:0", "--server", server.URL)
		user := signedIn(term.await(desk, `http://\S+token=\w+`)[0])
		term.until(awaited, func() bool { return len(user.export("q="+awaited)) == 1 })
		return desk, user
	}

	var tried atomic.Int64
	confirmed := make([]bool, len(tips))
	for life := range int64(5) {
		for range 8 {
			publish(desktest.Round(0, rounds.NextRound(), 300)...)
		}
		desk, user := start(tips[0])
		last := tried.Load() + 10*(life+1)
		var journalists sync.WaitGroup
		for range 4 {
			journalists.Go(func() {
				for {
					i := tried.Add(1)
					if i == last {
						desk.Process.Kill()
					}
					r, err := user.PostForm(user.url+"/hidden", url.Values{
						"do": {"note"}, "key": {index.KeyOf(tips[i]).String()}, "was": {index.KeyOf("").String()}, "note": {fmt.Sprint(i)},
					})
					if err != nil {
						return
					}
					r.Body.Close()
					confirmed[i] = true
				}
			})
		}
		journalists.Wait()
		desk.Wait()
	}

	publish("finale")
	desk, user := start("finale")
	notes, found := map[string]string{}, map[string]int{}
	for _, post := range user.export("") {
		notes[post.Text], found[post.Text] = post.Note, found[post.Text]+post.Copies
	}
	if !maps.Equal(found, copies) {
		t.Errorf("the index has %d texts of %d, or the wrong counts", len(found), len(copies))
	}
	for i, tip := range tips {
		if confirmed[i] && notes[tip] != fmt.Sprint(i) {
			t.Errorf("note %d is lost", i)
		}
	}

	term.run(false, "in use", "desk", "--listen=127.0.0.1:0")
	term.run(false, "with no path", "desk", "--url=desk.example.org")
	for i, state := range []string{"running", "stopped"} {
		if state == "stopped" {
			term.stop(desk, syscall.SIGTERM)
		}
		term.run(true, "is erased", "withhold", "--home=desk", "--reason=why", "0", fmt.Sprint(i+1))
		if bytes.Contains(must.Get(os.ReadFile(term.path("desk/index/index.db"))), []byte(tips[i])) {
			t.Errorf("the index of a %s desk keeps a withheld text", state)
		}
	}
}
