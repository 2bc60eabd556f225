package ledger

import (
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// maxKeyAge is for how many rounds the terms may name a sealing key. A working
// server replaces its key within ten rounds. A server that is down can neither replace nor erase
// its key, and the key on its disk must not decrypt every round of a long outage.
const maxKeyAge = 30

// A tableSizer is the part of the terms that depends on the kind of table.
type tableSizer interface {
	// next is called once for each verdict, in order, with the terms of the decided
	// round N (own) and of round N+1 (newest). It sizes round N+2.
	next(v *record.Verdict, own, newest record.Terms) (capacity int, chance uint32)
	// serialize writes the sizer's state to a snapshot, or reads it.
	serialize(*coder.Coder)
}

func newSizer(fed *federation.Federation) tableSizer {
	if fed.Tables == federation.Factored {
		return &factoredSizer{minWidth: fed.LeastWidth()}
	}
	return &wholeSizer{fed: fed}
}

// nextTerms returns the terms of the round two after r, which has just been
// decided (docs/protocol.md, "Terms").
func (l *Ledger) nextTerms(r *round) record.Terms {
	round := l.firstRound + uint64(len(l.rounds))
	if l.inNextEra(round) {
		return record.Terms{}
	}
	newest := l.rounds[len(l.rounds)-1].terms // of the round after r
	t := record.Terms{Deadline: l.deadline(newest.Deadline)}
	if round == l.freshRound {
		t.Deadline = l.deadline(time.Time{})
	}
	t.Capacity, t.Chance = l.sizer.next(r.verdict, r.terms, newest)
	if r.verdict.Outcome == record.Opening {
		t.Capacity = max(t.Capacity, l.lastCapacity)
	}
	if l.factored() { // room for a post from every member
		t.Capacity = max(t.Capacity, federation.WidthForMembers(l.Clients()))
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
