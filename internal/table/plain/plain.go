// Package plain is the textbook alternative to the two-step decoder: a larger
// table from which posts are peeled one at a time, out of cells that hold just
// one. It is here to be measured.
package plain

import (
	"slices"

	"github.com/lanternwall/lanternwall/internal/field"
	"github.com/lanternwall/lanternwall/internal/table"
)

// CellWords is a count, a tag and a text. No sum of squares is needed.
const CellWords = 2 + table.TextWords

// A Shape is a number of lanes and the number of cells in each.
type Shape struct{ Lanes, Width int }

// Words returns the length of a table, with one idle word for each lane.
func (s Shape) Words() int { return s.Lanes*s.Width*CellWords + s.Lanes }

// Tags returns the number of tags: one for each choice of cells.
func (s Shape) Tags() uint64 { return uint64(field.Pow(field.Word(s.Width), uint64(s.Lanes))) }

func (s Shape) places(tag field.Word, into []int) []int {
	for lane := range s.Lanes {
		into = append(into, lane*s.Width+int(tag%field.Word(s.Width)))
		tag /= field.Word(s.Width)
	}
	return into
}

// Add adds a post to the cells that its tag names.
func (s Shape) Add(t field.Vector, tag field.Word, text [table.TextWords]field.Word) {
	content := append(field.Vector{1, tag}, text[:]...)
	for _, c := range s.places(tag, nil) {
		t[c*CellWords:][:CellWords].Add(content)
	}
}

// Decode empties a well-formed table as far as it can, and returns the texts.
func (s Shape) Decode(t field.Vector) (texts field.Vector) {
	queue := make([]int, s.Lanes*s.Width)
	for c := range queue {
		queue[c] = c
	}
	for i := 0; i < len(queue); i++ {
		cell := t[queue[i]*CellWords:][:CellWords]
		if cell[0] != 1 {
			continue
		}
		content := slices.Clone(cell)
		texts = append(texts, content[2:]...)
		queue = s.places(content[1], queue)
		for _, c := range queue[len(queue)-s.Lanes:] {
			t[c*CellWords:][:CellWords].Sub(content)
		}
	}
	return texts
}
