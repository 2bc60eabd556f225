package ledger

import (
	"crypto/ed25519"
	"slices"

	"github.com/lanternwall/lanternwall/internal/receipt"
)

// This file remembers each member's last admission. That is how a client learns that its folder
// is an old copy (docs/protocol.md, "An old or copied folder").

// LastAdmission returns the latest round that admitted a key, under whatever number.
func (l *Ledger) LastAdmission(key ed25519.PublicKey) receipt.Admission {
	i, ok := indexOfKey(l.clientByKey, key)
	if !ok {
		return receipt.Admission{}
	}
	return l.clients[i].last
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
	for i := l.numDecided(); i < len(l.rounds); i++ {
		for _, m := range slices.Concat(slices.Concat(l.rounds[i].buckets...), l.rounds[i].newlyAdmitted) {
			l.noteAdmission(l.firstRound+uint64(i), m)
		}
	}
}
