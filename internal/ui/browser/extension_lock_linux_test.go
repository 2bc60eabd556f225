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
