package web

import (
	"net/http"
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
