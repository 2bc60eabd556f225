package traitor

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// tableAttacks is the part of a traitor that depends on the kind of table.
type tableAttacks interface {
	// steps returns how many steps have shares, and one that follows the verdict.
	steps() (all, texts int)
	// convicts reports whether what is opened at a step can convict a client.
	convicts(step uint32) bool
	// falseShare moves a share onto a wrong polynomial. That polynomial still passes through the
	// shares of as many honest servers as it can, taken from the start of through. Both colluders
	// use the same polynomial. In odd rounds only the end of the share is wrong.
	falseShare(round uint64, m *wire.Share, through []int) []byte

	claimSize() int
	// forge returns a malformed submission in the name of a client, under a dealing of this server's.
	forge(round uint64, client uint32, terms record.Terms) *submission.Draft
	// forgeContributions returns what goes in a batch of forgeries beside those.
	forgeContributions(round uint64, terms record.Terms) []*submission.Submission

	// observe is called with each true share, or part of a product share, that the wrapped server
	// sends or receives.
	observe(round uint64, from int, m wire.Message)
	// rewrite and interceptStatement see a message, under one kind of attack, or a statement before
	// the common code does. They report whether they have handled it.
	rewrite(c *peerConn, kind string, m wire.Message) ([]wire.Message, bool)
	interceptStatement(e ledger.Statement) bool
}

var tableAttacksByKind = map[federation.Tables]func(*traitor) tableAttacks{
	federation.Factored: newFactored, federation.Whole: newWhole,
}

// terms returns a round's terms, once the wrapped server has published them.
func (t *traitor) terms(round uint64) (record.Terms, bool) {
	if before := t.published(round - 2); before != nil {
		return before.Next, true
	}
	return record.Terms{}, false
}
