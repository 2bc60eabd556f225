package page

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
	"github.com/lanternwall/lanternwall/internal/ui/page/view"
	"github.com/lanternwall/lanternwall/record"
)

// keeping runs a client without a network, whose folder keeps those texts from voided rounds.
func keeping(t *testing.T, texts ...string) (dir, address string) {
	dir, _, stop := offline(t, client.Config{})
	stop()
	id := must.Get(folder.OpenIdentity(must.Get(os.ReadFile(filepath.Join(dir, folder.IdentityFile))), ""))
	var state folder.State
	for i, text := range texts {
		round := uint64(i + 2)
		check(t, state.Outbox.Add(round, text, client.Unguarded, time.Unix(1, 0)))
		state.Outbox.Take(outbox.NextRound{Round: round, CutOff: time.Now(), Now: time.Now()})
		state.Outbox.Settle(&record.Record{Number: round, Verdict: record.Verdict{Outcome: record.Voided}}, outbox.Evidence{})
	}
	check(t, os.WriteFile(filepath.Join(dir, folder.OutboxFile), id.SealState(&state), 0o600))
	address, _ = resume(t, dir, client.Config{
		Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed },
	})
	return dir, address
}

func TestTheTerminalAsksAboutEachKeptPost(t *testing.T) {
	dir, _ := keeping(t, "keep", "send", "erase")
	soon, giveUp := context.WithTimeout(t.Context(), 20*time.Second)
	defer giveUp()
	c := must.Get(connect(soon, dir))
	defer c.transport.CloseIdleConnections()
	var first view.State
	check(t, c.call("GET", "state", "", &first))
	var said []string
	_, err := c.watch(0, first.Posts[0].ID, func(s string) { said = append(said, s) }, c.describe)
	if err != ErrKept || !slices.Contains(said, holdTexts[view.Voided]) {
		t.Errorf("a command that waits for a kept post says %q, and ends with %v", said, err)
	}

	asked := 0
	err = Review(soon, dir, func(_, _ string) (Decision, error) {
		if asked++; asked == 3 {
			return Keep, io.ErrClosedPipe
		}
		return []Decision{SendAgain, Erase}[asked-1], nil
	}, func(string) {})
	var untouched view.State
	check(t, c.call("GET", "state", "", &untouched))
	if err != io.ErrClosedPipe || len(untouched.Posts) != 3 || slices.ContainsFunc(untouched.Posts, func(p view.Post) bool { return !p.Hold.Kept() }) {
		t.Fatalf("an owner who breaks off gets %v, and the posts are %+v", err, untouched.Posts)
	}

	// Without a network no post ends, so each command is stopped once it has said enough.
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	Review(ctx, dir, func(text, why string) (Decision, error) {
		if !strings.Contains(why, "servers may have read it") {
			t.Errorf("the owner is told %q", why)
		}
		return map[string]Decision{"send": SendAgain, "erase": Erase}[text], nil
	}, func(string) { stop() })
	var s view.State
	check(t, c.call("GET", "state", "", &s))
	if len(s.Posts) != 3 || s.Posts[0].Hold != view.Voided || s.Posts[1].Hold != "" || s.Posts[2].Hold.Kept() ||
		slices.Contains(s.Posts[2].Steps, client.Released) {
		t.Errorf("the posts are %+v", s.Posts)
	}

	ctx, stop = context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	said = nil
	post(ctx, dir, "a new one", func(s string) { said = append(said, s); stop() })
	if len(said) == 0 || !strings.Contains(said[0], "an earlier post is kept") {
		t.Errorf("posting says %q", said)
	}
}

func TestReviewSaysWhatWentWrong(t *testing.T) {
	dir, script := t.TempDir(), make(chan string, 3)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/proof" {
			io.WriteString(w, proof("SECRET", r.Host, r.URL.RawQuery))
		} else if len(script) > 0 {
			io.WriteString(w, <-script)
		} else {
			http.Error(w, `{"error":"refused"}`, http.StatusConflict)
		}
	}))
	defer server.Close()
	review := func(answer error) string {
		ask := func(_, _ string) (Decision, error) { return SendAgain, answer }
		return fmt.Sprint(Review(t.Context(), dir, ask, func(string) {}))
	}
	if got := review(nil); !strings.Contains(got, "no client is running") {
		t.Errorf("without a client: %s", got)
	}
	check(t, os.WriteFile(filepath.Join(dir, addressFile), []byte(server.URL+"/SECRET/"), 0o600))
	replies := []string{`{"posts":[{"id":"a","hold":"voided"}]}`, `{}`, `{"posts":[{"id":"a","steps":["published"]}]}`}
	for answered, want := range []string{"refused", "refused", "lost sight", "<nil>"} {
		for _, reply := range replies[:answered] {
			script <- reply
		}
		if got := review(nil); !strings.Contains(got, want) {
			t.Errorf("after %d replies: %s", answered, got)
		}
	}
	script <- replies[0]
	if got := review(io.ErrClosedPipe); got != io.ErrClosedPipe.Error() {
		t.Errorf("without an answer: %s", got)
	}
}

func TestThePageAsksAboutEachKeptPost(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("skipped: starts a browser")
	}
	tab := browsertest.Open(t)
	_, address := keeping(t, "The inspection report was ready in March.", "Ask who signed for the lease.")
	until := func(expression string) {
		t.Helper()
		for !browsertest.Eval[bool](t, tab, "!!("+expression+")") { // the tab has a time limit
			time.Sleep(50 * time.Millisecond)
		}
	}
	click := func(selector string) { browsertest.Do(t, tab, chromedp.Click(chromedp.CSS(selector))) }
	for _, code := range []string{"ar", "en"} {
		browsertest.Do(t, tab, chromedp.Navigate(address+"?lang="+code))
		until(`document.querySelectorAll(".kept").length == 2`)
		browsertest.Screenshots(t, tab, "client-kept-"+code)
	}
	until(`$(".kept .step").textContent.includes("servers may have read it")`)

	// The first press is thought better of, and that post is then cancelled.
	until(`globalThis.confirm = () => false`)
	click(`#mine li:last-child .again`)
	until(`globalThis.confirm = () => true`)
	click(`#mine li:first-child .again`)
	until(`$('#mine li:first-child[data-step=released] .again')?.hidden && $('#mine li:last-child.kept')`)
	click(`#mine li:last-child .cancel`)
	until(`$('#mine li:last-child[data-step=erasing], #mine li:last-child[data-step=cancelled]')`)
}
