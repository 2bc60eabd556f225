package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
	"github.com/lanternwall/lanternwall/internal/wire/tunnel"
)

// The page is a newsroom's, with the default guards, and a round lasts a day. Real servers would
// abort a day that was skipped, so these are the scripted ones. The phone goes by their clocks.
func TestAPhoneWritesLeavesAndFindsItsPostPublished(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("it needs a browser in real time, and the short tests of this package get only idle cores")
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 9*time.Minute)
	defer cancel()
	window, stop, err := chromium.Start(ctx)
	if errors.Is(err, chromium.ErrMissing) {
		browsertest.Missing(t, "Chromium")
	}
	must.Get(0, err)
	defer stop()
	w := newWebFederation(t, ctx)
	w.growCrowdAt(2)
	site := httptest.NewServer(browser.NewSite(must.Get(browser.Build(ctx)), w.fed.Federation, w.fed.Newsrooms[0], browser.Options{}).Handler())
	defer site.Close()

	var tab context.Context
	sees := func(words string) {
		t.Helper()
		if err := chromium.Await(tab, "document.body.innerText.includes(`"+words+"`)"); err != nil {
			t.Fatal(err)
		}
	}
	visit := func(round uint64, url string, stay func()) {
		w.do(func() {
			w.ahead = time.Until(w.deadline(round - 1))
			for n := uint64(len(w.sources)); n < round; n++ {
				w.publishRound(n)
			}
		})
		var closeTab func()
		tab, closeTab = chromedp.NewContext(window, chromedp.WithNewWindow(false))
		defer closeTab()
		browsertest.Do(t, tab, chromedp.EmulateViewport(360, 740), chromedp.Navigate(url))
		// The page watches for this itself, because the words may come and go between two looks of ours.
		browsertest.Eval[bool](t, tab, `!new MutationObserver(() => {
			window.toldToStay ||= document.body.innerText.includes("Keep this open until it says that you may leave");
		}).observe(document, {subtree: true, childList: true, characterData: true, attributes: true})`)
		browsertest.Do(t, tab, chromium.Begin())
		sees("You are in this round, and Lanternwall has hung up. You may leave")
		if !browsertest.Eval[bool](t, tab, "window.toldToStay") {
			t.Errorf("in round %d the page never said to stay", round)
		}
		if ends := time.UnixMilli(browsertest.Eval[int64](t, tab, "state.deadline")); w.deadline(round).Sub(ends.Add(w.ahead)).Abs() > time.Minute {
			t.Errorf("the page has round %d end at %v", round, ends)
		}
		stay()
	}

	visit(2, w.fed.Invite(1).Link(site.URL+"/"), func() {
		browsertest.Do(t, tab, chromedp.SendKeys(chromedp.CSS("#text"), "from a phone"), chromium.Press("#send"), chromium.Press("#yes"))
		sees("and is published at about ${when(state.deadline + 864e5)}")
		browsertest.Screenshots(t, tab, "visit-waiting")
	})
	visit(3, site.URL, func() {
		sees("The servers have it, and will publish it at about ${when(state.deadline)}")
	})
	visit(4, site.URL, func() {
		sees("Published.")
		sees("from a phone")
	})
	w.wantPublished("from a phone", 3)
	w.wantMissed(4)
}

// newWebFederation returns a federation in real time, with rounds of a day, that browsers can reach. It publishes nothing by itself.
func newWebFederation(t *testing.T, ctx context.Context) (w *testFederation) {
	options := federationtest.Options{Period: day, Tables: federation.Factored}
	var ports [federation.Size]*httptest.Server
	for i := range ports {
		ports[i] = httptest.NewUnstartedServer(nil)
		options.Addresses[i].URL = "http://" + ports[i].Listener.Addr().String()
	}
	w = newTestFederation(t, ctx, federationtest.New(options))
	t.Cleanup(w.running.Wait)
	for i, port := range ports {
		mux, streams := http.NewServeMux(), new(tunnel.Streams)
		mux.HandleFunc("GET /federation.toml", func(out http.ResponseWriter, _ *http.Request) {
			out.Header().Set("Access-Control-Allow-Origin", "*")
			out.Write(w.fed.Marshal())
		})
		mux.HandleFunc("POST "+tunnel.Path, func(out http.ResponseWriter, r *http.Request) {
			if r.URL.RawQuery != "" {
				streams.Receive(out, r)
			} else if conn, err := streams.Accept(out); err == nil {
				w.running.Go((&fakeServer{testFederation: w, n: i + 1, Conn: conn}).run)
			}
		})
		port.Config.Handler = mux
		port.Start()
		t.Cleanup(port.Close)
	}
	return w
}
