package round

import "time"

// A server that is short of processor time does its work late. The rules here make the round
// late too, or abort it, so that it is not published thin. See "Overload" in docs/protocol.md.

const (
	// longBacklog is how long forwards must go unconfirmed to show that the peers are behind.
	longBacklog = time.Second
	// returnPeriods is how long clients may take to connect again after a server's trouble.
	returnPeriods = 3
)

// clientsStillReturning reports whether handshakes are queueing, soon after trouble that may have cut
// clients off. At other times a queue counts for nothing, because any stranger can make one.
func (r *Round) clientsStillReturning() bool {
	limit := returnPeriods * r.Federation.Period
	return r.Since(r.lateHandshakeAt) < lateWake && (r.Since(r.healthySince) < limit || r.Since(r.troubleAt) < limit)
}

// watchBacklog watches this server's forwards from now on. The function that it returns waits while
// uploads that came in time are held up in a backlog, for at most a period after the deadline.
// It reports whether the backlog is gone.
//
// Two liars cannot cause a wait, because four peers are enough. Nor can late uploads prolong one.
func (r *Round) watchBacklog() (drained func() bool) {
	var (
		period       = r.Federation.Period
		queued, over bool
		admittedBy   uint64 // the block by which the backlog, as last seen, is admitted
	)
	r.Spawn(func() {
		defer r.Changed.Broadcast()
		for r.timeLeft() > -period && r.Sleep(r.Undecided, Tick) {
			age := r.Peers.Unconfirmed()
			r.behind = r.behind || age > longBacklog
			if queued = r.behind && age > 0 && r.timeLeft()+age > -period/6; queued {
				admittedBy = r.blocks + admissionBlocks
			}
			if r.timeLeft() <= 0 && (r.blocks >= admittedBy || !r.holdsUnadmitted()) {
				queued = false
				break
			}
		}
		over = true
	})
	return func() bool {
		r.Await(r.Undecided, func() bool { return over || !r.behind })
		if queued {
			r.troubleAt = r.Now()
			r.Monitor.NotVouching(r.Number, "its peers were still a period behind with its uploads")
		}
		return !queued
	}
}

// yieldToPrevious lets only one of this round's forwards be checked at a time, while the round before
// waits for a backlog. That round then has most of the processor. Call done after the check.
func (r *Round) yieldToPrevious() (done func()) {
	if p := r.previous; p != nil && p.behind && !p.closed() && r.Acquire(r.Alive, &r.secondPlace) {
		return r.secondPlace.Release
	}
	return func() {}
}
