package browser_test

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
)

// The order comes as from a popup that closes before the reply: no page follows it up.
func TestAnExtensionLocksThoughItsWindowHasClosed(t *testing.T) {
	slowtest.Mark(t)
	withEachExtension(t, 3*time.Second, func(d *desktop, _ *testFederation, _ *testDoor) {
		d.press("#begin")
		d.await(chromium.Connected)
		d.eval(`globalThis.popup = new BroadcastChannel("client"),
			popup.onmessage = ({ data }) => data.id === "popup" && (globalThis.lockReply = JSON.parse(data.reply)),
			popup.postMessage({ id: "popup", method: "POST", target: "lock", body: '{"passphrase": "open, open sesame"}' }), 0`)
		d.await(`globalThis.lockReply?.problem === ""`)
		d.visit("about:blank")
		d.visit(d.page)
		const asks = `!!document.querySelector("#unlock")?.checkVisibility()`
		d.await(asks + ` || "lanternwall" in globalThis`)
		if d.eval(asks) != true {
			d.t.Fatal("the page opens on a stopped client, and asks for no passphrase")
		}
		d.awaitMark("!")
	})
}

// The other page only hears what the background says.
func TestASecondPageFollowsALockAndAnUnlock(t *testing.T) {
	slowtest.Mark(t)
	withEachExtension(t, 3*time.Second, func(d *desktop, _ *testFederation, _ *testDoor) {
		const passphrase, other = "open, open sesame", tabs + `.find((tab) => tab !== window)?.document`
		d.press("#begin")
		d.await(chromium.Connected)
		d.eval(`chrome.tabs.create({ url: "index.html", active: false }), 0`)
		d.await(other + `.querySelector("#condition")?.textContent === "Connected"`)
		d.await(`((other) => !new MutationObserver(() => {
			globalThis.hasFailed ||= other.querySelector("#sentence")?.dataset.word === "failed";
		}).observe(other, { subtree: true, childList: true, attributes: true }))(` + other + `)`)
		d.press("#keeping summary")
		d.write("#new-passphrase", passphrase)
		d.write("#same-passphrase", passphrase)
		d.press("#lock button")
		d.sees("is locked")
		d.await(other + `.querySelector("#unlock")?.hidden === false`)
		if d.eval(`globalThis.hasFailed`) == true {
			d.t.Error("during the lock, the other page said that it could not go on")
		}
		d.write("#passphrase", passphrase)
		d.press("#unlock button")
		d.await(chromium.Connected)
		d.await(other + `.querySelector("#condition")?.textContent === "Connected"`)
	})
}
