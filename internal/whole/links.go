package whole

import (
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/wire"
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
	maxYield = wire.AckTimeout * 3 / 4
	// maxBacklog is the longest that forwards wait while the links keep up.
	maxBacklog = 500 * time.Millisecond
	// maxQueued is the most bytes of holdings that wait while the log keeps up:
	// two seconds' worth at full size.
	maxQueued = 200 << 10
)

// intake is what a server knows of the forwards that are on their way to it, for one round.
type intake struct {
	last       [federation.Size]lateForward // from each peer
	lagged     time.Time                    // when any came late, or after its admission
	full       time.Time                    // when enough peers' last did
	lastRepair time.Time
	closed     time.Time // when this server saw the close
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
	busy := atClose(in.full) || !in.full.IsZero() && atClose(in.lastRepair)
	return busy && now.Sub(in.closed) < min(period/2, maxYield)
}

// seen returns the intake, with the time at which the round saw its close.
func (s *sums) seen() *intake {
	s.intake.closed = s.SawClose
	return &s.intake
}

// yields reports whether the round must leave the link to the one before, until that
// is published. Otherwise that one's last few submissions, and then its shares, would
// get a small part of the link, and it might be given up for want of them.
func (s *sums) yields() bool {
	before, running := s.PreviousTable().(*sums)
	return running && before.seen().overdue(s.Now(), s.Federation.Period)
}

// forwardsComing reports whether submissions that were admitted at some time may
// still come by themselves.
func (s *sums) forwardsComing(admitted time.Time) bool {
	return s.seen().coming(admitted, s.Now(), s.Federation.Period) || s.LogStalled() // see Depart
}

// WaitToCheck holds up a peer's stream for as long as the round yields.
func (s *sums) WaitToCheck(from int, delay time.Duration) {
	for yields := true; yields; {
		if yields = s.yields() && s.Sleep(s.Undecided, round.Tick); yields {
			delay = max(delay+round.Tick, lateAfter)
		}
		s.intake.note(from, delay, s.Now())
	}
}

// AcceptUpload declines a body that would only add to a jam on the links: it could not be
// forwarded before the deadline, or it is a second copy. When the links are full,
// receipts are late for everyone, and if everyone then uploaded again nobody would
// be admitted at all.
func (s *sums) AcceptUpload(again bool) wire.Reply {
	switch {
	case s.premature():
		return wire.Early
	case s.yields() || s.behind() && (again || s.Clock().Add(s.Peers.Backlog()).After(s.Terms.Deadline)):
		return wire.Stalled
	}
	return wire.Send
}

// premature reports whether it is still the turn of the round before. Forwards must
// queue in the order of their rounds, because a peer may stop reading at the newer.
func (s *sums) premature() bool {
	before, running := s.PreviousTable().(*sums)
	return running && before.SawClose.IsZero() && s.Clock().Before(before.Terms.Deadline)
}

// behind reports whether submissions are piling up, on their way to the other
// servers, from them, or to the log.
func (s *sums) behind() bool {
	// A shorter delay than this is not why a client lacks its receipt.
	jammed := s.intake.delayedBy(s.Federation.Period/10, s.Now())
	return jammed || s.Peers.Backlog() > maxBacklog || s.Log.Queued() > maxQueued
}

func (s *sums) UploadsInFlight() bool { return s.behind() || s.intake.delayedBy(lateAfter, s.Now()) }
