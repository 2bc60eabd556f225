package browser_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
)

var (
	wireRounds = flag.Int("wire", 0, "measure so many `rounds` on the wire, hidden and visible, typing and idle")
	wirePeriod = flag.Duration("period", 5*time.Second, "between those rounds")
)

// An upload is what a browser sent after the upload time that its client had chosen.
type upload struct {
	late time.Duration // was its first byte
	size int
}

// TestOnTheWire is a measurement, whose results are in docs/browser.md. Each
// condition has a browser of its own, and all run through the same rounds.
func TestOnTheWire(t *testing.T) {
	slowtest.Mark(t)
	if *wireRounds == 0 {
		t.Skip("give -wire 100 to run this")
	}
	r := newTestFederation(t, *wirePeriod)
	var browsers sync.WaitGroup
	var sizes sync.Map // the commonest of each condition
	for _, c := range []struct {
		name           string
		hidden, writes bool
	}{{"visible, idle", false, false}, {"visible, typing and posting", false, true}, {"hidden, idle", true, false}, {"hidden, posts waiting", true, true}} {
		browsers.Go(func() { t.Run(c.name, func(t *testing.T) { sizes.Store(measure(t, r, c.hidden, c.writes), c.name) }) })
	}
	browsers.Wait()
	different := 0
	for range sizes.Range {
		different++
	}
	if different != 1 {
		t.Error("the sizes differ")
	}
}

func measure(t *testing.T, r *testFederation, hidden, writes bool) (commonest int) {
	p := newPhone(t)
	p.open(r.link())
	p.await(chromium.Connected + `.then((is) => is && document.querySelector("#crowd").textContent > 0)`)
	if hidden {
		for i := 0; writes && i < 64; i++ {
			eval[int](p, fmt.Sprintf(`lanternwall.fetch("posts", {method: "POST", body: "waiting %d"}).then((r) => r.status)`, i))
		}
		_, closeOther := p.newTab()
		defer closeOther()
		p.await(`document.visibilityState === "hidden"`)
	}
	// For comparison, a timer in the page itself.
	eval[int](p, `globalThis.lateness = []; (function tick() {
		const due = performance.now() + 1234;
		return setTimeout(() => { lateness.push(performance.now() - due); tick(); }, 1234);
	})()`)

	// Each upload time is asked for well before it comes, so that asking does not wake the client
	// for it.
	var moments []time.Time
	saves := p.watchSaves()
	for last := time.Now(); len(moments) < *wireRounds; time.Sleep(100 * time.Millisecond) {
		moment := time.UnixMicro(eval[int64](p, `lanternwall.fetch("status").then((r) => r.json()).then((s) => s.moment)`))
		if moment.Sub(last) < *wirePeriod/2 || time.Until(moment) < 0 {
			continue
		}
		moments, last = append(moments, moment), moment
		if writes && !hidden {
			for keys := 0; time.Until(moment) > -200*time.Millisecond; time.Sleep(50 * time.Millisecond) {
				keys++
				if keys < 150 {
					p.write("#text", "a")
				}
			}
			p.post("!")
		}
		time.Sleep(time.Until(moment.Add(200 * time.Millisecond)))
	}
	time.Sleep(*wirePeriod)
	checkSaves(t, saves())

	var late []time.Duration
	sizes := map[int]int{}
	for _, moment := range moments {
		u := p.uploadAfter(moment)
		late = append(late, u.late.Round(100*time.Microsecond))
		sizes[u.size]++
		if sizes[u.size] > sizes[commonest] {
			commonest = u.size
		}
	}
	slices.Sort(late)
	pagePolicy := slices.Sorted(slices.Values(eval[[]float64](p, "lateness")))
	t.Logf("first byte after the moment: least %v, median %v, 9 in 10 %v, most %v", late[0], late[len(late)/2], late[len(late)*9/10], late[len(late)-1])
	t.Logf("a timer in the page: median %.0f ms late, most %.0f ms", pagePolicy[len(pagePolicy)/2], pagePolicy[len(pagePolicy)-1])
	for _, size := range slices.Sorted(maps.Keys(sizes)) {
		t.Logf("%d bytes up in %d rounds", size, sizes[size])
	}
	return commonest
}

// watchSaves notes when the client writes its changes, until the result is called.
// It asks the browser for the file's time, which does not wake the client.
func (p phone) watchSaves() (stop func() []int64) {
	const modified = `navigator.storage.getDirectory().then((d) => d.getFileHandle("changes.0"))
		.then((h) => h.getFile()).then((f) => f.lastModified)`
	ctx, cancel := context.WithCancel(p.t.Context())
	result := make(chan []int64, 1)
	go func() {
		var times []int64
		for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
			if at, err := chromium.Eval[int64](p.tab, modified); err == nil {
				times = append(times, at)
			}
		}
		result <- slices.Compact(times)
	}()
	return func() []int64 { cancel(); return <-result }
}

// checkSaves takes times in milliseconds. A round's write may stand in for a save, but not for two in a row.
func checkSaves(t *testing.T, times []int64) {
	const every = 3000
	var off []int64
	for i := 2; i < len(times); i++ { // the first may be the one at the start
		off = append(off, (times[i]-times[1]+every/2)%every-every/2)
		if gap := times[i] - times[i-1]; gap > every*5/2 {
			t.Errorf("nothing was saved for %d ms", gap)
		}
	}
	if len(off) < *wireRounds {
		t.Fatalf("only %d saves", len(times))
	}
	slices.Sort(off)
	median := off[len(off)/2]
	t.Logf("%d saves: against the median, the earliest was %d ms, 9 in 10 %+d ms, and the latest %+d ms",
		len(times), off[0]-median, off[len(off)*9/10]-median, off[len(off)-1]-median)
}

func (n *network) uploadAfter(moment time.Time) (u upload) {
	n.with(func() {
		for _, c := range n.chunks {
			if since := c.at.Sub(moment); c.up && since > -*wirePeriod/10 && since < *wirePeriod/2 {
				if u.size == 0 {
					u.late = since
				}
				u.size += c.size
			}
		}
	})
	return u
}
