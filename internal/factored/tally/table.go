package tally

import (
	"crypto/subtle"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/lanternwall/lanternwall/internal/factored/audit"
	"github.com/lanternwall/lanternwall/internal/factored/bulk"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/reveal"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/submission"
)

// A Payload is what a table's cells hold.
type Payload uint8

const (
	Tags Payload = iota
	Texts
)

// Size returns the length of one cell.
func (p Payload) Size() int { return [...]int{Tags: table.TagSize, Texts: table.TextSize}[p] }

// Check k judges the first k hashes of points in the log.
const (
	FirstCheck = share.Quorum
	LastCheck  = submission.Servers
	Checks     = LastCheck - FirstCheck + 1
)

// A Table is one of the two that a round reveals: the sum, over the participants, of
// their shifted picks times a payload.
type Table struct {
	Payload Payload
	Width   table.Width

	round        *Round
	participants []participant
}

type participant struct {
	*share.Share
	shift gf.Element
}

// Table returns the table of a payload, without the clients at some places, which are
// in ascending order. The table of tags is as wide as the round's.
func (a *Audit) Table(p Payload, w table.Width, convicted []int) *Table {
	t := &Table{Payload: p, Width: w, round: a.round}
	for i, s := range a.round.Clients {
		if _, found := slices.BinarySearch(convicted, i); !found {
			t.participants = append(t.participants, participant{s, a.challenge.Shifts[i]})
		}
	}
	return t
}

// Size returns the length of the table, and of a point.
func (t *Table) Size() int { return t.Payload.Size() * t.Width.Cells() }

// hash binds some bytes to a purpose, to the table, and to a server, pair or check.
func (t *Table) hash(label string, index int, b []byte) [32]byte {
	name := binary.BigEndian.AppendUint32([]byte{byte(t.Payload)}, uint32(t.Width))
	return t.round.hash(label, append(name, byte(index)), b)
}

// Hash returns the hash by which a server commits to its point.
func (t *Table) Hash(server int, point []byte) [32]byte { return t.hash(labelPoint, server, point) }

// factors is one core's room for the shares of a run of participants.
type factors struct{ picks, payloads, scratch []byte }

func (t *Table) newFactors() *factors {
	return &factors{make([]byte, batch*t.Width.Cells()), make([]byte, batch*t.Payload.Size()), make([]byte, t.round.Width.SelectorsSize())}
}

func (f *factors) erase() { clear(f.picks); clear(f.payloads) }

// expand returns the shares of some participants' picks, one after another, and those
// of their payloads.
func (t *Table) expand(f *factors, run []participant) (picks, payloads []byte) {
	payloads = f.payloads[:0]
	for i, p := range run {
		p.Selectors(place(f.picks, i, t.Width.Cells()), f.scratch, p.shift)
		if t.Payload == Tags {
			payloads = audit.Tag(payloads, p.Share, p.shift)
		} else {
			payloads = append(payloads, p.Text[:]...)
		}
	}
	return f.picks[:len(run)*t.Width.Cells()], payloads
}

// ProductShare returns the server's veiled point.
func (t *Table) ProductShare() []byte {
	point := make([]byte, t.Size())
	var mu sync.Mutex
	add := func(part []byte) {
		mu.Lock()
		defer mu.Unlock()
		subtle.XORBytes(point, point, part)
		clear(part)
	}
	spread(len(t.participants), batch, func(mine runs) {
		part, f := make([]byte, len(point)), t.newFactors()
		defer f.erase()
		for from, to := range mine {
			picks, payloads := t.expand(f, t.participants[from:to])
			bulk.AddProducts(part, payloads, picks, to-from)
		}
		add(part)
	})
	pairs := submission.PairsOf(t.round.Server)
	spread(len(pairs), 4, func(mine runs) {
		part, streams := make([]byte, len(point)), make([]byte, 2*len(point))
		for from, to := range mine {
			for i := from; i < to; i++ {
				sum := t.round.total(func(s *share.Share) []byte { return s.ZeroKeys[i][:] })
				key := t.hash(labelVeil, int(pairs[i]), sum)
				gf.AddStream(streams, &key)
				reveal.AddZeroShare(part, streams, pairs[i], t.round.Server)
				clear(streams)
				clear(sum)
			}
		}
		add(part)
	})
	return point
}

// triple returns the number of check k's triple. Its coin is the one after. They follow
// from the payload and k alone, so no restart or order of events can use one twice.
func (t *Table) triple(k int) int { return int(t.Payload)*Checks + k - FirstCheck }

// Coin returns the share of check k's coin.
func (t *Table) Coin(k int) []byte { return t.round.coin(1 + t.triple(k)) }

// A Check is a check whose coin has been opened.
type Check struct {
	*reveal.Check
	table  *Table
	triple int
}

// Check returns the check k that an opened coin gives.
func (t *Table) Check(k int, coin claim.Coin) *Check {
	check := reveal.NewCheck(t.hash(labelCheck, k, coin[:]), t.Width.Cells(), t.Payload.Size())
	return &Check{check, t, t.triple(k)}
}

func (c *Check) tripleOf(i int) reveal.Triple {
	s := c.table.participants[i]
	return reveal.Triple{A: s.A[c.triple], B: s.B[c.triple], C: s.C[c.triple]}
}

// Blinded returns the shares of every participant's two blinded factors.
func (c *Check) Blinded() []byte {
	blinded := make([]byte, len(c.table.participants)*reveal.FactorsSize)
	spread(len(c.table.participants), batch, func(mine runs) {
		f := c.table.newFactors()
		defer f.erase()
		for from, to := range mine {
			picks, payloads := c.table.expand(f, c.table.participants[from:to])
			out := blinded[from*reveal.FactorsSize:][:0]
			for i := range to - from {
				out = c.Factors(out, place(picks, i, len(c.R)), place(payloads, i, len(c.Gamma)), c.tripleOf(from+i))
			}
		}
	})
	return blinded
}

// SketchShare returns the share of the true table's fingerprint, given the opened factors.
func (c *Check) SketchShare(blinded []byte) []byte {
	var sum gf.Element
	for i := range c.table.participants {
		sum ^= c.tripleOf(i).Product(place(blinded, i, reveal.FactorsSize))
	}
	return gf.Append(nil, sum)
}
