package ledger

import (
	"time"

	"github.com/lanternwall/lanternwall/record"
)

// maxKeyAge is for how many rounds the terms may name a sealing key. A working
// server replaces its key within ten rounds. A server that is down can neither replace nor erase
// its key, and the key on its disk must not decrypt every round of a long outage.
const maxKeyAge = 30

// nextTerms returns the terms of the round two after r, which has just become
// final (docs/protocol.md, "Terms").
func (l *Ledger) nextTerms(r *round) record.Terms {
	round := l.firstRound + uint64(len(l.rounds))
	if l.inNextEra(round) {
		return record.Terms{}
	}
	newest := l.rounds[len(l.rounds)-1].terms // of the round after r
	t := record.Terms{Deadline: l.deadline(newest.Deadline), Chance: record.Certain}
	if round == l.freshRound {
		t.Deadline = l.deadline(time.Time{})
	}
	if !l.factored() {
		t.Capacity, t.Chance = l.sizer.next(l.fed, r.verdict, r.terms, newest)
		if r.verdict.Outcome == record.Opening {
			t.Capacity = max(t.Capacity, l.lastCapacity)
		}
	}
	for i, s := range l.servers {
		if round <= s.keyRound+maxKeyAge {
			t.SealingKeys[i] = s.key
		}
	}
	return t
}

// deadline keeps the cadence, unless that would leave the round less than a
// whole period from now.
func (l *Ledger) deadline(previous time.Time) time.Time {
	period := l.fed.Period.Milliseconds()
	soonest := (l.now.UnixMilli() + 2*period - 1) / period * period
	return time.UnixMilli(max(previous.UnixMilli()+period, soonest)).UTC()
}
