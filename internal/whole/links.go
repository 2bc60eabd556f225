package whole

import (
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
)

// On a full link everything is late. Repairs, second uploads and the next round would only make it later.
// See "A full link" in docs/whole-tables.md.

const (
	// lateAfter is how long a pull may take while the link keeps up.
	lateAfter = time.Second
	// minLateEntries is how many entries must be late for the link to count as full. Three
	// would not do: two may lie, and the third's own link may be the slow one.
	minLateEntries = federation.Quorum - 1
)

// linkDelay returns how long the pulls from enough entries are taking, or zero if the link is not full.
func (w *wholeTable) linkDelay() time.Duration {
	var delays [federation.Size]time.Duration
	for i := range w.sources {
		delays[i] = w.sources[i].delay(w.r.Now())
	}
	slices.Sort(delays[:])
	if delay := delays[federation.Size-minLateEntries]; delay >= lateAfter {
		return delay
	}
	return 0
}

// A report is what a peer last said of its own link's delay. It holds for as long again.
type report struct {
	at    time.Time
	delay time.Duration
}

// backlog returns how long a new body's fragments would wait: for this server's link, or for that of the
// slowest peer that a quorum needs. Two liars cannot raise it.
func (w *wholeTable) backlog() time.Duration {
	var delays [federation.Size]time.Duration
	for i, r := range w.reports {
		if w.r.Since(r.at) < r.delay {
			delays[i] = r.delay
		}
	}
	slices.Sort(delays[:])
	return max(w.linkDelay(), delays[federation.Quorum-1])
}

// patience is how long the server waits for an entry that is slower than the rest.
func (w *wholeTable) patience() time.Duration { return w.r.Federation.Period / 10 }

// watchLink is called once a tick.
func (w *wholeTable) watchLink() {
	if w.linkDelay() > 0 {
		w.lastFull = w.r.Now()
		w.noteBusy()
	}
}

// noteBusy notes that a link that has been full is still carrying the round's fragments.
func (w *wholeTable) noteBusy() {
	w.overran = w.overran || !w.lastFull.IsZero() && w.r.Terms.Deadline.Sub(w.r.Clock()) < w.patience()
}

// mayRepair reports whether to repair a fragment that the server has waited for since some time.
func (w *wholeTable) mayRepair(c *claim, since time.Time) bool {
	waited, patience, full := min(w.r.Since(since), w.r.Since(w.lastFull)), w.patience(), w.linkDelay() > 0
	closed := !w.r.SawClose.IsZero()
	if closed && w.lastFull.IsZero() { // liars must not hold up the audit
		patience = grace
	}
	lastChance := closed && w.r.Since(w.r.SawClose) >= w.r.Federation.Period/2
	return !w.r.LogStalled() && (lastChance || !full && (waited >= patience || !w.awaits(c)))
}

// tooEarly reports whether the previous round is still taking uploads.
func (w *wholeTable) tooEarly() bool {
	previous, running := w.r.PreviousTable().(*wholeTable)
	return running && previous.r.Closed.IsZero() && w.r.Clock().Before(previous.r.Terms.Deadline)
}

// yields reports whether the round must leave the link to the previous round. Otherwise that round's last
// fragments, and then its shares, would get a small part of the link, and it might be given up for want of them.
func (w *wholeTable) yields() bool {
	previous, running := w.r.PreviousTable().(*wholeTable)
	return w.tooEarly() ||
		running && previous.overran && w.r.Clock().Sub(previous.r.Terms.Deadline) < w.r.Federation.Period/2
}
