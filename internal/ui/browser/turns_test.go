package browser_test

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
)

// countSyncs has the worker tell, when asked, the most syncs that it has made without a break.
const countSyncs = `{
	let syncs = 0, most = 0;
	const handles = FileSystemSyncAccessHandle.prototype, flush = handles.flush, channel = new BroadcastChannel("syncs");
	handles.flush = function () {
		most = Math.max(most, ++syncs);
		queueMicrotask(() => (syncs = 0));
		flush.call(this);
	};
	channel.onmessage = () => channel.postMessage(most);
}`

// After a long break a reader writes once for each missed round, and its owner may be pressing Cancel.
func TestAWorkerTakesABreakAfterEachWrite(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	r := newTestFederation(t, time.Hour)
	files := browser.NewSite(program(), r.Federation, r.Federation.Newsrooms[0], browser.Options{})
	files.Files["worker.js"] = append(files.Files["worker.js"], countSyncs...)
	site := httptest.NewServer(files.Handler())
	t.Cleanup(site.Close)
	p := newPhone(t)
	p.open(r.Invite(r.serials.Add(1)).Link(site.URL + "/"))
	p.await(chromium.Connected)
	p.post("saved")
	p.sees("Waiting for a crowd")
	if most := eval[int](p, `new Promise((told) =>
		Object.assign(new BroadcastChannel("syncs"), { onmessage: ({ data }) => told(data) }).postMessage(0))`); most != 2 {
		t.Errorf("it made %d syncs in a row, and a write has two", most)
	}
}
