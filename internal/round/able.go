package round

import (
	"context"
	"math/bits"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
)

// With long rounds, a server tells the log all the time that it is serving clients. The ledger then judges
// what a vouch would. See "Served time" in docs/long-rounds.md.

const (
	// looksPerAble is how often the server looks at itself between two statements.
	looksPerAble = 5
	// It is serving unless over a quarter of so many last looks found trouble. They span the time for which a statement counts.
	looksKept = 32
)

// reportAble runs until ctx ends.
func (h *Host) reportAble(ctx context.Context) {
	const gap = ledger.AbleInterval / looksPerAble
	troubles := uint32(1<<looksKept - 1) // a bit for each look. Before its start the server was down
	for looks, last := 1, h.Now(); h.Sleep(ctx, gap); looks, last = looks+1, h.Now() {
		r := h.fillingRound()
		if troubles <<= 1; r == nil || !r.isServing() || h.Since(last) > gap+lateWake {
			troubles |= 1<<min(max(h.Since(last)/gap, 1), looksKept) - 1
		}
		if looks%looksPerAble == 0 && r != nil && r.isJudging() {
			var able ledger.Able
			h.Log.View(func(l *ledger.Ledger) { able = l.Able(bits.OnesCount32(troubles) <= looksKept/4) })
			r.bypasses.start(r.Open) // an item lapses long before the deadline
			h.Submit(able)
		}
	}
}

// fillingRound returns the running round to which clients are sending, or nil.
func (h *Host) fillingRound() *Round {
	var first uint64
	h.Log.View(func(l *ledger.Ledger) { first = l.NextToClose() })
	for n := first; n <= first+1; n++ {
		if r := h.runningRound(n); r != nil && r.timeLeft() > 0 {
			return r
		}
	}
	return nil
}

// isServing reports whether a client that came now could get in through this server.
func (r *Round) isServing() bool {
	hasRecords := r.Archive.NextRound()+r.Federation.Lag() > r.Number
	return hasRecords && !r.declining && !r.keepsClientsOut() && !r.clientsStillReturning() && !r.membersFillPorts(r.Now())
}

// isJudging reports whether the server would pass a sound item in time.
func (r *Round) isJudging() bool {
	overdue := slices.DeleteFunc(slices.Clone(r.batches.active), func(b *batchState) bool {
		return r.Since(b.loggedAt) < r.Federation.Pace()/2
	})
	return r.isFit() && !r.Disk.Failing() && r.batches.lacking(overdue) <= federation.Faulty
}

// isFit reports whether the server has made up for all that it may have lost of an open round.
func (r *Round) isFit() bool {
	return r.loaded && r.keyIsSettled && r.canUnseal(r.Number, r.Terms) && !r.hasJustReplacedKey() &&
		!r.lacksSeeds(r.bucketsAtStart) && !r.isRepairingStanding()
}

// awaitFit takes the place of [closing.watchUploads] in a long round. A break near the deadline only delays the close.
func (c *closing) awaitFit() (trouble string) {
	r := c.r
	r.Until(r.Undecided, &r.hostChanged, func() bool { return r.timeLeft() <= r.Federation.Pace()/4 })
	now := r.Now()
	r.Until(r.Undecided, &r.hostChanged, func() bool {
		return !r.healthySpan().until.Before(now) && (r.isFit() || r.Since(now) > r.Federation.Patience()+ledger.LapseAfter)
	})
	if !r.isFit() {
		return "it lacks a sealing key, or was still repairing the round"
	}
	return ""
}
