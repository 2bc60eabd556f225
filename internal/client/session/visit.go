package session

import "time"

// A Visit says how far a client is with the long round that is filling. It is empty if rounds are not long.
type Visit string

// See the public constants in package client.
const (
	Pausing  Visit = "pausing"
	Entering Visit = "entering"
	Entered  Visit = "entered"
	Unsure   Visit = "unsure"
)

// A visitor keeps the client off the network, except for one visit to each long round
// (docs/long-rounds.md, "Visits"). So no server sees how long its owner stays.
type visitor struct {
	*timing
	clock     *clock
	schedule  *schedule
	clockSync *clockSync
	copies    *copyFinder
	uploader  *uploader
	settler   *settler
	texts     *textFinder
	pause     time.Duration // as in Config

	pauseUntil time.Time

	// These are of the last visit that has ended. The times are the federation's, and are dropped
	// when the next visit begins, since that may show the federation's time to have been wrong.
	outcome             Visit
	nextRound           uint64
	roundEnds, returnAt time.Time
}

// beginPause is called at a start, and when the client has woken.
func (v *visitor) beginPause() { v.pauseUntil = v.clock.after(v.pause) }

// advance ends the visit, if there is nothing more to do in the round.
func (v *visitor) advance() {
	if !v.isBefore(v.returnAt) {
		v.roundEnds, v.returnAt = time.Time{}, time.Time{}
	}
	if v.long && v.texts.hasFreshSearch() {
		return
	}
	for up := range v.uploader.pending {
		switch r := up.round; {
		case !v.long || v.clock.due(v.schedule.deadlineOf(r)):
			continue
		case up.hasReceipt || up.submission == nil && v.isUsedUp(r.number):
			v.end(r.number, r.terms.Deadline, r.uploadAt.Add(v.length))
		case !v.schedule.hasBegun(r) && v.schedule.nextRound() == nil && v.isUsedUp(r.number-1): // a client fetches no terms for such a round
			v.end(r.number-1, r.terms.Deadline.Add(-v.length), r.uploadAt)
		}
		return
	}
}

// isUsedUp reports whether a round's one header has been made. It waits for the newest record and the right
// time, since a slow clock could make an old round seem open.
func (v *visitor) isUsedUp(round uint64) bool {
	return v.uploader.mayHaveBuilt(round) && v.schedule.next == round && v.clockSync.isTrusted() && !v.clockSync.pollFailed
}

// isFilling reports whether a round that is said to end then is the one that is filling. Terms may be from a time
// when the servers' clocks were ahead. So a client that has come back leaves again only on three servers' word.
func (v *visitor) isFilling(round uint64, ends time.Time) bool {
	return v.clock.local(ends).Before(v.clock.after(v.length+v.period)) && (round >= v.nextRound || v.copies.isUnpublished(round))
}

func (v *visitor) end(round uint64, roundEnds, nextUploadAt time.Time) {
	if !v.isFilling(round, roundEnds) {
		return
	}
	v.outcome, v.nextRound, v.roundEnds, v.returnAt = Unsure, round+1, roundEnds, nextUploadAt.Add(-v.lastTurn)
	if v.settler.hasReceipt(round) {
		v.outcome = Entered
	}
}

func (v *visitor) isBefore(t time.Time) bool { return !t.IsZero() && !v.clock.due(v.clock.local(t)) }

// isAway reports whether the client is to have no connection.
func (v *visitor) isAway() bool {
	return !v.clock.due(v.pauseUntil) || v.isBefore(v.returnAt) || v.long && !v.copies.hasWaited()
}

// stage also returns when the round ends, if the visit is over.
func (v *visitor) stage() (_ Visit, roundEnds time.Time) {
	switch {
	case !v.long:
		return "", time.Time{}
	case v.isBefore(v.roundEnds):
		return v.outcome, v.roundEnds
	case !v.clock.due(v.pauseUntil):
		return Pausing, time.Time{}
	}
	return Entering, time.Time{}
}
