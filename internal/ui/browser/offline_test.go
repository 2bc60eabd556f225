package browser_test

import (
	"testing"
	"time"

	cdpnetwork "github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
)

// The period is so long that the client's connection is idle throughout.
func TestAnOfflineBrowserDoesNotSayConnected(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	r, p := newTestFederation(t, time.Hour), newPhone(t)
	p.open(r.link())
	p.await(chromium.Connected)
	must.Get(chromedp.Call(p.tab, cdpnetwork.Enable, cdpnetwork.EnableParams{}))
	must.Get(chromedp.Call(p.tab, cdpnetwork.OverrideNetworkState, cdpnetwork.OverrideNetworkStateParams{Offline: true, DownloadThroughput: -1, UploadThroughput: -1}))
	p.lose(true)
	p.await(`lanternwall.fetch("state").then((r) => r.json()).then((s) => s.condition === "unreachable")`)
}
