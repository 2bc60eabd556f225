package ledger

import (
	"crypto/ed25519"

	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/submission"
)

// This file remembers each member's last admission. That is how a client learns that its folder
// is an old copy (docs/protocol/client.md, "An old or copied folder").

// LastAdmission returns the latest round that admitted a key, under whatever number.
func (l *Ledger) LastAdmission(key ed25519.PublicKey) submission.Admission {
	i, ok := l.memberWithKey(key)
	if !ok {
		return submission.Admission{}
	}
	return *l.latest.at(i)
}

// noteAdmission is called for each admitted client. Two rounds are open at once, so the earlier
// may admit a client after the later.
func (l *Ledger) noteAdmission(round uint64, item *batch.Item) {
	if last := l.latest.edit(l.leases.at(item.Client - 1).member); round > last.Round {
		*last = submission.Admission{Round: round, Header: item.Name}
	}
}
