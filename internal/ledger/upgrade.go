package ledger

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// Upgraded servers replay an older program's blocks, from different snapshots. So a rule that such a
// program lacked begins at a block that it cannot have written. See "Newer rules" in docs/protocol.md.

// Upgrade says that the server knows the rules of the protocol lanternwall/4. It counts only if
// three servers say so in one block. Fewer leave no trace, because two liars may have put theirs in
// a block of an older program, which skipped them.
type Upgrade struct{}

func (Upgrade) kind() uint8                        { return 25 }
func (e Upgrade) serialize(*coder.Coder) Statement { return e }
func (Upgrade) check(l *Ledger, _ int) error       { return effectIf(!l.Upgraded()) }
func (Upgrade) apply(*Ledger, int)                 {}

// Upgraded reports whether some block has had [Upgrade] from three servers.
func (l *Ledger) Upgraded() bool { return l.upgradedFrom != 0 }

// countUpgrades is called before a block's statements are applied.
func (l *Ledger) countUpgrades(statements []Signed) {
	var servers serverSet
	for _, s := range statements {
		if _, is := s.Statement.(Upgrade); is && l.checkStatement(s) == nil {
			servers |= setOf(s.From)
		}
	}
	if servers.size() > federation.Faulty {
		l.upgradedFrom = l.firstRound + uint64(max(len(l.rounds), 2)) // an era's first two rounds have no terms
	}
}
