package ledger

import (
	"crypto/sha256"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// A round's tags say how many posts it has. If two liars could read that count and then have the
// round given up, they could try one crowd after another until they knew a post's sender. So no
// share of the tags leaves a server until five have said Audited, and from then on the round cannot
// be given up. See "Opening the tags" in docs/protocol.md.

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
	return effectIf(r != nil && !r.audited() && r.auditHashes[from-1] == [32]byte{})
}

func (e Audited) apply(l *Ledger, from int) { l.undecidedRound(e.Round).auditHashes[from-1] = e.Hash }

// A Fact is something that the log fixes about a round, and on which a share depends.
// See "Witnessing" in docs/protocol.md.
type Fact uint8

const (
	FactClose   Fact = iota // the terms, and who is admitted
	FactAudit               // the audit's result, and so that the round cannot be given up
	FactVerdict             // a verdict to publish
	FactTags                // the first five hashes of the tags; then the first six, and all seven

	FactTexts = FactTags + 3 // the same for the texts
	NumFacts  = FactTexts + 3
)

// HashFact returns the hash of a fact, if the view has that fact. The hash of FactClose takes time
// in proportion to the crowd.
func (r View) HashFact(f Fact) (hash [32]byte, known bool) {
	encoded := coder.Append([]byte("lanternwall/v1 ledger fact"), func(c *coder.Coder) {
		c.Uint64(&r.Number)
		coder.Number(c, &f, 1)
		switch f {
		case FactClose:
			if known = !r.Closed.IsZero(); known {
				serializeTerms(c, &r.Terms)
				serializeBuckets(c, &r.Buckets)
			}
		case FactAudit:
			known = r.Audited()
			c.Fixed(r.AuditHash[:])
		case FactVerdict:
			if known = r.Verdict != nil && r.Verdict.Outcome == record.Published; known {
				verdict := *r.Verdict
				serializeVerdict(c, &verdict)
			}
		default:
			list, count := r.Tags, federation.Quorum+int(f-FactTags)
			if f >= FactTexts {
				list, count = r.Texts, federation.Quorum+int(f-FactTexts)
			}
			known = len(list) >= count
			for _, e := range list[:min(count, len(list))] {
				coder.Number(c, &e.Server, 1)
				c.Fixed(e.Hash[:])
			}
		}
	})
	return sha256.Sum256(encoded), known
}
