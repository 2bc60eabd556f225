package server

import (
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wait"
)

// A server whose link is full lacks admitted submissions because they are still in
// its peers' queues. Repairing them would move three times the bytes over that same
// link, and make more of them late. So it must tell late from withheld. Only the
// senders know, and two of them may lie. See "A full link" in docs/protocol.md.

const (
	// witnesses is how many peers must be late for the link to count as full. Three
	// would not do: two may lie, and the third's own link may be the slow one.
	witnesses = federation.Quorum - 1
	// maxYield is less than a peer waits for a batch to be confirmed. After that it
	// would drop the batch, and leave us one more connection that is not being read.
	maxYield = 15 * time.Second
)

// intake is what a server knows of the forwards that are on their way to it, for one round.
type intake struct {
	late   [federation.Size]time.Time // when each peer last said that its forward was late
	lagged time.Time                  // when any did, or one came after its admission
	full   time.Time                  // when enough had lately said so
	closed time.Time                  // when this server saw the close
}

func (in *intake) noteLate(from int, now time.Time) {
	in.late[from-1], in.lagged = now, now
	peers := 0
	for _, said := range in.late {
		if now.Sub(said) < maxBacklog {
			peers++
		}
	}
	if peers >= witnesses {
		in.full = now
	}
}

// isFull reports whether forwards are piling up on their way here.
func (in *intake) isFull(now time.Time) bool { return now.Sub(in.full) < maxBacklog }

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

// overdue reports whether the round closed lately, with the link full.
func (in *intake) overdue(now time.Time, period time.Duration) bool {
	return now.Sub(in.closed) < min(period/2, maxYield) && in.closed.Sub(in.full) < period/10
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
func (r *round) awaitTurn(from int, late bool) {
	for {
		yields := r.yields()
		if late || yields {
			r.mu.Lock()
			r.intake.noteLate(from, time.Now())
			r.mu.Unlock()
		}
		if !yields || !wait.For(r.undecided, tick) {
			return
		}
	}
}
