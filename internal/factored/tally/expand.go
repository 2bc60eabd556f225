package tally

import (
	"crypto/subtle"

	"github.com/lanternwall/lanternwall/internal/factored/audit"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
)

// derivedSize is the length of a tag's square and its cells.
const derivedSize = (1 + table.AllLanes) * gf.ElementSize

// An expander is one core's memory for the shares of one client at a time. Each pass over the
// clients expands their keys again, which is quicker than fetching the shares from memory would be.
type expander struct {
	round   *Round
	weights *share.Weights

	secrets   share.Planes // a client's, and then room for what is derived from its tag
	selectors share.Planes // after the shift
	payload   [table.PayloadSize]byte
	bytes     [table.TextSize + claim.Elements*gf.ElementSize + derivedSize]byte
	v         audit.Values
}

func (r *Round) newExpander() *expander {
	return &expander{
		round: r, weights: share.WeightsOf(r.Server, 0),
		secrets:   share.NewPlanes(claim.SecretsSize(r.Shape) + derivedSize),
		selectors: share.NewPlanes(r.Shape.SelectorsSize()),
	}
}

func (e *expander) erase() { e.secrets.Clear(); e.selectors.Clear(); *e = expander{} }

// load expands the first n bytes of a client's secrets.
func (e *expander) load(client, n int) {
	r, p := e.round, e.secrets.Cut(0, n)
	p.Clear()
	copy(p[0], r.Clients[client].Claim)
	r.addStreams(p, &r.Clients[client].Keys, e.weights)
}

// shares returns the share of n bytes of the loaded secrets.
func (e *expander) shares(from, n int) []byte {
	p := e.secrets.Cut(from, n)
	clear(e.bytes[:n])
	p.AddBytes(e.bytes[:n])
	return e.bytes[:n]
}

// elementsAt returns where a client's elements begin in its secrets.
func (e *expander) elementsAt() int { return e.round.Shape.SelectorsSize() + table.TextSize }

// elements returns the shares of the elements of a client that is loaded whole.
func (e *expander) elements() *[claim.Elements]gf.Element {
	gf.Read(e.v.Elements[:], e.shares(e.elementsAt(), claim.Elements*gf.ElementSize))
	return &e.v.Elements
}

// values returns what the audit needs of a client that is loaded whole.
func (e *expander) values() *audit.Values {
	// The tag's square and its cells are linear over bits but not over bytes. So they
	// are worked out for each plane, before that plane is weighted.
	const size = claim.Elements * gf.ElementSize
	for _, plane := range e.secrets.Cut(e.elementsAt(), size+derivedSize) {
		x := gf.At(plane, claim.X)
		derived := gf.Append(plane[:size], x.Square())
		for lane := range table.AllLanes {
			derived = gf.Append(derived, gf.Element(e.round.Shape.Cell(x, lane)))
		}
	}
	derived := gf.Read(e.v.Elements[:], e.shares(e.elementsAt(), size+derivedSize))
	e.v.Square = gf.At(derived, 0)
	gf.Read(e.v.Cells[:], derived[gf.ElementSize:])
	return &e.v
}

// narrow sets selectors and payload to a participant's.
func (e *expander) narrow(p participant) {
	s, at := e.round.Shape, e.elementsAt()
	e.load(p.client, at+table.TagSize)
	for lane := range table.AllLanes {
		from, to := s.Lane(lane)
		dst, src := e.selectors.Cut(from/8, (to-from)/8), e.secrets.Cut(from/8, (to-from)/8)
		dst.Shift(&src, s.Cell(p.shift, lane))
	}
	for _, plane := range e.secrets.Cut(at, table.TagSize+gf.ElementSize) {
		gf.Append(plane[:table.TagSize], gf.At(plane, claim.X).Square())
	}
	b := e.shares(s.SelectorsSize(), table.TextSize+table.TagSize+gf.ElementSize)
	text, tag := b[:table.TextSize], b[table.TextSize:]
	audit.Tag(e.payload[:0], gf.At(tag, claim.X), gf.At(tag, claim.Cube+1), gf.At(tag, claim.Cube), p.shift)
	copy(e.payload[table.TagSize:], text)
}

// factors are the shares of one participant's two factors of some sheets.
type factors struct {
	*expander
	selectors []share.Planes // each copy
	payload   []byte         // each copy, one after another

	wide share.Planes // the participant's part of a slice
}

// newFactors returns the memory for factors of g sheets.
func (r *Round) newFactors(g int) *factors {
	a, b := table.Copies(g)
	s, size := r.Shape, r.Shape.Cells()/8
	f := &factors{expander: r.newExpander(), payload: make([]byte, b*rows(g)), wide: share.NewPlanes(s.WideSize(g))}
	f.selectors = append(f.selectors, f.expander.selectors.Cut(0, size))
	for i := range a - 1 {
		f.selectors = append(f.selectors, f.wide.Cut(i*size, size))
	}
	return f
}

func (f *factors) erase() { f.expander.erase(); f.wide.Clear(); clear(f.payload) }

// rows returns the length of a cell when there are g sheets.
func rows(g int) int {
	if g == 1 {
		return table.PayloadSize + table.GaugeSize
	}
	return table.PayloadSize
}

// first sets f to a participant's factors of the first sheet.
func (f *factors) first(p participant) {
	f.narrow(p)
	copy(f.payload, f.expander.payload[:])
	gauge, s := f.payload[table.PayloadSize:], f.round.Shape
	from, _ := s.Lane(table.GaugeLane)
	bits := f.selectors[0].Cut(from/8, min(table.GaugeSize, s.Width/8))
	clear(gauge)
	bits.AddBytes(gauge[:len(bits[0])])
}

// widened sets f to a participant's wider factors, given its part of the accepted slice and the keys
// of its mask. Copy 0 of each factor is the narrow one less the other copies.
func (f *factors) widened(p participant, public []byte, mask *share.Keys) {
	f.narrow(p)
	f.wide.Clear()
	copy(f.wide[0], public)
	f.round.addStreams(f.wide, mask, f.weights)
	for i := 1; i < len(f.selectors); i++ {
		f.selectors[0].Add(&f.selectors[i])
	}
	first, others := f.payload[:table.PayloadSize], f.payload[table.PayloadSize:]
	planes := f.wide.Cut(len(public)-len(others), len(others))
	clear(others)
	planes.AddBytes(others)
	copy(first, f.expander.payload[:])
	for ; len(others) > 0; others = others[len(first):] {
		subtle.XORBytes(first, first, others)
	}
}
