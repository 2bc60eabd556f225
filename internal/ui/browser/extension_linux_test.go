package browser_test

import (
	"context"
	"flag"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
	"github.com/lanternwall/lanternwall/internal/ui/browser/extension"
)

var stay = flag.Duration("stay", 0, "leave each extension alone for this `long`, and demand 99% of the rounds")

const (
	toolbar = `(chrome.action ?? chrome.browserAction)`
	tabs    = `chrome.extension.getViews({ type: "tab" })`
)

// withEachExtension gives each browser a federation of its own, so that a crowd of three has that browser in it.
func withEachExtension(t *testing.T, period time.Duration, test func(*desktop, *testFederation, *testDoor)) {
	t.Parallel()
	for name, pack := range map[string]string{"chromium": extension.Chromium, "firefox": extension.Firefox} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, dir := newTestFederation(t, period), t.TempDir()
			door := newTestDoor(t, r)
			must.Get(0, extension.Write(dir, program(), r.Federation, extension.Options{Options: browser.Options{Unguarded: true, Door: door.url}}))
			d := newDesktop(t, r.Federation, filepath.Join(dir, pack))
			d.start()
			d.until("the page that opens after installing", func() bool { return door.asked.Load() > 0 })
			d.visit(d.page)
			d.eval(tabs + `.forEach((tab) => tab !== window && tab.chrome.tabs.getCurrent(({ id }) => chrome.tabs.remove(id)))`)
			d.await(tabs + `.length === 1`)
			test(d, r, door)
		})
	}
}

func (d *desktop) post(text string) {
	d.t.Helper()
	d.write("#text", text)
	d.press("#send")
	d.press("#yes")
	d.await(`$("#ask").hidden`)
}

func (d *desktop) awaitMark(mark string) {
	d.t.Helper()
	d.await(`new Promise((got) => ` + toolbar + `.getBadgeText({}, got)).then((mark) => mark === "` + mark + `")`)
}

// awaitCrowd returns the first round with a crowd of that size that is not out yet.
func (r *testFederation) awaitCrowd(t *testing.T, size int) uint64 {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	reader := bulletin.NewReader(r.Federation)
	for next := must.Get(reader.Latest(ctx)).Number + 1; ; next++ {
		if round, err := reader.Wait(ctx, next); err != nil {
			t.Fatalf("the crowd never came to %d: %v", size, err)
		} else if round.Participants == size {
			return next
		}
	}
}

// Both browsers suspend an ordinary extension after 30 idle seconds.
func TestTrapAnExtensionStaysWithNoTab(t *testing.T) {
	slowtest.Mark(t)
	withEachExtension(t, *wirePeriod, func(d *desktop, r *testFederation, door *testDoor) {
		t, reader := d.t, bulletin.NewReader(r.Federation)
		d.press("#begin")
		d.await(chromium.Connected)
		d.visit("about:blank")
		asked, first := door.asked.Load(), r.awaitCrowd(t, 3)
		rounds := uint64(max(*stay, 40*time.Second) / *wirePeriod)
		var missed []uint64
		for n := first + 1; n <= first+rounds; n++ {
			if must.Get(reader.Wait(t.Context(), n)).Participants != 3 {
				missed = append(missed, n)
			}
		}
		t.Logf("of %d rounds of %v, it missed %v", rounds, *wirePeriod, missed)
		if *stay > 0 && 100*len(missed) > int(rounds) || *stay == 0 && len(missed) > 1 { // a busy machine can cost a short round
			t.Error("that is too many")
		}
		if d.tab != nil {
			d.until("stopping the service worker", func() bool { return len(d.targets("service_worker")) == 0 })
		}

		// The page is closed before the post is even saved. Only a message can reach the toolbar in Chromium, and it would wake the service worker.
		d.visit(d.page)
		d.await(chromium.Connected)
		if d.eval(`lanternwall.fetch("state").then((r) => r.json()).then((s) => s.grace === 0 && s.crowd === 3 && s.used > 10000)`) != true {
			t.Errorf("the client has been restarted, or its figures are wrong:\n%s", d.eval("JSON.stringify(state)"))
		}
		d.post("with no tab")
		if d.eval(`dispatchEvent(new Event("beforeunload", { cancelable: true }))`) != true {
			t.Error("the page asks before it closes")
		}
		d.awaitMark("")
		d.visit("about:blank")
		if count := r.published(t, "with no tab", 0)["with no tab"]; count != 1 {
			t.Errorf("the post was published %d times", count)
		}
		if d.tab != nil && len(d.targets("service_worker")) > 0 {
			t.Error("the post has woken the service worker")
		}
		if door.asked.Load() != asked || door.given.Load() != 1 {
			t.Error("the door has heard from a member")
		}
	})
}

