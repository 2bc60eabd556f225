// Package table is the invertible Bloom lookup table that carries a round's
// posts (docs/whole-tables.md, "The table").
//
// A client turns its post, or the lack of one, into an [Item] and adds the item to
// a table of zeros. Tables add up element by element. The sum is decoded in two
// steps, so that servers can decide what to publish before any text is
// readable: [Shape.Peel] finds where the posts lie from the tag elements alone,
// and [Plan.Solve] then solves a linear system for their texts.
package table

import (
	"crypto/subtle"

	"github.com/lanternwall/lanternwall/internal/whole/field"
)

const (
	// Lanes is the number of cells that a post is added to, one in each lane.
	Lanes = 5
	// TextElements is the number of elements that carry a post.
	TextElements = 21
	// CellElements is the size of a cell: a count, a sum of tags, a sum of their
	// squares, and a sum of texts.
	CellElements = tagElements + TextElements

	tagElements = 3
)

// Len returns the length of a table.
func (s Shape) Len() int { return Lanes * (1 + s.Width*CellElements) }

// Idle returns the offset of the idle cell of a lane, 0 to 4: one element, which
// counts the empty items.
func (s Shape) Idle(lane int) int { return lane * (1 + s.Width*CellElements) }

// Cell returns the offset of the first element of cell p, 1 to Width, of a lane.
func (s Shape) Cell(lane, p int) int { return s.Idle(lane) + 1 + (p-1)*CellElements }

// Tag returns the item's cells read as a number in base Width+1, lane 0 lowest.
func (s Shape) Tag(item Item) field.Element {
	var x field.Element
	for lane := Lanes - 1; lane >= 0; lane-- {
		x = field.Add(field.Mul(x, field.Element(s.Width+1)), item.Cells[lane])
	}
	return x
}

// Add adds an item to a table. It reads and writes every element of the table,
// so neither its time nor its memory accesses depend on the item.
func (s Shape) Add(table field.Vector, item Item) {
	x := s.Tag(item)
	content := [CellElements]field.Element{1, x, field.Mul(x, x)}
	copy(content[tagElements:], item.Text[:])
	for lane, chosen := range item.Cells {
		idle := &table[s.Idle(lane)]
		*idle = field.Add(*idle, 1&maskIfEqual(chosen, 0))
		for p := 1; p <= s.Width; p++ {
			mask := maskIfEqual(chosen, p)
			cell := table[s.Cell(lane, p):][:CellElements]
			for i := range cell {
				cell[i] = field.Add(cell[i], content[i]&mask)
			}
		}
	}
}

// maskIfEqual returns all ones if two cell numbers are equal, and zero if not.
func maskIfEqual(chosen field.Element, p int) field.Element {
	return -field.Element(subtle.ConstantTimeEq(int32(chosen), int32(p)))
}

// TagLen returns the length of the result of [Shape.TagElements].
func (s Shape) TagLen() int { return Lanes * (1 + s.Width*tagElements) }

// TagElements returns, in the table's order, the idle cells and the first three
// elements of every other cell: all that is opened before the verdict.
func (s Shape) TagElements(table field.Vector) field.Vector {
	tags := make(field.Vector, 0, s.TagLen())
	for lane := range Lanes {
		tags = append(tags, table[s.Idle(lane)])
		for p := 1; p <= s.Width; p++ {
			tags = append(tags, table[s.Cell(lane, p):][:tagElements]...)
		}
	}
	return tags
}
