package ledger

import (
	"math"

	"github.com/lanternwall/lanternwall/internal/batch"
)

// Headroom is by how many dealings an entry's items may outweigh all that the round has admitted. It is more
// than a fifth of a crowd of 500,000, and is how many members it takes to hold an entry back with junk.
const Headroom = 1 << 17

// SetHeadroom is for a test with fewer members than [Headroom]. No snapshot has it.
func (l *Ledger) SetHeadroom(dealings int) { l.headroom = dealings }

// Allowance returns the weight of the items that an entry has named in a round, and the weight from which
// its rosters are refused. That counts what came by any entry, since clients who try again can bring one the
// whole crowd. It never falls while the round is open, and is unlimited otherwise.
func (l *Ledger) Allowance(round uint64, entry int) (named, allowed int) {
	r := l.unclosedRound(round)
	if r == nil {
		return 0, math.MaxInt
	}
	return r.namedWeight[entry-1], r.admittedWeight + l.headroom*batch.Weight(false)
}
