package ledger

import (
	"crypto/ed25519"

	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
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

// noteAdmission is called for each admitted client. Two rounds are open at once, so the earlier
// may admit a client after the later.
func (l *Ledger) noteAdmission(round uint64, m receipt.SubmissionID) {
	if c := l.client(m.Client); l.remembers && round > c.last.Round {
		c.last = m.In(round)
	}
}

// oldHoldings are the Holdings of a program that remembered no admissions. Servers that are
// upgraded replay them from different snapshots, so they must leave no more trace now than they did then.
type oldHoldings Holdings

func (oldHoldings) kind() uint8 { return 1 }

func (e oldHoldings) serialize(c *coder.Coder) Statement {
	return oldHoldings(Holdings(e).serialize(c).(Holdings))
}

func (e oldHoldings) check(l *Ledger, from int) error {
	if l.remembers {
		return errNoEffect
	}
	return Holdings(e).check(l, from)
}

func (e oldHoldings) apply(l *Ledger, from int) { Holdings(e).count(l, from) }