func TestAnExtensionComesBackByItself(t *testing.T) {
	slowtest.Mark(t)
	const period = 3 * time.Second
	withEachExtension(t, period, func(d *desktop, r *testFederation, _ *testDoor) {
		d.press("#begin")
		d.await(chromium.Connected)
		d.visit("about:blank")
		r.awaitCrowd(d.t, 3)
		for name, away := range map[string]func(){
			"a lost network": func() { d.lose(true); r.awaitCrowd(d.t, 2); d.lose(false) },
			"a sleep":        func() { d.sleep(3 * period) },
			"a restart":      func() { d.quit(); r.awaitCrowd(d.t, 2); d.start() },
		} {
			away()
			began := time.Now()
			r.awaitCrowd(d.t, 3)
			d.t.Logf("%v after %s, it was in a published round", time.Since(began).Round(time.Second), name)
		}
		d.t.Run("a crash", func(t *testing.T) {
			d.crash()
			reader := bulletin.NewReader(r.Federation)
			// It may be back without missing a round. No upload from before the crash is in a round after this one.
			gone := must.Get(reader.Latest(t.Context())).Number + 2
			for n := gone + 1; n <= gone+20; n++ {
				if must.Get(reader.Wait(t.Context(), n)).Participants == 3 {
					return
				}
			}
			if d.tab != nil {
				knownbug.MarkShown(t, "crashed-extension")
			}
			t.Error("it has not come back in 20 rounds")
		})
	})
}

func TestAnExtensionPausesAndLocks(t *testing.T) {
	slowtest.Mark(t)
	withEachExtension(t, 3*time.Second, func(d *desktop, r *testFederation, door *testDoor) {
		t, link := d.t, r.link()
		d.awaitMark("!")
		d.write("#link", link[:len(link)-5])
		d.screenshots("extension-join")
		d.press("#paste button")
		d.sees("cut short")
		d.write("#link", link)
		d.press("#paste button")
		d.await(chromium.Connected)
		d.awaitMark("")
		d.await(`$("#crowd").textContent === "3"`)
		d.screenshots("extension-page")

		// A second page shares the client, and does not disturb the first.
		d.eval(`globalThis.first = true, chrome.tabs.create({ url: "index.html", active: false }), 0`)
		d.await(`first && ` + tabs + `.filter((tab) => tab.document.querySelector("#crowd").textContent === "3").length === 2`)

		if d.tab != nil {
			d.eval(`chrome.action.openPopup()`)
			d.await(`chrome.extension.getViews({ type: "popup" }).some((popup) =>
				popup.document.querySelector("#pause").checkVisibility() && popup.innerWidth > 400 && popup.innerWidth < 450 && !popup.close())`)
		}

		// The pause comes before the post's own save.
		d.await(`order("posts?crowd=100", "over a pause").then(() => !$("#pause").click())`)
		d.sees("is paused")
		d.screenshots("extension-paused")
		r.awaitCrowd(t, 2)
		d.with(func() { d.requests = nil })
		d.quit()
		d.start()
		r.awaitCrowd(t, 2)
		d.visit(d.page)
		d.awaitMark("II")
		d.with(func() {
			if all := strings.Join(d.requests, "\n"); strings.Contains(all, "127.0.0.1") {
				t.Errorf("while paused, it asked for:\n%s", all)
			}
		})
		d.press("#resume")
		d.sees("over a pause")

		// A page that fails stops the client. Neither that nor a lock drops a choice.
		d.await(`Object.assign($("#least"), { value: 1000 }).dispatchEvent(new Event("change"))`)
		d.await(failOnce)
		d.sees("could not go on")
		d.await(noWorker)
		d.press("#again")
		d.sees("over a pause")

		const passphrase = "open, open sesame"
		d.press("#keeping summary")
		d.write("#new-passphrase", passphrase)
		d.write("#same-passphrase", passphrase)
		d.press("#lock button")
		d.sees("is locked")
		d.awaitMark("!")
		d.write("#passphrase", passphrase)
		d.press("#unlock button")
		d.await(chromium.Connected)
		d.awaitMark("")
		d.await(`$("#least").value === "1000"`)

		// The policy keeps the page from any other address, and from any other code.
		asked := door.asked.Load()
		d.await(`fetch("` + door.url + `page.js").then(() => false, () => true)`)
		d.await(`import("` + door.url + `door.json").then(() => false, () => true)`)
		if door.asked.Load() != asked || door.given.Load() != 0 {
			t.Error("the door was reached")
		}
	})
}
