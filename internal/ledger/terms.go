package ledger

import (
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/record"
)

// KeyRounds returns for how many rounds a working server's sealing key is its newest.
func KeyRounds(fed *federation.Federation) uint64 { return fed.WithinAnHour(maxKeyRounds) }

// keyLives is for how many times [KeyRounds] the terms may name a sealing key.
// A server that is down can neither replace nor erase
// its key, and the key on its disk must not decrypt every round of a long outage.
const keyLives = 3

const (
	maxKeyRounds = 10
	maxKeyAge    = keyLives * maxKeyRounds
)

// nextTerms returns the terms of the round two after r, which has just become
// final (docs/protocol/ledger.md, "Terms").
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
		t.Capacity = l.sizer.next(l.fed, r.verdict, newest.Capacity)
	}
	for i, s := range l.servers {
		if round <= s.keyRound+keyLives*KeyRounds(l.fed) {
			t.SealingKeys[i] = s.key
		}
	}
	return t
}

// deadline keeps the cadence, unless that would leave the round less than a
// whole period from now.
func (l *Ledger) deadline(previous time.Time) time.Time {
	period, pace := l.fed.Period.Milliseconds(), l.fed.Pace().Milliseconds()
	soonest := (l.now.UnixMilli() + period + pace - 1) / pace * pace
	return time.UnixMilli(max(previous.UnixMilli()+period, soonest)).UTC()
}
