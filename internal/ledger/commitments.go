package ledger

import (
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// CommitTags gives the hash of the server's product share of a round's table of tags.
// The ledger accepts it from the close to the verdict.
type CommitTags struct {
	Round uint64
	Hash  [32]byte
}

// CommitTexts gives the hash of the server's product share of a round's table of texts.
// That table depends on the verdict, so the statement names a [VerdictVote.Ballot], and
// counts only if that ballot wins. It may be submitted before the verdict or
// after, whether or not the server's own vote was counted.
type CommitTexts struct {
	Round        uint64
	Ballot, Hash [32]byte
}

// A Commitment is one server's hash: the first from that server that counted.
type Commitment struct {
	Server int
	Hash   [32]byte
}

// commitments holds a round's hashes in log order, at most one of each server
// in each list. Check k of a table verifies the shares behind the first k hashes, and its
// coin is opened once there are k. So a hash is never replaced, and nothing is inserted before it.
type commitments struct {
	tags       []Commitment
	earlyTexts []earlyCommitment // until the verdict
	texts      []Commitment      // from the verdict on
}

// An earlyCommitment is a hash of texts that came before the verdict. It counts if its ballot wins.
type earlyCommitment struct {
	Commitment
	ballot [32]byte
}

func hasCommitted(list []Commitment, server int) bool {
	return slices.ContainsFunc(list, func(c Commitment) bool { return c.Server == server })
}

func (e CommitTags) check(l *Ledger, from int) error {
	r := l.undecidedRound(e.Round)
	return effectIf(l.factored() && r != nil && !hasCommitted(r.tags, from))
}

func (e CommitTags) apply(l *Ledger, from int) {
	r := l.undecidedRound(e.Round)
	r.tags = append(r.tags, Commitment{from, e.Hash})
}

func (e CommitTexts) check(l *Ledger, from int) error {
	switch r := l.findRound(e.Round, 0, l.numClosed); {
	case !l.factored() || r == nil:
		return errNoEffect
	case r.verdict == nil:
		return effectIf(!slices.ContainsFunc(r.earlyTexts, func(c earlyCommitment) bool { return c.Server == from }))
	default:
		return effectIf(!hasCommitted(r.texts, from) && l.opensTexts(e.Round, *r.verdict, e.Ballot))
	}
}

func (e CommitTexts) apply(l *Ledger, from int) {
	if r, c := l.findRound(e.Round, 0, l.numClosed), (Commitment{from, e.Hash}); r.verdict == nil {
		r.earlyTexts = append(r.earlyTexts, earlyCommitment{c, e.Ballot})
	} else {
		r.texts = append(r.texts, c)
	}
}

// opensTexts reports whether ballot is that of the round's verdict, and the
// round has texts to open.
func (l *Ledger) opensTexts(round uint64, verdict record.Verdict, ballot [32]byte) bool {
	return verdict.Outcome == record.Published && ballot == VerdictVote{round, verdict}.Ballot(l.fed)
}

// commitmentsAfterVerdict returns a round's commitments as they are once it has its verdict. A
// server whose ballot lost may commit again, behind all the others.
func (l *Ledger) commitmentsAfterVerdict(c commitments, round uint64, verdict record.Verdict) commitments {
	settled := commitments{tags: c.tags}
	for _, e := range c.earlyTexts {
		if l.opensTexts(round, verdict, e.ballot) {
			settled.texts = append(settled.texts, e.Commitment)
		}
	}
	return settled
}

func (m *commitments) serialize(c *coder.Coder, decided bool) {
	var seen serverSet
	serializeOne := func(p *Commitment) {
		coder.Number(c, &p.Server, 1)
		c.Fixed(p.Hash[:])
		c.Require(1 <= p.Server && p.Server <= federation.Size && !seen.has(p.Server))
		if !c.Failed() {
			seen |= setOf(p.Server)
		}
	}
	coder.List(c, &m.tags, federation.Size, 1, serializeOne)
	seen = 0
	if decided {
		coder.List(c, &m.texts, federation.Size, 1, serializeOne)
		return
	}
	coder.List(c, &m.earlyTexts, federation.Size, 1, func(e *earlyCommitment) {
		serializeOne(&e.Commitment)
		c.Fixed(e.ballot[:])
	})
}
