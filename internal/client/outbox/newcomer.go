package outbox

import "cmp"

// This file has the newcomer's wait (docs/protocol/client.md, "Delaying and cancelling a post").
// It goes by round numbers, and never by a clock or by the queue.

// A newcomer waits for this many rounds, at least and at most. With rounds of over 30 s, it waits an hour or one round at most.
const MinWait, MaxWait = 10, 120

func (o *Outbox) drawWait(random uint32) uint64 {
	most := o.within(MaxWait)
	least := max(most*MinWait/MaxWait, 1)
	return least + uint64(random)%(most-least+1)
}

// fitWait cuts what is left of the wait down to what the rules allow. With long rounds the wait has run on since
// the last round that the client took, because a visitor is closed nearly all the time.
func (o *Outbox) fitWait() {
	o.newcomerWait = o.within(uint64(o.Wait()))
	if o.firstRound != 0 || o.hasWait && o.hasLongRounds() {
		o.firstRound = o.unused
	}
}

// Start is called once, when the client starts. It draws the newcomer's wait from 64 random bits,
// unless one has been restored. The wait is counted in round numbers from the first call of Take after that.
// So short rounds in which the client was closed do not count, and a short break cannot move the wait's end.
func (o *Outbox) Start(random uint64) {
	if !o.hasWait {
		o.newcomerWait, o.firstRound, o.hasWait = o.drawWait(uint32(random)), 0, true
	}
	o.nextRandom = uint32(random >> 32)
}

// isReturn reports whether a client that takes this round next has missed so many that it is a newcomer again.
func (o *Outbox) isReturn(round uint64) bool { return o.unused > 0 && round >= o.unused+MaxMissed }

// arrive begins the wait, if this is the first round since a start or a long absence.
func (o *Outbox) arrive(t NextRound) {
	if o.isReturn(t.Round) {
		o.newcomerWait, o.firstRound, o.nextRandom = o.drawWait(o.nextRandom), 0, t.WaitRandom
	}
	o.firstRound = cmp.Or(o.firstRound, t.Round)
}

// SatOut says that no header left for a round that was taken. Nobody saw the client in that
// round, so the newcomer's wait does not begin with it.
func (o *Outbox) SatOut(round uint64) {
	if o.firstRound == round {
		o.firstRound = 0
	}
}

// Wait returns how many more rounds the newcomer's wait lasts.
func (o *Outbox) Wait() int {
	if o.firstRound == 0 {
		return int(o.newcomerWait)
	}
	return int(max(o.firstRound+o.newcomerWait, o.unused) - o.unused)
}

// WaitAt is [Outbox.Wait] for a client that has heard of a round, and may not have taken it yet.
func (o *Outbox) WaitAt(round uint64) int {
	if o.isReturn(round) {
		return int(o.drawWait(o.nextRandom))
	}
	if o.firstRound != 0 && o.hasLongRounds() && round > o.unused {
		return max(o.Wait()-int(round-o.unused), 0)
	}
	return o.Wait()
}

// StoredWait returns one more than [Outbox.Wait], or zero if no wait has been drawn. The round in
// which a wait ended is never stored, because a post that it held appeared in just that round.
func (o *Outbox) StoredWait() uint8 {
	if !o.hasWait {
		return 0
	}
	return uint8(o.Wait() + 1)
}

// RestoreWait undoes [Outbox.StoredWait].
func (o *Outbox) RestoreWait(stored uint8) {
	o.newcomerWait, o.hasWait = uint64(max(stored, 1)-1), stored > 0
}
