package browser_test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
)

var weigh = flag.Duration("weigh", 0, "measure a tab's memory for this `long`")

// TestATabsMemory is a measurement, whose results are in docs/browser.md.
func TestATabsMemory(t *testing.T) {
	slowtest.Mark(t)
	if *weigh == 0 {
		t.Skip("give -weigh 1m to run this")
	}
	r, p := newTestFederation(t, *wirePeriod), newPhone(t)
	report := func(when string) {
		largest := ""
		for _, pid := range family(chromedp.FromContext(p.tab).Browser.Process().Pid) {
			line, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/cmdline"))
			status := fmt.Sprint("/proc/", pid, "/status")
			isTab := bytes.Contains(line, []byte("type=renderer")) && !bytes.Contains(line, []byte("top-chrome-webui"))
			if isTab && procFigure(status, "VmRSS:") > procFigure(largest, "VmRSS:") {
				largest = status
			}
		}
		t.Logf("%s: %d MiB resident, of which %d private; at most %d", when,
			procFigure(largest, "VmRSS:")>>10, procFigure(largest, "RssAnon:")>>10, procFigure(largest, "VmHWM:")>>10)
	}
	p.visit(r.link())
	p.sees("Join")
	report("before the press")
	began := time.Now()
	p.do(chromium.Begin())
	p.await(chromium.Connected)
	for range 4 {
		report(fmt.Sprint("after ", time.Since(began).Round(time.Second)))
		time.Sleep(*weigh / 4)
	}
	report("at the end")
}
