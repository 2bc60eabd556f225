package outbox

import (
	"cmp"
	"encoding/binary"
)

// This file has the newcomer's wait (docs/protocol/client.md, "Delaying and cancelling a post").
// It goes by receipts and round numbers, and never by a clock or by the queue.

// A newcomer waits for this many rounds, at least and at most. With rounds of over 30 s, it waits an hour or one round at most.
const MinWait, MaxWait = 10, 120

func (o *Outbox) waitRange() (least, most uint64) {
	most = o.within(MaxWait)
	return (most*MinWait + MaxWait - 1) / MaxWait, most
}

func (o *Outbox) drawWait(random uint32) uint64 {
	least, most := o.waitRange()
	return least + uint64(random)%(most-least+1)
}

// fitWait drops a wait that counts rounds of another length, so that [Outbox.Start] draws a new one. With long rounds a wait
// that has begun has run on since the last round that the client took, because a visitor is closed nearly all the time.
func (o *Outbox) fitWait() {
	switch least, most := o.waitRange(); {
	case o.absentFrom == 0: // it has not begun
		o.hasWait = o.hasWait && least <= o.newcomerWait && o.newcomerWait <= most
	case o.Wait() > 0 && o.rules.At(o.absentFrom-1).Period != o.rules.Period:
		o.hasWait, o.absentFrom = false, 0
	case o.hasLongRounds():
		o.newcomerWait, o.firstRound = o.within(uint64(o.Wait())), o.unused
	}
}

// Start draws the newcomer's wait from 64 random bits, unless there is one.
// The wait is counted in round numbers from the first call of Attend after that.
// So short rounds in which the client was closed do not count, and a short break cannot move the wait's end.
func (o *Outbox) Start(random uint64) {
	if !o.hasWait {
		o.newcomerWait, o.firstRound, o.hasWait = o.drawWait(uint32(random)), 0, true
	}
	o.nextRandom = uint32(random >> 32)
}

// isReturn reports whether a client that takes this round next has missed so many that it is a newcomer again.
func (o *Outbox) isReturn(round uint64) bool {
	return o.absentFrom > 0 && round >= o.absentFrom+MaxMissed
}

// arrive draws a fresh wait after a long absence.
func (o *Outbox) arrive(t NextRound) {
	if o.isReturn(t.Round) {
		o.newcomerWait, o.nextRandom = o.drawWait(o.nextRandom), t.WaitRandom
		o.firstRound, o.absentFrom = 0, 0
	}
}

// waitEnd returns the first round after the wait. One that has not begun would begin with the given round.
func (o *Outbox) waitEnd(round uint64) uint64 { return cmp.Or(o.firstRound, round) + o.newcomerWait }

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

// A StoredWait is one more than [Outbox.Wait], and then the round from which the client has been absent. It is zero if
// no wait has been drawn. The round in which a wait ended is never stored, because a post that it held appeared in just that round.
type StoredWait [1 + 8]byte

// StoredWait returns what the folder keeps of the wait.
func (o *Outbox) StoredWait() StoredWait {
	if !o.hasWait {
		return StoredWait{}
	}
	return StoredWait(binary.BigEndian.AppendUint64([]byte{uint8(o.Wait() + 1)}, o.absentFrom))
}

// RestoreWait undoes [Outbox.StoredWait].
func (o *Outbox) RestoreWait(stored StoredWait) {
	o.newcomerWait, o.hasWait = uint64(max(stored[0], 1)-1), stored[0] > 0
	o.absentFrom = binary.BigEndian.Uint64(stored[1:])
}
