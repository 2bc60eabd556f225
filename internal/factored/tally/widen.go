package tally

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternwall/lanternwall/internal/factored/bulk"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/reveal"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/record"
)

// A Widening spreads a crowd's posts over G sheets (docs/factored-tables.md, "The widening").
type Widening struct {
	crowd *Crowd
	g     int

	// There is one running product share, however many cores add to it.
	sum      func() []byte
	locks    []sync.Mutex // one for each sheet
	added    []sync.Once  // one for each slice
	done     atomic.Int64 // slices
	finished func() []byte
}

// Widen returns the widening for an accepted sheet that does not peel.
func (c *Crowd) Widen(sheet []byte) *Widening { return c.WidenTo(c.round.Shape.Sheets(c.Len(), sheet)) }

// WidenTo returns the widening to g sheets, which is a power of two from 2 to [table.MaxSheets].
func (c *Crowd) WidenTo(g int) *Widening {
	s := c.round.Shape
	w := &Widening{crowd: c, g: g, locks: make([]sync.Mutex, g), added: make([]sync.Once, (c.Len()+s.Slice-1)/s.Slice)}
	w.sum = sync.OnceValue(func() []byte { return bulk.Zeros(s.SheetsSize(g)) })
	w.finished = sync.OnceValue(func() []byte { w.name(w.Slices()).addZeroShare(w.sum()); return w.sum() })
	return w
}

// G returns the number of sheets.
func (w *Widening) G() int { return w.g }

// Slices returns the number of slices.
func (w *Widening) Slices() int { return len(w.added) }

// name returns the name of slice i, or of the G sheets, which follow the last slice.
func (w *Widening) name(i int) name { return name{w.crowd.round, w.g, 1 + i} }

// Slice returns the reveal of slice i, counted from 0.
func (w *Widening) Slice(i int) Reveal { return w.slice(i) }

func (w *Widening) slice(i int) *slice {
	size := w.crowd.round.Shape.Slice
	return &slice{w.name(i), w.crowd.participants[i*size : min((i+1)*size, w.crowd.Len())]}
}

// Add multiplies the accepted slice i into the product share of the G sheets, unless it has already.
func (w *Widening) Add(i int, public []byte) {
	w.added[i].Do(func() {
		s, sum := w.slice(i), w.sum()
		load, erase := s.loader(public)
		defer erase()
		parallel(len(s.participants), batch, func(mine ranges) {
			m := s.round.newMultiplier(w.g, len(s.participants))
			defer m.erase()
			for from, to := range mine {
				m.fill(from, to, load)
				for n := range w.g {
					n = (n + from*w.g/len(s.participants)) % w.g // each core begins at a sheet of its own
					w.locks[n].Lock()
					m.addSheet(itemAt(sum, n, len(sum)/w.g), n)
					w.locks[n].Unlock()
				}
			}
		})
		w.done.Add(1)
	})
}

// Sheets returns the reveal of the G sheets. It has a product share once every slice is added. Only
// its checks call load, which returns an accepted slice.
func (w *Widening) Sheets(load func(i int) ([]byte, error)) Reveal {
	return &sheets{
		name: w.name(w.Slices()), crowd: w.crowd, kind: kindSheets,
		productShare: func() []byte {
			if int(w.done.Load()) < w.Slices() {
				panic("tally: a sum over part of the crowd") // it would show which posts are that part's
			}
			return w.finished()
		},
		runs: func(do func(int, int, loader)) error {
			for i := range w.Slices() {
				s := w.slice(i)
				public, err := load(i)
				if err != nil {
					return err
				}
				if len(public) != s.Size() {
					return errors.New("a saved slice has the wrong length")
				}
				factors, erase := s.loader(public)
				do(i*s.round.Shape.Slice, len(s.participants), factors)
				erase()
			}
			return nil
		},
	}
}

// Read returns the valid posts in the accepted G sheets, and the number of tags that peel.
// Unrecovered is 1 if anything is left, and otherwise 0.
func (w *Widening) Read(sheets []byte) (posts []record.Post, count, unrecovered int) {
	p := w.crowd.round.Shape.PeelSheets(w.g, sheets)
	if !p.Complete {
		unrecovered = 1
	}
	return p.Posts, len(p.Tags), unrecovered
}

// A slice is the reveal of the public parts of some participants' wider factors.
type slice struct {
	name
	participants []participant
}

// mask is the term that stays in a slice when it is revealed. Its summands are the wider factors'.
var mask = term{labelMask, 0}

