package table

import (
	"bytes"
	"crypto/subtle"
	"slices"

	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/record"
)

// Peeled is what could be taken out of some sheets.
type Peeled struct {
	Tags     []gf.Element  // in the order of peeling; those of invalid texts too
	Posts    []record.Post // the valid ones, sorted
	Complete bool          // whether every byte was zero afterwards
}

// Peel takes apart a round's first sheet. It ends on any input of the right length.
func (s *Shape) Peel(sheet []byte) Peeled { return s.PeelSheets(1, sheet) }

// PeelSheets takes apart g sheets. It ends on any input of the right length.
func (s *Shape) PeelSheets(g int, sheets []byte) Peeled {
	p, size := Peeled{Complete: true}, len(sheets)/g
	cells := make([]byte, size)
	for n := range g {
		transpose(cells, sheets[n*size:][:size], s.Cells())
		s.peel(&p, cells, n, g)
		p.Complete = p.Complete && bytes.Count(cells, []byte{0}) == size
	}
	record.Sort(p.Posts)
	return p
}

// peel takes what it can out of sheet n of g, which is stored cell by cell.
func (s *Shape) peel(p *Peeled, cells []byte, n, g int) {
	size := len(cells) / s.Cells()
	queue, payload := make([]int, s.Cells()), make([]byte, size)
	for i := range queue {
		queue[i] = i
	}
	for taken := 0; len(queue) > 0 && taken < s.Cells(); queue = queue[1:] {
		// Two or three different tags never pass the test of the cube, and more pass it by a
		// chance of about 2⁻⁶⁴.
		i := queue[0]
		tag := gf.At(cells[i*size:], 0)
		if tag == 0 || s.Cell(tag, i/s.Width) != i%s.Width || s.Sheet(tag, g) != n ||
			gf.At(cells[i*size:], 1) != tag.Cube() {
			continue
		}
		copy(payload, cells[i*size:])
		for lane := range Lanes {
			i := lane*s.Width + s.Cell(tag, lane)
			subtle.XORBytes(cells[i*size:], cells[i*size:], payload)
			queue = append(queue, i)
		}
		taken++
		p.Tags = append(p.Tags, tag)
		if post, ok := (*Text)(payload[TagSize:]).Post(); ok {
			p.Posts = append(p.Posts, post)
		}
	}
}

// transpose copies a sheet that is stored row by row to one that is stored cell by cell.
func transpose(dst, sheet []byte, cells int) {
	rows, row := len(sheet)/cells, 0
	for bytes := range slices.Chunk(sheet, cells) {
		for i, b := range bytes {
			dst[i*rows+row] = b
		}
		row++
	}
}
