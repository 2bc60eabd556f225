package ledger

import "github.com/lanternwall/lanternwall/internal/sys/coder"

// A whole table's tags say how many posts it has. If two liars could read that count and then have the
// round given up, they could try one crowd after another until they knew a post's sender. So no
// share of the tags leaves a server until five have said Audited, and from then on the round cannot
// be given up. See "Opening the tags" in docs/protocol/round.md.
// A factored round reveals nothing before its verdict, and has no Audited.

// Audited says that the server has audited a round's clients, that the crowd is large enough, and
// that it has the audit's result on disk. That result and the seeds are all that the tags need.
type Audited struct {
	Round uint64
	Hash  [32]byte // the SHA-256 of the result
}

func (Audited) kind() uint8 { return 15 }

func (e Audited) serialize(c *coder.Coder) Statement {
	c.Uint64(&e.Round)
	c.Fixed(e.Hash[:])
	c.Require(e.Hash != [32]byte{})
	return e
}

// audited reports whether five servers have given one result of an undecided round's audit.
func (r *round) audited() bool { return r.auditHashes.agreed() != [32]byte{} }

func (e Audited) check(l *Ledger, from int) error {
	r := l.undecidedRound(e.Round)
	return effectIf(!l.factored() && r != nil && !r.audited() && r.auditHashes[from-1] == [32]byte{})
}

func (e Audited) apply(l *Ledger, from int) { l.undecidedRound(e.Round).auditHashes[from-1] = e.Hash }
