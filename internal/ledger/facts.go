package ledger

import (
	"crypto/sha256"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/record"
)

// A Fact is something that the log fixes about a round, and on which a share depends.
// See "Witnessing" in docs/protocol/round.md.
type Fact uint32

const (
	FactClose   Fact = iota // the terms, who is admitted, and the table's shape
	FactAudit               // with whole tables: the audit's result, and so that the round cannot be given up
	FactVerdict             // a verdict to publish
	firstCheckFact
)

// checksPerReveal counts the checks of the first five hashes, the first six, and all seven.
const checksPerReveal = federation.Faulty + 1

// CheckFact returns the fact for check k of a reveal: its first k hashes. k is 5, 6 or 7.
func CheckFact(reveal, k int) Fact {
	return firstCheckFact + Fact(checksPerReveal*reveal+k-federation.Quorum)
}

// NumFacts bounds the facts of a closed round.
func (r View) NumFacts() Fact { return CheckFact(r.MaxReveals, federation.Quorum) }

// A Basis is what a server's shares depend on, beyond the ledger. Two honest servers that differ in it
// must not witness each other: two liars could then have one mask opened under two challenges.
type Basis struct {
	Shape  []byte   // of the table, as this program has it
	Sheets int      // how many sheets the widening has; zero until this server has accepted the first sheet
	Sheet  [32]byte // the hash of that sheet
}

// HashFact returns the hash of a fact, if the view and the basis have that fact. The hash of FactClose
// takes time in proportion to the crowd.
func (r View) HashFact(f Fact, basis Basis) (hash [32]byte, known bool) {
	encoded := coder.Append([]byte("lanternwall/v1 ledger fact"), func(c *coder.Coder) {
		c.Uint64(&r.Number)
		coder.Number(c, &f, 4)
		switch f {
		case FactClose:
			if known = !r.Closed.IsZero(); known {
				serializeTerms(c, &r.Terms)
				serializeBuckets(c, &r.Buckets)
				c.Bytes(&basis.Shape, coder.Any)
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
			reveal, k := int(f-firstCheckFact)/checksPerReveal, federation.Quorum+int(f-firstCheckFact)%checksPerReveal
			if reveal == 0 {
				basis = Basis{Sheets: 1}
			}
			list := r.Commitments(reveal)
			known = len(list) >= k && basis.Sheets > 0
			coder.Number(c, &basis.Sheets, 4)
			c.Fixed(basis.Sheet[:])
			for _, e := range list[:min(k, len(list))] {
				coder.Number(c, &e.Server, 1)
				c.Fixed(e.Hash[:])
			}
		}
	})
	return sha256.Sum256(encoded), known
}
