package web

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
)

func TestAnOpenPageCallsNothingNewestWhileItsServerDoesNot(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	ctx, f := browsertest.Open(t), newFixture(t)
	f.publish("a post")
	var behind atomic.Bool
	site := f.handler
	f.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead {
			return // the long poll ends at once
		} else if behind.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		site.ServeHTTP(w, r)
	})
	browsertest.Do(t, ctx, chromedp.Navigate(f.serve()))
	for _, heading := range []string{"site.error.behind", "site.newest"} {
		behind.Store(heading != "site.newest")
		want := english.Say(heading)
		for browsertest.Eval[string](t, ctx, `document.querySelector("#live h1").textContent`) != want {
			time.Sleep(50 * time.Millisecond) // the browser's own time limit ends this
		}
	}
}

func TestAnOpenPageCallsNothingNewestWhileItsServerIsSilent(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	ctx, f := browsertest.Open(t), newFixture(t)
	f.publish("a post")
	site := f.handler
	f.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead {
			select {
			case <-r.Context().Done():
			case <-t.Context().Done():
			}
			return
		}
		site.ServeHTTP(w, r)
	})
	const hasten = `{ const real = setTimeout; setTimeout = (f, ms, ...rest) => real(f, ms / 40, ...rest); }`
	if _, err := chromedp.Call(ctx, cdppage.AddScriptToEvaluateOnNewDocument, cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: hasten}); err != nil {
		t.Fatal(err)
	}
	browsertest.Do(t, ctx, chromedp.Navigate(f.serve()))
	for browsertest.Eval[string](t, ctx, `document.querySelector("#live h1").textContent`) != english.Say("site.error.behind") {
		time.Sleep(50 * time.Millisecond) // the browser's own time limit ends this
	}
}

func TestAnOpenPageCallsNothingNewestOnAProxysWord(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	ctx, f := browsertest.Open(t), newFixture(t)
	f.publish("a post")
	var parked atomic.Bool
	site := f.handler
	f.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if parked.Load() {
			w.Write([]byte("<h1>Back soon</h1>"))
		} else if r.Method != http.MethodHead {
			site.ServeHTTP(w, r)
		}
	})
	browsertest.Do(t, ctx, chromedp.Navigate(f.serve()))
	parked.Store(true)
	for browsertest.Eval[string](t, ctx, `document.querySelector("#live h1").textContent`) != english.Say("site.error.behind") {
		time.Sleep(50 * time.Millisecond) // the browser's own time limit ends this
	}
}

func TestAnOpenPageCallsNothingNewestInAStall(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	ctx, f := browsertest.Open(t), newFixture(t)
	f.publish("a post")
	var stalled atomic.Bool
	site := Handler(f.archive.Federation, f.archive, Options{Confirm: func(context.Context) error {
		if stalled.Load() {
			return errors.New("cut off")
		}
		return nil
	}})
	f.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodHead { // the long poll ends at once
			site.ServeHTTP(w, r)
		}
	})
	browsertest.Do(t, ctx, chromedp.Navigate(f.serve()))
	await := func(stall bool, heading string, notice bool) {
		stalled.Store(stall)
		const shown = `document.querySelector("#live h1").textContent + (document.getElementById("doubt") !== null)`
		for browsertest.Eval[string](t, ctx, shown) != heading+strconv.FormatBool(notice) {
			time.Sleep(50 * time.Millisecond) // the browser's own time limit ends this
		}
	}
	await(true, "Rounds 0 to 0", true)
	browsertest.Screenshots(t, ctx, "stall")
	await(false, english.Say("site.newest"), false)
	// While the reader has selected something, only the heading changes.
	browsertest.Eval[bool](t, ctx, `getSelection().selectAllChildren(document.querySelector(".post")), true`)
	await(true, english.Say("site.error.behind"), false)
	await(false, english.Say("site.newest"), false)
}

func TestOpenPagesHoldOneConnectionBetweenThem(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	ctx, f := browsertest.Open(t), newFixture(t)
	f.publish("a post")
	var polls atomic.Int32
	site := f.handler
	f.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead {
			if polls.Add(1) > 1 {
				t.Error("two long polls at once")
			}
			defer polls.Add(-1)
		}
		// Frames stand for windows, since all of them are visible.
		if r.URL.Path == "/windows" {
			w.Header().Set("Content-Type", htmlType)
			io.WriteString(w, strings.Repeat(`<iframe src="/"></iframe>`, 6))
		} else {
			site.ServeHTTP(frameable{w}, r)
		}
	})
	browsertest.Do(t, ctx, chromedp.Navigate(f.serve()+"/windows"))
	for polls.Load() == 0 && ctx.Err() == nil {
		time.Sleep(50 * time.Millisecond)
	}
	f.publish("another post")
	for !browsertest.Eval[bool](t, ctx, `Array.from(window).every((w) => w.document.body.textContent.includes("another post"))`) {
		time.Sleep(50 * time.Millisecond) // the browser's own time limit ends this
	}
}

type frameable struct{ http.ResponseWriter }

func (w frameable) WriteHeader(status int) {
	w.Header().Del("Content-Security-Policy")
	w.ResponseWriter.WriteHeader(status)
}

func TestAPageOfAnotherOriginCanUseTheHeaders(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	ctx, f := browsertest.Open(t), newFixture(t)
	f.publish("a post")
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "<p>Another site") }))
	defer other.Close()
	browsertest.Do(t, ctx, chromedp.Navigate(other.URL))
	got := browsertest.Eval[string](t, ctx, `{
		const get = (path, tag) => {
			const request = new XMLHttpRequest();
			request.open("GET", "`+f.serve()+`" + path, false);
			if (tag) request.setRequestHeader("If-None-Match", tag);
			request.send();
			return request;
		};
		get("/api/v1/rounds/1").getResponseHeader("Lanternwall-Age") + " " + get("/checkpoint", get("/checkpoint").getResponseHeader("ETag")).status
	}`)
	if got != "0 304" {
		t.Errorf("the age, and the status of a request with the ETag, are %q", got)
	}
}
