// Package share turns what a server holds of a factored submission into its shares, and opens
// shared values when up to two servers lie (docs/factored-tables.md, "Shares of bytes").
//
// A share of a byte is the value, at the server's number, of a quadratic whose value
// at zero is the secret. Servers are numbered 1 to 7, and arrays of seven are indexed
// by server−1.
package share

import (
	"crypto/subtle"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lanternwall/lanternwall/internal/factored/bulk"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/submission"
)

var weights = func() (weights [submission.Pairs][submission.Servers]byte) {
	for pair := range submission.Pair(submission.Pairs) {
		a, b := pair.Servers()
		for i := range submission.Servers {
			weights[pair][i] = basis(0, []int{a, b}, i+1)
		}
	}
	return weights
}()

// Weight returns f_T(j): the value at a server of the quadratic that is 1 at zero and
// vanishes on the pair. The summands that a server lacks have weight zero.
func Weight(pair submission.Pair, server int) byte { return weights[pair][server-1] }

// ZeroShareKeys are a key for each of a server's pairs, in order.
type ZeroShareKeys [len(submission.Seeds{})][32]byte

// A Share is one server's share of a client's submission, or of a server's
// contribution.
//
// It does not keep the share of the selectors, which is a byte for each cell: 400 MB for
// a round of 50,000 clients, and 3 GB if they all post. [Share.Selectors] expands the
// seeds again each time.
type Share struct {
	claim.Values
	Square   gf.Element              // of the tag
	Cells    [table.Lanes]gf.Element // the cells that the tag names
	ZeroKeys ZeroShareKeys           // not shares, but the summands themselves

	server          int
	maskedSelectors []byte // the selectors, as the header has them
	summands        claim.Summands
}

// Of returns a server's share of what it holds. The claim is of the size for that
// width.
func Of(held submission.Held, server int, w table.Width) *Share {
	pairs := submission.PairsOf(server)
	seed := func(pair submission.Pair) *submission.Seed { return &held.Seeds[slices.Index(pairs[:], pair)] }
	return New(held.Header.Claim, claim.Expand(held.Header, seed), server, w)
}

// New is [Of] for a claim and its summands.
func New(masked []byte, summands claim.Summands, server int, w table.Width) *Share {
	selectors, maskedValues := claim.Split(masked)
	s := &Share{server: server, maskedSelectors: selectors, summands: summands}
	// The tag's square and its cells are linear over bits but not over bytes. So they
	// are worked out for each summand, before that summand is weighted.
	const derivedSize = (1 + table.Lanes) * gf.ElementSize
	const size = derivedSize + claim.ValuesSize
	buffer := make([]byte, 2*size+len(s.ZeroKeys[0]))
	defer clear(buffer)
	sum, term := buffer[:size], buffer[size:]
	add := func(weight byte) {
		x := gf.At(term[derivedSize+table.TextSize:], 0)
		derived := gf.Append(term[:0], x.Square())
		for lane := range table.Lanes {
			derived = gf.Append(derived, gf.Element(w.Cell(x, lane)))
		}
		bulk.AddScaled(sum, term[:size], weight)
		clear(term)
	}
	copy(term[derivedSize:], maskedValues)
	add(1) // a public value is its own share
	for i, pair := range submission.PairsOf(server) {
		summands(term[derivedSize:], claim.PartValues, pair)
		copy(s.ZeroKeys[i][:], term[size:])
		add(Weight(pair, server))
	}
	s.Square = gf.At(sum, 0)
	s.Read(gf.Read(s.Cells[:], sum[gf.ElementSize:]))
	return s
}

// Selectors sets dst to the share of the selectors, a byte for each cell, after a shift. If dst has
// fewer cells than the round's table, each lane is narrowed to fit. Scratch is as long as the
// round's selectors. It must be zero, and is left zero.
func (s *Share) Selectors(dst, scratch []byte, shift gf.Element) {
	w := table.Width(len(dst) / table.Lanes)
	clear(dst)
	add := func(weight byte) {
		bulk.AddBits(dst, narrow(scratch, int(w)/8), weight)
		clear(scratch)
	}
	copy(scratch, s.maskedSelectors)
	add(1)
	for _, pair := range submission.PairsOf(s.server) {
		s.summands(scratch, claim.PartSelectors, pair)
		add(Weight(pair, s.server))
	}
	for lane := range table.Lanes {
		shiftLane(dst[lane*int(w):][:w], w.Cell(shift, lane))
	}
}

// narrow shortens each lane of selectors to size bytes, by adding up the bytes whose offsets are
// equal modulo size. It works in place.
func narrow(selectors []byte, size int) []byte {
	full := len(selectors) / table.Lanes
	if size == full {
		return selectors
	}
	for lane := range table.Lanes {
		row := selectors[lane*full:][:full]
		for half := full / 2; half >= size; half /= 2 {
			subtle.XORBytes(row[:half], row[:half], row[half:2*half])
		}
		copy(selectors[lane*size:], row[:size])
	}
	return selectors[:table.Lanes*size]
}

// shiftLane takes the byte in each cell p of a lane to cell p XOR by, eight at a time.
func shiftLane(lane []byte, by int) {
	if by == 0 {
		return
	}
	// Reversing eight bytes is XOR with 7, so the rest is at most 3.
	reverse, rest := by&4 != 0, by&7
	if reverse {
		rest ^= 7
	}
	one, two := uint(rest&1*8), uint(rest&2*8)
	mix := func(v uint64) uint64 {
		if reverse {
			v = bits.ReverseBytes64(v)
		}
		v = v&0x00ff00ff00ff00ff<<(one&63) | v&0xff00ff00ff00ff00>>(one&63)
		return v&0x0000ffff0000ffff<<(two&63) | v&0xffff0000ffff0000>>(two&63)
	}
	for p := 0; p < len(lane); p += 8 {
		if q := p ^ by&^7; p <= q {
			a, b := binary.LittleEndian.Uint64(lane[p:]), binary.LittleEndian.Uint64(lane[q:])
			binary.LittleEndian.PutUint64(lane[p:], mix(b))
			binary.LittleEndian.PutUint64(lane[q:], mix(a))
		}
	}
}
