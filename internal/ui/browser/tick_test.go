package browser_test

import (
	"flag"
	"strconv"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
)

var tickTrials = flag.Int("ticks", 0, "time so many `batches` of replies in a browser's client")

// TestTimingTheWorker is a measurement, whose results are in journal/bugs/bug-1223-ticks-had-the-posts.md. The worker's thread is the
// client's too, so the time of a reply is what an entry could see. "wait" does a tick's work without waiting for one, and "state" has the posts.
// Two tabs take turns, and one has a post. A browser's clock is coarse, so each try is twenty replies.
func TestTimingTheWorker(t *testing.T) {
	slowtest.Mark(t)
	if *tickTrials == 0 {
		t.Skip("give -ticks 1000 to run this")
	}
	r, tabs := newTestFederation(t, time.Hour), [2]phone{newPhone(t), newPhone(t)}
	for _, p := range tabs {
		p.open(r.link())
		p.await(chromium.Connected)
	}
	tabs[1].postFor("The inspection report was ready in March.", "100")
	tabs[1].sees("Waiting for a crowd")
	for _, target := range []string{"wait", "state"} {
		var slower int
		var sums [2]float64
		for n := range *tickTrials {
			var took [2]float64
			for _, i := range []int{n % 2, 1 - n%2} {
				took[i] = eval[float64](tabs[i], `(async () => {
					const began = performance.now();
					await Promise.all(Array.from({ length: 20 }, () => lanternwall.fetch(`+strconv.Quote(target)+`)));
					return performance.now() - began + Math.random() / 1000;
				})()`)
				sums[i] += took[i]
			}
			if took[1] > took[0] {
				slower++
			}
		}
		per := 20 * float64(*tickTrials) / 1000
		t.Logf("%s: %.0f µs without a post and %.0f with; the tab with the post was slower in %d of %d", target, sums[0]/per, sums[1]/per, slower, *tickTrials)
	}
}
