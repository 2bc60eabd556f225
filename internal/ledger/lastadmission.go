package ledger

import (
	"crypto/ed25519"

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
	if c := l.client(m.Client); c != nil && round > c.last.Round {
		c.last = m.In(round)
	}
}
