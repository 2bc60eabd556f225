package ledger

import (
	"crypto/ed25519"
	"slices"

	"github.com/lanternwall/lanternwall/internal/receipt"
)

// This file remembers each member's last admission. That is how a client learns that its folder
// is an old copy (docs/protocol.md, "An old or copied folder").

// LastAdmission returns the latest round that admitted a key, under whatever number. Before the ledger
// remembers any, it looks in the undecided rounds. That is slow, but changes no state.
func (l *Ledger) LastAdmission(key ed25519.PublicKey) receipt.Admission {
	i, ok := indexOfKey(l.clientByKey, key)
	if !ok {
		return receipt.Admission{}
	}
	c := &l.clients[i]
	last := c.last
	if !l.remembers {
		l.eachUndecidedAdmission(func(round uint64, m receipt.SubmissionID) {
			if l.client(m.Client) == c {
				last = m.In(round)
			}
		})
	}
	return last
}

// noteAdmission is called for each admitted submission. Two rounds are open at once, so the earlier
// may admit a client after the later.
func (l *Ledger) noteAdmission(round uint64, m receipt.SubmissionID) {
	if c := l.client(m.Client); l.remembers && c != nil && round > c.last.Round {
		c.last = m.In(round)
	}
}

// beginRemembering notes the admissions to the undecided rounds, and has all admissions noted from
// now on. An older program's blocks must leave no more trace now than they did then, so this waits
// for [Ledger.CountsAudits]. No post comes out of a round before it is audited.
func (l *Ledger) beginRemembering() {
	l.remembers = true
	l.eachUndecidedAdmission(l.noteAdmission)
}

// eachUndecidedAdmission visits the submissions that the undecided rounds have admitted, the earlier round first.
func (l *Ledger) eachUndecidedAdmission(visit func(round uint64, m receipt.SubmissionID)) {
	for i := l.numDecided(); i < len(l.rounds); i++ {
		r := l.rounds[i]
		for _, bucket := range append(slices.Clip(r.buckets), r.newlyAdmitted) {
			for _, m := range bucket {
				visit(l.firstRound+uint64(i), m)
			}
		}
	}
}
