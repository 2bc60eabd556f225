package table

import (
	"encoding/binary"
	"math/bits"

	"github.com/lanternwall/lanternwall/internal/factored/gf"
)

const (
	// Lanes is the number of cells that a post takes in a sheet.
	Lanes = 5
	// AllLanes counts the two choosers too, which follow those lanes. They name a post's sheet.
	AllLanes = Lanes + 2
	// ChooserWidth is the number of cells in a chooser.
	ChooserWidth = 64
	// MaxSheets is the number of sheets that the choosers can name.
	MaxSheets = ChooserWidth * ChooserWidth

	// GaugeLane is the lane whose first selectors are a post's gauge.
	GaugeLane = 1
	// GaugeSize is the length of a gauge.
	GaugeSize = 8

	// StandardSlice is the number of participants in a slice of the [Standard] shape.
	StandardSlice = 2048
)

// firstBit is where each lane's cell begins in a tag.
var firstBit = [AllLanes]int{0, 9, 18, 27, 36, 45, 51}

// A Shape is the size of a sheet, and the rule for how many sheets a round takes. Nobody changes one.
type Shape struct {
	Width int // the cells in a lane: a power of two from 8 to 512
	Room  int // the posts that are planned for each of several sheets
	Slice int // the participants that are widened at a time

	// Gauge has, for 2, 4, 8... sheets, the most ones in the gauges for which that many are enough.
	// Beyond it, only the number of participants limits the number of sheets. It is a table of
	// integers because servers must agree, and two machines may round a logarithm differently.
	Gauge []int
}

var (
	// Standard is the product's only shape.
	Standard = &Shape{Width: 512, Room: 1500, Slice: StandardSlice, Gauge: []int{
		254, 569, 1205, 2425, 4597, 7952, 11922, 14759, 15568, 15614, 15614, 15614,
	}}
	// Small is for tests and the simulation: 30 posts overflow its sheet.
	Small = &Shape{Width: 8, Room: 10, Slice: 4}
)

// Bytes returns the shape's encoding.
func (s *Shape) Bytes() (b []byte) {
	for _, n := range append([]int{s.Width, s.Room, s.Slice, len(s.Gauge)}, s.Gauge...) {
		b = binary.BigEndian.AppendUint32(b, uint32(n))
	}
	return b
}

// Cells returns the number of cells in a sheet.
func (s *Shape) Cells() int { return Lanes * s.Width }

// SelectorsSize returns the length of a client's selectors: a bit for each cell of a sheet, and of
// the choosers.
func (s *Shape) SelectorsSize() int { return (s.Cells() + 2*ChooserWidth) / 8 }

// Lane returns the numbers of a lane's first selector, and of the one after its last.
func (s *Shape) Lane(lane int) (from, to int) {
	if lane < Lanes {
		return lane * s.Width, (lane + 1) * s.Width
	}
	from = s.Cells() + (lane-Lanes)*ChooserWidth
	return from, from + ChooserWidth
}

// Cell returns the cell that a tag names, counted from the start of its lane. It is linear over bits.
func (s *Shape) Cell(tag gf.Element, lane int) int {
	from, to := s.Lane(lane)
	return int(tag>>firstBit[lane]) & (to - from - 1)
}

// Tag returns the least tag that names some cells.
func (s *Shape) Tag(cells [AllLanes]int) (tag gf.Element) {
	for lane, cell := range cells {
		tag |= gf.Element(cell) << firstBit[lane]
	}
	return tag
}

// Select adds bit, which is 0 or 1, to the seven selectors that a tag names. It touches
// every byte of selectors alike, whatever the tag and the bit.
func (s *Shape) Select(selectors []byte, tag gf.Element, bit byte) {
	for lane := range AllLanes {
		from, to := s.Lane(lane)
		cell, row := s.Cell(tag, lane), selectors[from/8:to/8]
		selector := bit << (cell & 7)
		for i := range row {
			// Both numbers are below 2¹², so the top byte is set only if they are equal.
			row[i] ^= selector & byte((uint32(i^cell>>3)-1)>>24)
		}
	}
}

// SheetSize returns the length of a round's first sheet, whose cells end in a gauge.
func (s *Shape) SheetSize() int { return (PayloadSize + GaugeSize) * s.Cells() }

// SheetsSize returns the length of g sheets, which have no gauges.
func (s *Shape) SheetsSize(g int) int { return g * PayloadSize * s.Cells() }

// Sheets returns the number of sheets for a round whose first sheet did not peel.
func (s *Shape) Sheets(participants int, sheet []byte) int {
	ones := 0
	for row := range GaugeSize {
		for _, b := range sheet[(PayloadSize+row)*s.Cells():][:s.Width] {
			ones += bits.OnesCount8(b)
		}
	}
	g := 2
	for i := 0; g < MaxSheets && g*s.Room < participants && (i >= len(s.Gauge) || ones > s.Gauge[i]); i++ {
		g *= 2
	}
	return g
}

// Copies returns the numbers of copies of the selectors and of the payload that make g sheets.
// Copy i of the first and copy k of the second make sheet i·b + k.
func Copies(g int) (a, b int) {
	a = 1 << (bits.TrailingZeros(uint(g)) / 2)
	return a, g / a
}

// Sheet returns which of g sheets a tag names.
func (s *Shape) Sheet(tag gf.Element, g int) int {
	a, b := Copies(g)
	return s.Cell(tag, Lanes)%a*b + s.Cell(tag, Lanes+1)%b
}

// WideSize returns the length of a participant's part of a slice, when there are g sheets. That is
// every copy of its packed selectors but the first, and then the same of its payload.
func (s *Shape) WideSize(g int) int {
	a, b := Copies(g)
	return (a-1)*s.Cells()/8 + (b-1)*PayloadSize
}
