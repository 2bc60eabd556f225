package whole

import (
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A server whose link is full lacks admitted submissions because they are still in its peers'
// queues. Repairing them would move three times the bytes over that same link, and make more of
// them late. So the server must tell late forwards from withheld ones. Only the senders know, and
// two of them may lie. See "A full link" in docs/whole-tables.md.

const (
	// lateAfter is how long a forward may take, from the upload until a peer confirms it.
	lateAfter = time.Second
	// minLatePeers is how many peers must be late for the link to count as full. Three
	// would not do: two may lie, and the third's own link may be the slow one.
	minLatePeers = federation.Quorum - 1
	// maxYield is less than a peer waits for a batch to be confirmed. After that wait the peer
	// would drop the batch, and leave this server one more connection that is not being read.
	maxYield = wire.AckTimeout * 3 / 4
	// maxBacklog is the longest that forwards wait while the links keep up.
	maxBacklog = 500 * time.Millisecond
	// maxQueued is the most bytes of holdings that wait while the log keeps up:
	// two seconds' worth at full size.
	maxQueued = 200 << 10
)

// An inboundLink is what a server knows of the forwards that are on their way to it, for one round.
type inboundLink struct {
	lastLateFrom [federation.Size]lateForward // by peer
	lastLate     time.Time                    // when any forward last came late, or after its admission
	lastFull     time.Time                    // when minLatePeers peers' forwards were last late together
	lastRepair   time.Time                    // when a fragment was last rebuilt
	closedAt     time.Time                    // when this server saw the close
}

type lateForward struct {
	at    time.Time
	delay time.Duration // as its sender reports it
}

// recordDelay takes in the delay of a forward.
func (in *inboundLink) recordDelay(from int, delay time.Duration, now time.Time) {
	if delay < lateAfter {
		return
	}
	in.lastLateFrom[from-1], in.lastLate = lateForward{now, delay}, now
	if in.delayedBy(lateAfter, now) {
		in.lastFull = now
	}
}

// delayedBy reports whether enough peers' forwards are taking at least so long.
func (in *inboundLink) delayedBy(d time.Duration, now time.Time) bool {
	peers := 0
	for _, f := range in.lastLateFrom {
		if f.delay >= d && now.Sub(f.at) < maxBacklog {
			peers++
		}
	}
	return peers >= minLatePeers
}

// expectsForwards reports whether to go on waiting for submissions that were admitted at
// some time, and not repair them. Three peers can put repair off only for a moment.
func (in *inboundLink) expectsForwards(admitted, now time.Time, period time.Duration) bool {
	if now.Sub(in.lastLate) >= maxBacklog {
		return false
	}
	if now.Sub(in.lastFull) < period/10 { // the queues do not all empty at once
		return in.closedAt.IsZero() || now.Sub(in.closedAt) < period/2
	}
	return in.closedAt.IsZero() && now.Sub(admitted) < period/10
}

// wasFullAtClose reports whether the round closed lately, with the link full. Once the link has
// been full, repairs can keep it full after the last late forward.
func (in *inboundLink) wasFullAtClose(now time.Time, period time.Duration) bool {
	atClose := func(t time.Time) bool { return in.closedAt.Sub(t) < period/10 } // or since
	busy := atClose(in.lastFull) || !in.lastFull.IsZero() && atClose(in.lastRepair)
	return busy && now.Sub(in.closedAt) < min(period/2, maxYield)
}

// updatedInbound returns the state of the inbound link, with the time at which the round saw its
// close.
func (w *wholeTable) updatedInbound() *inboundLink {
	w.inbound.closedAt = w.SawClose
	return &w.inbound
}

// yields reports whether the round must leave the link to the previous round, until that round is
// published. Otherwise the previous round's last few submissions, and then its shares, would get a
// small part of the link, and that round might be given up for want of them.
func (w *wholeTable) yields() bool {
	previous, running := w.PreviousTable().(*wholeTable)
	return running && previous.updatedInbound().wasFullAtClose(w.Now(), w.Federation.Period)
}

// expectsForwards reports whether submissions that were admitted at some time may
// still come by themselves.
func (w *wholeTable) expectsForwards(admitted time.Time) bool {
	// While the log is stalled, the entries hold their forwards back. See WaitToForward.
	return w.updatedInbound().expectsForwards(admitted, w.Now(), w.Federation.Period) || w.LogStalled()
}

// WaitToCheck holds up a peer's stream for as long as the round yields.
func (w *wholeTable) WaitToCheck(from int, delay time.Duration) {
	for yields := true; yields; {
		if yields = w.yields() && w.Sleep(w.Undecided, round.Tick); yields {
			delay = max(delay+round.Tick, lateAfter)
		}
		w.inbound.recordDelay(from, delay, w.Now())
	}
}

// AcceptUpload declines a body that would only add to congestion on the links: the body could not be
// forwarded before the deadline, or it is a second copy. When the links are full,
// receipts are late for everyone, and if everyone then uploaded again nobody would
// be admitted at all.
func (w *wholeTable) AcceptUpload(again bool) wire.Reply {
	switch {
	case w.tooEarly():
		return wire.Early
	case w.yields() || w.congested() && (again || w.Clock().Add(w.Peers.Backlog()).After(w.Terms.Deadline)):
		return wire.Stalled
	}
	return wire.Send
}

// tooEarly reports whether the previous round is still taking uploads. Forwards must queue in the
// order of their rounds, because a peer may stop reading at a forward of the newer round.
func (w *wholeTable) tooEarly() bool {
	previous, running := w.PreviousTable().(*wholeTable)
	return running && previous.SawClose.IsZero() && w.Clock().Before(previous.Terms.Deadline)
}

// congested reports whether submissions are piling up, on their way to the other
// servers, from them, or to the log.
func (w *wholeTable) congested() bool {
	// A shorter delay than this is not why a client lacks its receipt.
	delayed := w.inbound.delayedBy(w.Federation.Period/10, w.Now())
	return delayed || w.Peers.Backlog() > maxBacklog || w.Log.Queued() > maxQueued
}

func (w *wholeTable) UploadsInFlight() bool {
	return w.congested() || w.inbound.delayedBy(lateAfter, w.Now())
}
