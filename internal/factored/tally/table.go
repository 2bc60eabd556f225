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

// Check k verifies the product shares whose hashes are the first k in the log.
const (
	FirstCheck = share.Quorum
	LastCheck  = submission.Servers
	Checks     = LastCheck - FirstCheck + 1
)

// A Table is one of the two that a round reveals: the sum, over the participants, of
// their shifted selectors times a payload.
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

// Table returns the table of a payload, without the clients at some indices, which are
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

// Size returns the length of the table, and of a product share.
func (t *Table) Size() int { return t.Payload.Size() * t.Width.Cells() }

// hash binds some bytes to a purpose, to the table, and to a server, pair or check.
func (t *Table) hash(label string, index int, b []byte) [32]byte {
	name := binary.BigEndian.AppendUint32([]byte{byte(t.Payload)}, uint32(t.Width))
	return t.round.hash(label, append(name, byte(index)), b)
}

// Hash returns the hash by which a server commits to its product share.
func (t *Table) Hash(server int, productShare []byte) [32]byte {
	return t.hash(labelProductShare, server, productShare)
}

// factorBuffers is one core's memory for the shares of a batch of participants.
type factorBuffers struct{ selectors, payloads, scratch []byte }

func (t *Table) newFactorBuffers() *factorBuffers {
	return &factorBuffers{
		selectors: make([]byte, batch*t.Width.Cells()),
		payloads:  make([]byte, batch*t.Payload.Size()),
		scratch:   make([]byte, t.round.Width.SelectorsSize()),
	}
}

func (f *factorBuffers) erase() { clear(f.selectors); clear(f.payloads) }

// expand returns the shares of some participants' selectors, one after another, and the shares of
// their payloads.
func (t *Table) expand(f *factorBuffers, run []participant) (selectors, payloads []byte) {
	payloads = f.payloads[:0]
	for i, p := range run {
		p.Selectors(itemAt(f.selectors, i, t.Width.Cells()), f.scratch, p.shift)
		if t.Payload == Tags {
			payloads = audit.Tag(payloads, p.Share, p.shift)
		} else {
			payloads = append(payloads, p.Text[:]...)
		}
	}
	return f.selectors[:len(run)*t.Width.Cells()], payloads
}

// ProductShare returns the server's product share of the table, with its zero shares added.
func (t *Table) ProductShare() []byte {
	productShare := make([]byte, t.Size())
	var mu sync.Mutex
	add := func(part []byte) {
		mu.Lock()
		defer mu.Unlock()
		subtle.XORBytes(productShare, productShare, part)
		clear(part)
	}
	parallel(len(t.participants), batch, func(mine ranges) {
		part, f := make([]byte, len(productShare)), t.newFactorBuffers()
		defer f.erase()
		for from, to := range mine {
			selectors, payloads := t.expand(f, t.participants[from:to])
			bulk.AddProducts(part, payloads, selectors, to-from)
		}
		add(part)
	})
	pairs := submission.PairsOf(t.round.Server)
	parallel(len(pairs), 4, func(mine ranges) {
		part, streams := make([]byte, len(productShare)), make([]byte, 2*len(productShare))
		for from, to := range mine {
			for i := from; i < to; i++ {
				sum := t.round.xorAll(func(s *share.Share) []byte { return s.ZeroKeys[i][:] })
				key := t.hash(labelZeroShare, int(pairs[i]), sum)
				gf.AddStream(streams, &key)
				reveal.AddZeroShare(part, streams, pairs[i], t.round.Server)
				clear(streams)
				clear(sum)
			}
		}
		add(part)
	})
	return productShare
}

// triple returns the number of check k's triple. The number of the check's coin is one more. Both
// follow from the payload and k alone, so no restart or order of events can use either twice.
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
	parallel(len(c.table.participants), batch, func(mine ranges) {
		f := c.table.newFactorBuffers()
		defer f.erase()
		for from, to := range mine {
			selectors, payloads := c.table.expand(f, c.table.participants[from:to])
			out := blinded[from*reveal.FactorsSize:][:0]
			for i := range to - from {
				selector, payload := itemAt(selectors, i, len(c.R)), itemAt(payloads, i, len(c.Gamma))
				out = c.Factors(out, selector, payload, c.tripleOf(from+i))
			}
		}
	})
	return blinded
}

// SketchShare returns the share of the true table's sketch, given the opened factors.
func (c *Check) SketchShare(blinded []byte) []byte {
	var sum gf.Element
	for i := range c.table.participants {
		sum ^= c.tripleOf(i).Product(itemAt(blinded, i, reveal.FactorsSize))
	}
	return gf.Append(nil, sum)
}
