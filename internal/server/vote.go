package server

import (
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// voteToClose votes when the deadline has come by this server's own clock.
func (r *round) voteToClose() {
	s := r.s
	// Clients learn a round's terms from the record of two rounds before. Waiting
	// for it also keeps the ledger from running ahead of the bulletin.
	if s.news.Await(r.undecided, func() bool { return s.archive.Next()+1 >= r.number }) != nil {
		return
	}
	// The clock is read again and again, because it may be set while we wait.
	for left := time.Duration(1); left > 0; left = r.terms.Deadline.Sub(s.Now()) {
		if !wait.For(r.undecided, min(left, tick)) {
			return
		}
	}
	// What came in time and is still on its way gets a little longer.
	onItsWay := func() bool { return r.behind() || r.seen().delayedBy(lateAfter, time.Now()) }
	for start := time.Now(); onItsWay() && time.Since(start) < s.fed.Period/6; {
		if !wait.For(r.undecided, tick) {
			return
		}
	}
	s.post(ledger.Close{Round: r.number})
}

// voteToGiveUp votes once the round has had a whole period, with the log
// running, in which a verdict could have been decided. It looks only when a
// block arrives, so that a stalled log does not collect such votes.
func (r *round) voteToGiveUp() {
	chain := r.s.chain
	if chain.changed.Await(r.undecided, r.nextToDecide) != nil {
		return
	}
	since := time.Now()
	overdue := func() bool { return min(time.Since(since), chain.steadyFor()) >= r.s.fed.Period }
	if chain.changed.Await(r.undecided, overdue) != nil {
		return
	}
	r.s.logger.Warn("no verdict in time; voting to give the round up", "round", r.number)
	r.s.post(ledger.GiveUp{Round: r.number})
}

// nextToDecide reports whether the round is closed, and the oldest without a verdict.
func (r *round) nextToDecide() bool {
	for _, view := range r.s.chain.rounds() {
		if view.Verdict == nil {
			return view.Number == r.number && !view.Closed.IsZero()
		}
	}
	return false
}
