package browser_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/storage"
	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
)

// A worker holds the lock for as long as it lives.
const noWorker = `navigator.locks.query().then(({ held, pending }) => held.length + pending.length === 0)`

// failOnce makes the page throw when it next draws its posts.
const failOnce = `((real) => (showPosts = () => { showPosts = real; throw new Error("broken"); }))(showPosts), !$("#look").click()`

// The period is so long that no post leaves. The cases take turns, to spare the machine.
func TestAClientRunsOnlyBehindItsPage(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	r := newTestFederation(t, time.Hour)
	for name, test := range map[string]func(*testing.T, *testFederation){
		"a file that does not come": aFileThatDoesNotCome,
		"a page that fails":         aPageThatFails,
		"a lock":                    aLockBesideAPost,
		"a tab with no key":         aTabWithNoKey,
	} {
		t.Run(name, func(t *testing.T) { test(t, r) })
	}
}

func aFileThatDoesNotCome(t *testing.T, r *testFederation) {
	var failing atomic.Value
	files := browser.NewSite(program(), r.Federation, r.Federation.Newsrooms[0], browser.Options{}).Handler()
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if failing.Load() == r.URL.Path {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			files.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(site.Close)
	p := newPhone(t)
	p.open(r.Invite(r.serials.Add(1)).Link(site.URL + "/"))
	p.await(chromium.Connected)
	for _, path := range []string{"/words.js", "/page.js", "/page.html"} {
		failing.Store(path)
		p.open(site.URL)
		p.sees("could not go on")
		p.await(noWorker)
	}
	failing.Store("")
	p.press("#again")
	p.await(chromium.Connected)
}

// withAPostAndAChoice returns a phone on which one post waits, and a crowd of 1,000 is chosen for the next.
func withAPostAndAChoice(t *testing.T, r *testFederation) phone {
	p := newPhone(t)
	p.open(r.link())
	p.await(chromium.Connected)
	p.postFor("never mind", "100")
	p.sees("Waiting for a crowd")
	p.write("#text", "the next one")
	p.await(`Object.assign($("#least"), { value: 1000 }).dispatchEvent(new Event("change"))`)
	return p
}

func (p phone) hasThePostAndTheChoice() {
	p.t.Helper()
	p.sees("You have time to cancel it")
	p.press("#mine .cancel")
	p.sees("Cancelled.")
	if least := eval[string](p, `$("#least").value`); least != "1000" {
		p.t.Errorf("the chosen crowd is %s", least)
	}
}

func aPageThatFails(t *testing.T, r *testFederation) {
	p := withAPostAndAChoice(t, r)
	p.await(failOnce)
	p.sees("could not go on")
	p.await(noWorker)
	p.press("#again")
	p.hasThePostAndTheChoice()
}

func aLockBesideAPost(t *testing.T, r *testFederation) {
	p := withAPostAndAChoice(t, r)
	p.prompts.stay.Store(true)
	const passphrase = "open, open sesame"
	p.press("#keeping summary")
	p.write("#new-passphrase", passphrase)
	p.write("#same-passphrase", passphrase)
	// A page asks like this while a Cancel is on its way.
	p.await(`addEventListener("beforeunload", (event) => event.preventDefault()), true`)
	p.press("#lock button")
	p.sees("Lanternwall is locked")
	if left := eval[string](p, `$("#mine").textContent + $("#text").value`); strings.Contains(left, "never mind") || strings.Contains(left, "the next one") {
		t.Errorf("a locked page holds %q", left)
	}
	p.write("#passphrase", passphrase+"\r")
	p.hasThePostAndTheChoice()
}

func aTabWithNoKey(t *testing.T, r *testFederation) {
	window, link := newPhone(t), r.link()
	for address, sentence := range map[string]string{r.page: "has no Lanternwall key", link[:len(link)-5]: "cut short"} {
		p, closeTab := window.newTab()
		defer closeTab()
		p.open(address)
		p.sees(sentence)
	}
	p, closeTab := window.newTab()
	defer closeTab()
	p.open(link)
	p.await(chromium.Connected)

	must.Get(chromedp.Call(p.tab, storage.ClearDataForOrigin, storage.ClearDataForOriginParams{Origin: r.page, StorageTypes: "all"}))
	p.sees("data has been cleared")
	p.await(noWorker)
}
