package browser_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/internal/ops/door"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
	"github.com/lanternwall/lanternwall/internal/ui/words"
)

// A testDoor is a real door, behind a handler that counts requests and can answer in its place.
type testDoor struct {
	url     string
	refusal atomic.Int32  // a status, or 0
	serial  atomic.Uint32 // of the invitation to give, or 0 for one from the stock
	given   atomic.Int32
	asked   atomic.Int32 // counts every request
}

func newTestDoor(t *testing.T, r *testFederation) *testDoor {
	d := new(testDoor)
	site := browser.NewSite(program(), r.Federation, r.Federation.Newsrooms[0], browser.Options{Unguarded: true}).Handler()
	const stock = 10
	dir := t.TempDir()
	must.Get(0, door.Prepare(dir, r.Federation, r.Federation.Newsrooms[0]))
	must.Get(door.WriteStock(dir, r.Federation, r.Secrets.NewsroomKey, int(r.serials.Add(stock))-stock+1, stock))
	opened := must.Get(door.Open(dir, door.DefaultDailyLimit, slog.New(slog.DiscardHandler)))
	t.Cleanup(opened.Close)
	site = opened.Handler(site)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		d.asked.Add(1)
		switch {
		case req.URL.Path != "/invitation":
			site.ServeHTTP(w, req)
		case d.refusal.Load() != 0:
			w.WriteHeader(int(d.refusal.Load()))
		case d.serial.Load() != 0:
			fmt.Fprintln(w, r.Invite(d.serial.Load()))
		default:
			d.given.Add(1)
			site.ServeHTTP(w, req)
		}
	}))
	t.Cleanup(server.Close)
	d.url = server.URL + "/"
	return d
}

func atADoor(t *testing.T, r *testFederation) {
	door, p := newTestDoor(t, r), newPhone(t)
	for _, l := range words.Languages {
		p.visit(door.url + "?lang=" + l.Code)
		p.await(`document.querySelector("#open-door").checkVisibility()`)
		if !eval[bool](p, `document.querySelector("#begin").getBoundingClientRect().bottom < 640`) {
			t.Errorf("%s: the button is not on a small phone's first screen", l.Code)
		}
	}
	browsertest.Screenshots(t, p.tab, "door-ar")
	p.visit(door.url)
	p.sees("up to 1,000 a day")
	browsertest.Screenshots(t, p.tab, "door")
	if faults := must.Get(chromedp.Call(p.tab, page.GetInstallabilityErrors, cdp.Empty{})).InstallabilityErrors; len(faults) > 0 {
		t.Errorf("it cannot be put on a home screen: %+v", *faults[0])
	}
	if door.given.Load() != 0 {
		t.Error("an invitation was taken before the press")
	}

	door.refusal.Store(http.StatusTooManyRequests)
	p.do(chromium.Begin())
	p.sees("come back tomorrow")
	browsertest.Screenshots(t, p.tab, "door-limit")
	for status, sentence := range map[int32]string{503: "run out of invitations", 403: "No working invitation"} {
		door.refusal.Store(status)
		p.press("#again")
		p.sees(sentence)
	}

	// One invitation does for a join that fails, the next try, and a later visit.
	door.refusal.Store(0)
	p.with(func() { p.only = door.url })
	p.press("#again")
	p.sees("cannot be reached")
	p.with(func() { p.only = "" })
	p.press("#again")
	p.await(chromium.Connected)
	if state := eval[string](p, "JSON.stringify(history.state)"); strings.Contains(state, "lanternwall") {
		t.Errorf("the tab's history keeps %s", state)
	}
	p.open(door.url)
	p.await(chromium.Connected)
	if given := door.given.Load(); given != 1 {
		t.Errorf("one browser took %d invitations", given)
	}
}

// A door whose disk was restored gives a spent invitation. That must not shut a browser out for good.
func aSpentInvitationFromADoor(t *testing.T, r *testFederation) {
	door, p := newTestDoor(t, r), newPhone(t)
	door.serial.Store(1)
	p.open(door.url)
	p.sees("No working invitation")
	door.serial.Store(0)
	p.open(door.url)
	p.sees("Erase and join again")
	p.press("#renew")
	p.await(chromium.Connected)
}
