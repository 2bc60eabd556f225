package ledger

import (
	"slices"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// SliceSize is how many participants one slice of a widening has.
const SliceSize = 2048

// SetSliceSize is for a simulation whose slices are smaller than [SliceSize]. No snapshot has it.
func (l *Ledger) SetSliceSize(participants int) { l.sliceSize = participants }

// Commit gives the hash of the server's product share for one reveal of a factored or rescued round. It counts
// from the close until the round has ended. It names no verdict, because honest servers all convict alike.
type Commit struct {
	Round  uint64
	Reveal int // 0 is the sheet; then come the slices of the widening, and the wider sheets
	Hash   [32]byte
}

func (Commit) kind() uint8 { return 9 }

func (e Commit) serialize(c *coder.Coder) Statement {
	c.Uint64(&e.Round)
	coder.Number(c, &e.Reveal, 2)
	c.Fixed(e.Hash[:])
	return e
}

// A Commitment is one server's hash: the first from that server that counted.
type Commitment struct {
	Server int
	Hash   [32]byte
}

// commitments has each reveal's hashes in log order, at most one of each server. Check k of a reveal
// verifies the shares behind the first k hashes, and its coin is opened once there are k. So a hash is
// never replaced, and nothing is inserted before it.
type commitments [][]Commitment

func (m commitments) of(reveal int) []Commitment {
	if reveal >= len(m) {
		return nil
	}
	return slices.Clip(m[reveal])
}

// Commitments returns the servers' hashes for one reveal, in log order. The list only grows until the
// round has ended, and is empty from then on.
func (r View) Commitments(reveal int) []Commitment { return commitments(r.Commits).of(reveal) }

// maxReveals returns how many reveals a closed round can have, whoever is convicted.
func (l *Ledger) maxReveals(r *round) int {
	if r.closedAt.IsZero() {
		return 0
	}
	return 2 + (r.admitted()+l.sliceSize-1)/l.sliceSize
}

func (e Commit) check(l *Ledger, from int) error {
	r := l.findRound(e.Round, 0, l.numClosed)
	isOwn := func(c Commitment) bool { return c.Server == from }
	return effectIf(r != nil && !r.ended() && e.Reveal < l.maxReveals(r) && !slices.ContainsFunc(r.commitments.of(e.Reveal), isOwn))
}

func (e Commit) apply(l *Ledger, from int) {
	r := l.findRound(e.Round, 0, l.numClosed)
	r.commitments = append(r.commitments, make(commitments, max(e.Reveal+1-len(r.commitments), 0))...)
	r.commitments[e.Reveal] = append(r.commitments[e.Reveal], Commitment{from, e.Hash})
}

func (m *commitments) serialize(c *coder.Coder) {
	coder.List(c, (*[][]Commitment)(m), 1<<16, 4, func(list *[]Commitment) {
		var seen serverSet
		coder.List(c, list, federation.Size, 1, func(p *Commitment) {
			coder.Number(c, &p.Server, 1)
			c.Fixed(p.Hash[:])
			c.Require(1 <= p.Server && p.Server <= federation.Size && !seen.has(p.Server))
			if !c.Failed() {
				seen |= setOf(p.Server)
			}
		})
	})
}
