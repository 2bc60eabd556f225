package ledger

import (
	"time"

	"github.com/lanternwall/lanternwall/record"
)

// maxKeyAge is for how many rounds the terms may name a sealing key. A working
// server replaces its key in ten. One that is down cannot, nor erase it, and its
// disk must not come to open every round of a long outage.
const maxKeyAge = 30

// nextTerms returns the terms of the round two after r, which has just been
// decided (docs/protocol.md, "Terms").
func (l *Ledger) nextTerms(r *round) record.Terms {
	latest := l.rounds[len(l.rounds)-1].terms // of the round after r
	before := l.demand
	if v := r.verdict; v.Outcome == record.Published || v.Outcome == record.Overfull {
		l.demand = demand(v, r.terms.Chance)
	}
	wanted := max(before, l.demand)
	// Every table decodes 1.4 times its capacity. A lone burst within that is
	// over before new terms could apply, and is not worth everyone's bytes.
	if c := latest.Capacity; 5*wanted <= 7*c && !overflows(min(before, l.demand), c) && r.verdict.Unrecovered == 0 {
		wanted = min(wanted, c)
	}

	t := record.Terms{Deadline: l.deadline(latest.Deadline), Capacity: l.fed.Capacity, Chance: record.Certain}
	if r.verdict.Outcome != record.Opening {
		t.Capacity = l.capacity(latest.Capacity, wanted+min(r.verdict.Unrecovered, MaxClients))
	}
	if overflows(wanted, t.Capacity) {
		t.Chance = uint32(max(1, int64(t.Capacity)*record.Certain/int64(wanted)))
	}
	round := l.first + uint64(len(l.rounds))
	for i, s := range l.servers {
		if round <= s.keyRound+maxKeyAge {
			t.SealingKeys[i] = s.key
		}
	}
	return t
}

// demand estimates how many clients had a post, from how many sent one.
//
// It cannot be more than all of them. Without that bound, spammers who ignore
// the chance would be scaled up by it round after round, until it was nil and
// only they could post.
func demand(v *record.Verdict, chance uint32) int {
	return int(min(int64(v.Count)*record.Certain/int64(max(chance, 1)), int64(v.Participants), MaxClients))
}

// overflows reports whether posts exceed 1.2 times capacity. The margin keeps
// a steady load at capacity from growing the table.
func overflows(posts, capacity int) bool { return 5*posts > 6*capacity }

// capacity grows at once and shrinks by a quarter a round. Above the
// federation's own capacity it follows the need down: every client pays for
// the table in every round, and one burst must not leave it large for good.
func (l *Ledger) capacity(now, needed int) int {
	switch {
	case overflows(needed, now):
		return min(needed, l.fed.Ceiling)
	case 2*needed < now:
		return max(3*now/4, l.fed.QuietCapacity)
	case needed < now && now > l.fed.Capacity:
		return max(3*now/4, needed, l.fed.Capacity)
	}
	return now
}

// deadline keeps the cadence, unless that would leave the round less than a
// whole period from now.
func (l *Ledger) deadline(previous time.Time) time.Time {
	period := l.fed.Period.Milliseconds()
	soonest := (l.now.UnixMilli() + 2*period - 1) / period * period
	return time.UnixMilli(max(previous.UnixMilli()+period, soonest)).UTC()
}
