package outbox

import (
	"cmp"
	"math"
	"time"
)

// This file takes the evidence of which rounds the client was in: receipts, and records
// (docs/protocol/client.md, "Keeping a post"). A header is no evidence, since it may have reached nobody.

// MaxMissed is how many published rounds a client may miss before its waiting posts are kept.
const MaxMissed = 20

// Attend says that five receipts have just come for a round. That begins the newcomer's wait, ends
// an absence, and places every post.
func (o *Outbox) Attend(round uint64, now time.Time) {
	o.firstRound, o.absentFrom = cmp.Or(o.firstRound, round), max(o.absentFrom, round+1)
	o.presentUntil = milliseconds(now) + o.leastTime(round)*3/2
	for i := range o.slots {
		o.slots[i].placed = uint8(lessOrEqual(1, o.slots[i].ID))
	}
}

// isPresent returns 1 if the next receipts are not overdue.
func (o *Outbox) isPresent(now time.Time) uint8 {
	return uint8(lessOrEqual(milliseconds(now)+1, o.presentUntil))
}

// leastTime returns the period of a round's own era, in milliseconds. The two rounds on
// either side of an era's start may take no time at all.
func (o *Outbox) leastTime(round uint64) uint64 {
	if o.rules == nil || round < o.rules.At(round+2).LastSuccession().First+2 {
		return 0
	}
	return uint64(o.rules.At(round).Period.Milliseconds())
}

// Count counts the rounds that the client has missed, up to one that it is about to settle. missed says whether that
// one was published without the client, and it closed at least age ago. Rounds that were skipped count too, whatever
// became of them. Count keeps each post that has waited through [MaxMissed] such rounds. If it has counted any, it
// returns the IDs of the posts that newly wait for their owner, with zeros for the other slots.
//
// Every such round counts for a placed post. Any other was written while the client was out of touch, and so it is excused
// the rounds that must have closed before that.
//
// Taking part does not begin the count again, or an attacker could admit a client in just the rounds
// for which its post is not ready.
func (o *Outbox) Count(round uint64, missed bool, age time.Duration, now time.Time) (ids []uint64) {
	if round < o.counted { // after a restart
		return nil
	}
	end := round
	if missed {
		end++
	} else if 0 < o.absentFrom && o.absentFrom <= round {
		o.absentFrom++ // this round is no part of an absence
	}
	var times []uint64 // of the rounds to count, newest first
	for n := end; n > o.counted && len(times) < MaxMissed; n-- {
		times = append(times, o.leastTime(n-1))
	}
	if o.counted = round + 1; len(times) == 0 {
		return nil
	}
	ids = make([]uint64, Slots)
	closed := milliseconds(now.Add(-age))
	for i := range o.slots {
		p := &o.slots[i]
		p.distrustClock(milliseconds(now))
		for _, took := range times {
			mayBeLater := int(p.placed) | lessOrEqual(p.writtenAt+uint64(p.missedTime)+1, closed)
			counts := uint64(mayBeLater & lessOrEqual(1, p.ID))
			p.missed = uint8(least(uint64(p.missed)+counts, MaxMissed))
			p.missedTime = uint32(least(uint64(p.missedTime)+took&-counts, math.MaxUint32))
		}
		isOver := lessOrEqual(MaxMissed, uint64(p.missed))
		ids[i] = p.ID & -uint64(isOver&p.atRest()&equal(uint64(p.kept), 0))
		p.kept |= Missed & Reason(-isOver)
	}
	return ids
}

// distrustClock excuses a post no round if its time of writing is still to come, for then the clock has been set back.
func (p *Post) distrustClock(now uint64) { p.placed |= uint8(lessOrEqual(now+1, p.writtenAt)) }

// CountFromTimes is for an outbox that was stored with only the time that its missed rounds took.
func (o *Outbox) CountFromTimes(period time.Duration) {
	for i := range o.slots {
		p := &o.slots[i]
		for n := range uint64(MaxMissed) {
			p.missed += uint8(lessOrEqual(n*uint64(period.Milliseconds())+1, uint64(p.missedTime)))
		}
	}
}