func (s *slice) Size() int        { return len(s.participants) * s.round.Shape.WideSize(s.g) }
func (s *slice) BlindedSize() int { return len(s.participants) * 2 * reveal.FactorsSize }

func (s *slice) loader(public []byte) (load loader, erase func()) {
	keys, size := s.keys(mask.label, 0, len(s.participants)), s.round.Shape.WideSize(s.g)
	return func(f *factors, i int) { f.widened(s.participants[i], itemAt(public, i, size), &keys[i]) },
		func() { clear(keys) }
}

// A product is the shares of one of a participant's narrow factors, and of the bit that puts that
// factor in each copy but the first.
type product struct{ copies, factor []byte }

// each calls do, on all cores, with each participant's two products: of its packed selectors, and
// of its payload.
func (s *slice) each(do func(i int, e *expander, products [2]product)) {
	shape := s.round.Shape
	a, b := table.Copies(s.g)
	parallel(len(s.participants), batch, func(mine ranges) {
		e, packed, choosers := s.round.newExpander(), make([]byte, shape.Cells()/8), make([]byte, 2*table.ChooserWidth)
		defer e.erase()
		lanes, bits := e.selectors.Cut(0, len(packed)), e.selectors.Cut(len(packed), len(choosers)/8)
		for from, to := range mine {
			for i := from; i < to; i++ {
				e.narrow(s.participants[i])
				lanes.AddBytes(packed)
				bits.AddBits(choosers)
				do(i, e, [2]product{
					{fold(choosers[:table.ChooserWidth], a)[1:], packed},
					{fold(choosers[table.ChooserWidth:], b)[1:], e.payload[:]},
				})
				clear(packed)
				clear(choosers)
			}
		}
	})
}

// fold shortens a chooser to n cells, by adding up the cells that are equal modulo n. It works in place.
func fold(chooser []byte, n int) []byte {
	for p := n; p < len(chooser); p++ {
		chooser[p&(n-1)] ^= chooser[p]
	}
	return chooser[:n]
}

func (s *slice) ProductShare() []byte {
	productShare, size := bulk.Zeros(s.Size()), s.round.Shape.WideSize(s.g)
	s.add(productShare, len(s.participants), 0, mask, zeroG, zeroH)
	s.each(func(i int, _ *expander, products [2]product) {
		b := itemAt(productShare, i, size)
		for _, p := range products {
			for _, chosen := range p.copies {
				bulk.AddScaled(b[:len(p.factor)], p.factor, chosen)
				b = b[len(p.factor):]
			}
		}
	})
	return productShare
}

type sliceCheck struct {
	check
	slice    *slice
	r, gamma [2][]gf.Element // for each product: an element for each copy, and for each byte
}

func (s *slice) Check(k int, coin Coin) Check {
	a, b := table.Copies(s.g)
	lists := s.challenge(k, coin, len(s.participants), a-1, b-1, s.round.Shape.Cells()/8, table.PayloadSize)
	c := &sliceCheck{slice: s, r: [2][]gf.Element(lists[1:]), gamma: [2][]gf.Element(lists[3:])}
	// To its sketch, a slice is a table with a row for each participant.
	sketcher := &reveal.Check{Gamma: lists[0], Cells: s.round.Shape.WideSize(s.g)}
	sketcher.R = slices.Grow(sketcher.R, sketcher.Cells)
	for i, copies := range c.r {
		for _, r := range copies {
			for _, gamma := range c.gamma[i] {
				sketcher.R = append(sketcher.R, r.Mul(gamma))
			}
		}
	}
	c.check = s.round.newCheck(kindSlice, k, sketcher, s.participants)
	return c
}

func (c *sliceCheck) Blinded() ([]byte, error) {
	blinded := make([]byte, c.slice.BlindedSize())
	c.slice.each(func(i int, e *expander, p [2]product) {
		c.blind(blinded, i, e,
			bulk.Dot(c.r[0], p[0].copies), bulk.Dot(c.gamma[0], p[0].factor),
			bulk.Dot(c.r[1], p[1].copies), bulk.Dot(c.gamma[1], p[1].factor))
	})
	return blinded, nil
}

func (c *sliceCheck) SketchShare(opened []byte) []byte {
	m := c.sketcher
	masks, sketch := make([]gf.Element, len(m.Gamma)), c.sum(opened, m.Gamma)
	defer clear(masks)
	c.slice.draw(len(masks), m.Cells, 0, []term{mask}, func(i int, piece []byte) { masks[i] = bulk.Dot(m.R, piece) })
	for i, rho := range m.Gamma {
		sketch ^= rho.Mul(masks[i])
	}
	return gf.Append(nil, sketch)
}
