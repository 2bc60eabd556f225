package tally

import (
	"crypto/subtle"
	"slices"
	"sync"

	"github.com/lanternwall/lanternwall/internal/factored/bulk"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/reveal"
	"github.com/lanternwall/lanternwall/internal/factored/table"
)

// sheets is the reveal of the first sheet, or of the G sheets: the sum, over the participants, of
// their selectors times their payloads.
type sheets struct {
	name
	crowd *Crowd
	kind  int

	productShare func() []byte
	// runs calls do with each run of participants, and a function that loads their factors.
	runs func(do func(first, n int, load loader)) error
}

// A loader sets f to the factors of participant i of a run.
type loader func(f *factors, i int)

// Sheet returns the reveal of the round's first sheet.
func (c *Crowd) Sheet() Reveal {
	s, r := &sheets{name: name{c.round, 1, 0}, crowd: c, kind: kindSheet}, c.round
	load := func(f *factors, i int) { f.first(c.participants[i]) }
	s.runs = func(do func(int, int, loader)) error { do(0, c.Len(), load); return nil }
	s.productShare = func() []byte {
		sum := bulk.Zeros(s.Size())
		var mu sync.Mutex
		parallel(c.Len(), batch, func(mine ranges) {
			part, m := bulk.Zeros(len(sum)), r.newMultiplier(1, c.Len())
			defer m.erase()
			for from, to := range mine {
				m.fill(from, to, load)
				m.addSheet(part, 0)
			}
			mu.Lock()
			defer mu.Unlock()
			subtle.XORBytes(sum, sum, part)
			clear(part)
		})
		s.addZeroShare(sum)
		return sum
	}
	return s
}

func (s *sheets) Size() int            { return s.g * rows(s.g) * s.round.Shape.Cells() }
func (s *sheets) BlindedSize() int     { return s.crowd.Len() * reveal.FactorsSize }
func (s *sheets) ProductShare() []byte { return s.productShare() }

// addZeroShare adds the zero share of some sheets, which is in pieces of eight rows.
func (n name) addZeroShare(sheets []byte) { n.add(sheets, n.g*rows(n.g)/8, 0, zeroG, zeroH) }

// A multiplier is one core's memory for the factors of a batch of participants.
type multiplier struct {
	*factors
	left  [][]byte // for each copy, each participant's payload
	right [][]byte // for each copy, the selectors of each two participants, in the nibbles of a byte
	n     int      // the participants, and one of zeros if they are an odd number

	rows, cells int
}

func (r *Round) newMultiplier(g, participants int) *multiplier {
	m := &multiplier{factors: r.newFactors(g), rows: rows(g), cells: r.Shape.Cells()}
	a, b := table.Copies(g)
	pairs := (min(participants, batch) + 1) / 2
	for range a {
		m.right = append(m.right, make([]byte, pairs*m.cells))
	}
	for range b {
		m.left = append(m.left, make([]byte, 2*pairs*m.rows))
	}
	return m
}

func (m *multiplier) erase() {
	m.factors.erase()
	for _, list := range slices.Concat(m.left, m.right) {
		clear(list)
	}
}

// fill loads the factors of a batch.
func (m *multiplier) fill(from, to int, load loader) {
	m.n = (to - from + 1) &^ 1
	for _, left := range m.left {
		clear(itemAt(left, m.n-1, m.rows))
	}
	for i := range to - from {
		load(m.factors, from+i)
		for c, right := range m.right {
			nibbles := itemAt(right, i/2, m.cells)
			if i%2 == 0 {
				clear(nibbles)
			}
			m.selectors[c].AddNibbles(nibbles, i%2)
		}
		for c, left := range m.left {
			copy(itemAt(left, i, m.rows), itemAt(m.payload, c, m.rows))
		}
	}
}

// addSheet adds the batch's products to sheet n.
func (m *multiplier) addSheet(sheet []byte, n int) {
	left, right := m.left[n%len(m.left)], m.right[n/len(m.left)]
	bulk.AddNibbleProducts(sheet, left[:m.n*m.rows], right[:m.n/2*m.cells], m.n)
}

type sheetsCheck struct {
	check
	sheets *sheets
}

func (s *sheets) Check(k int, coin Coin) Check {
	r := s.round
	a, b := table.Copies(s.g)
	lists := s.challenge(k, coin, a*r.Shape.Cells(), b*rows(s.g))
	sketcher := &reveal.Check{R: lists[0], Gamma: lists[1], Cells: r.Shape.Cells()}
	return &sheetsCheck{r.newCheck(s.kind, k, sketcher, s.crowd.participants), s}
}

func (c *sheetsCheck) Blinded() ([]byte, error) {
	blinded, m := make([]byte, c.sheets.BlindedSize()), c.sketcher
	err := c.sheets.runs(func(first, n int, load loader) {
		parallel(n, batch, func(mine ranges) {
			f, selectors := c.round.newFactors(c.sheets.g), make([]byte, len(m.R))
			defer f.erase()
			for from, to := range mine {
				for i := from; i < to; i++ {
					load(f, i)
					for copy := range f.selectors {
						f.selectors[copy].AddBits(itemAt(selectors, copy, m.Cells))
					}
					c.blind(blinded, first+i, f.expander, bulk.Dot(m.R, selectors), bulk.Dot(m.Gamma, f.payload))
					clear(selectors)
				}
			}
		})
	})
	if err != nil {
		return nil, err
	}
	return blinded, nil
}

func (c *sheetsCheck) SketchShare(opened []byte) []byte { return gf.Append(nil, c.sum(opened, nil)) }
