package server

import (
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// A server whose link is full lacks admitted submissions because they are still in
// its peers' queues. Repairing them would move three times the bytes over that same
// link, and make more of them late. So it must tell late from withheld. Only the
// senders know, and two of them may lie. See "A full link" in docs/protocol.md.

const (
	// lateAfter is how long a forward may take, from the upload until a peer confirms it.
	lateAfter = time.Second
	// witnesses is how many peers must be late for the link to count as full. Three
	// would not do: two may lie, and the third's own link may be the slow one.
	witnesses = federation.Quorum - 1
	// maxYield is less than a peer waits for a batch to be confirmed. After that it
	// would drop the batch, and leave us one more connection that is not being read.
	maxYield = peer.AckTimeout * 3 / 4
)

// intake is what a server knows of the forwards that are on their way to it, for one round.
type intake struct {
	last     [federation.Size]lateForward // from each peer
	lagged   time.Time                    // when any came late, or after its admission
	full     time.Time                    // when enough peers' last did
	repaired time.Time                    // when a fragment last was
	closed   time.Time                    // when this server saw the close
}

type lateForward struct {
	came  time.Time
	delay time.Duration // as its sender has it
}

// note takes in the delay of a forward.
func (in *intake) note(from int, delay time.Duration, now time.Time) {
	if delay < lateAfter {
		return
	}
	in.last[from-1], in.lagged = lateForward{now, delay}, now
	if in.delayedBy(lateAfter, now) {
		in.full = now
	}
}

// delayedBy reports whether enough peers' forwards are taking at least so long.
func (in *intake) delayedBy(d time.Duration, now time.Time) bool {
	peers := 0
	for _, f := range in.last {
		if f.delay >= d && now.Sub(f.came) < maxBacklog {
			peers++
		}
	}
	return peers >= witnesses
}

// coming reports whether to go on waiting for submissions that were admitted at
// some time, and not repair them. Three peers can put repair off only for a moment.
func (in *intake) coming(admitted, now time.Time, period time.Duration) bool {
	if now.Sub(in.lagged) >= maxBacklog {
		return false
	}
	if now.Sub(in.full) < period/10 { // the queues do not all empty at once
		return in.closed.IsZero() || now.Sub(in.closed) < period/2
	}
	return in.closed.IsZero() && now.Sub(admitted) < period/10
}

// overdue reports whether the round closed lately, with the link full. Once it has
// been full, repairs can keep it so after the last late forward.
func (in *intake) overdue(now time.Time, period time.Duration) bool {
	atClose := func(t time.Time) bool { return in.closed.Sub(t) < period/10 } // or since
	busy := atClose(in.full) || !in.full.IsZero() && atClose(in.repaired)
	return busy && now.Sub(in.closed) < min(period/2, maxYield)
}

// seen returns a copy of the round's intake.
func (r *round) seen() *intake {
	r.mu.Lock()
	defer r.mu.Unlock()
	in := r.intake
	return &in
}

// yields reports whether the round must leave the link to the one before, until that
// is published. Otherwise that one's last few submissions, and then its shares, would
// get a small part of the link, and it might be given up for want of them.
func (r *round) yields() bool {
	before := r.s.round(r.number - 1)
	return before != nil && before.seen().overdue(time.Now(), r.s.fed.Period)
}

// forwardsComing reports whether submissions that were admitted at some time may
// still come by themselves.
func (r *round) forwardsComing(admitted time.Time) bool {
	return r.seen().coming(admitted, time.Now(), r.s.fed.Period) || r.s.logSilent() // see yieldToLog
}

// awaitTurn holds up a peer's stream for as long as the round yields.
func (r *round) awaitTurn(from int, delay time.Duration) {
	for yields := true; yields; {
		if yields = r.yields() && wait.For(r.undecided, tick); yields {
			delay = max(delay+tick, lateAfter)
		}
		r.mu.Lock()
		r.intake.note(from, delay, time.Now())
		r.mu.Unlock()
	}
}
