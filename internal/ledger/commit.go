package ledger

import (
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// CommitTags gives the hash of the server's point of a round's table of tags.
// It is taken from the close to the verdict.
type CommitTags struct {
	Round uint64
	Hash  [32]byte
}

// CommitTexts gives the hash of the server's point of a round's table of texts.
// That table depends on the verdict, so the statement names a [VerdictVote.Ballot], and
// counts only if that ballot wins. It may be posted before the verdict or
// after, whether or not the server's own vote was taken.
type CommitTexts struct {
	Round        uint64
	Ballot, Hash [32]byte
}

// A Commitment is the first hash of one server that counted.
type Commitment struct {
	Server int
	Hash   [32]byte
}

// commitments holds a round's hashes in log order, at most one of each server
// in each list. Check k of a table judges the first k, and its coin is opened
// once there are k. So nothing may ever be put in front of a hash, or replace it.
type commitments struct {
	tags  []Commitment
	early []early      // of the texts, until the verdict
	texts []Commitment // from the verdict on
}

// An early commitment waits to see whether its ballot wins.
type early struct {
	Commitment
	ballot [32]byte
}

func hasCommitted(list []Commitment, server int) bool {
	return slices.ContainsFunc(list, func(c Commitment) bool { return c.Server == server })
}

func (e CommitTags) check(l *Ledger, from int) error {
	r := l.auditing(e.Round)
	return effectIf(l.factored() && r != nil && !hasCommitted(r.tags, from))
}

func (e CommitTags) apply(l *Ledger, from int) {
	r := l.auditing(e.Round)
	r.tags = append(r.tags, Commitment{from, e.Hash})
}

func (e CommitTexts) check(l *Ledger, from int) error {
	switch r := l.find(e.Round, 0, l.closed); {
	case !l.factored() || r == nil:
		return errNoEffect
	case r.verdict == nil:
		return effectIf(!slices.ContainsFunc(r.early, func(c early) bool { return c.Server == from }))
	default:
		return effectIf(!hasCommitted(r.texts, from) && l.opensTexts(e.Round, *r.verdict, e.Ballot))
	}
}

func (e CommitTexts) apply(l *Ledger, from int) {
	if r, c := l.find(e.Round, 0, l.closed), (Commitment{from, e.Hash}); r.verdict == nil {
		r.early = append(r.early, early{c, e.Ballot})
	} else {
		r.texts = append(r.texts, c)
	}
}

// opensTexts reports whether ballot is that of the round's verdict, and the
// round has texts to open.
func (l *Ledger) opensTexts(round uint64, verdict record.Verdict, ballot [32]byte) bool {
	return verdict.Outcome == record.Published && ballot == VerdictVote{round, verdict}.Ballot(l.fed)
}

// settle returns a round's commitments as they are once it has its verdict. A
// server whose ballot lost may commit again, behind all the others.
func (l *Ledger) settle(c commitments, round uint64, verdict record.Verdict) commitments {
	settled := commitments{tags: c.tags}
	for _, e := range c.early {
		if l.opensTexts(round, verdict, e.ballot) {
			settled.texts = append(settled.texts, e.Commitment)
		}
	}
	return settled
}

func (m *commitments) walk(c *coder.Coder, decided bool) {
	var seen set
	one := func(p *Commitment) {
		coder.Number(c, &p.Server, 1)
		c.Fixed(p.Hash[:])
		if c.Require(1 <= p.Server && p.Server <= federation.Size && !seen.has(p.Server)); !c.Failed() {
			seen |= only(p.Server)
		}
	}
	coder.List(c, &m.tags, federation.Size, 1, one)
	if seen = 0; decided {
		coder.List(c, &m.texts, federation.Size, 1, one)
		return
	}
	coder.List(c, &m.early, federation.Size, 1, func(e *early) {
		one(&e.Commitment)
		c.Fixed(e.ballot[:])
	})
}
