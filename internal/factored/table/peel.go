package table

import (
	"crypto/subtle"
	"slices"

	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/record"
)

// Peel returns the tags in a table of tags, in ascending order. It reports false if
// something is left in the table. It ends on any input.
func Peel(w Width, table []byte) (tags []gf.Element, ok bool) {
	type cell struct{ tag, cube gf.Element }
	cells, queue := make([]cell, w.Cells()), make([]int, w.Cells())
	for i := range cells {
		var b [TagSize]byte
		column(b[:], table, i)
		cells[i], queue[i] = cell{gf.At(b[:], 0), gf.At(b[:], 1)}, i
	}
	for ; len(queue) > 0 && len(tags) < len(cells); queue = queue[1:] {
		// Two or three different tags never pass this test, and more pass it by a
		// chance of about 2⁻⁶⁴.
		c := cells[queue[0]]
		if c.tag == 0 || c.cube != c.tag.Cube() {
			continue
		}
		tags = append(tags, c.tag)
		for lane := range Lanes {
			i := w.index(c.tag, lane)
			cells[i] = cell{cells[i].tag ^ c.tag, cells[i].cube ^ c.cube}
			queue = append(queue, i)
		}
	}
	slices.Sort(tags)
	if slices.ContainsFunc(cells, func(c cell) bool { return c != cell{} }) {
		return nil, false
	}
	return tags, true
}

// ascending reports whether each tag is greater than the one before, and than zero.
func ascending(tags []gf.Element) bool {
	var last gf.Element
	for _, tag := range tags {
		if tag <= last {
			return false
		}
		last = tag
	}
	return true
}

// column copies a cell out of a table.
func column(cell, table []byte, i int) {
	cells := len(table) / len(cell)
	for row := range cell {
		cell[row] = table[row*cells+i]
	}
}

// A Plan says how to take apart the table of texts that goes with some tags.
type Plan struct {
	Width Width
	steps []step
}

// A step takes a post from a cell in which that post is alone.
type step struct {
	tag  gf.Element
	cell int
}

// NarrowestPlan returns the plan for the least width, up to most, at which all the tags peel.
// It reports false if there is none, or if a tag is zero, repeats or is out of order.
func NarrowestPlan(tags []gf.Element, most Width) (*Plan, bool) {
	for w := MinWidth; w <= most && ascending(tags); w *= 2 {
		if steps := peelOrder(w, tags); len(steps) == len(tags) {
			return &Plan{w, steps}, true
		}
	}
	return nil, false
}

// peelOrder peels as many of the tags as it can.
func peelOrder(w Width, tags []gf.Element) (steps []step) {
	counts, sums, queue := make([]int, w.Cells()), make([]gf.Element, w.Cells()), make([]int, w.Cells())
	add := func(tag gf.Element, count int) {
		for lane := range Lanes {
			counts[w.index(tag, lane)] += count
			sums[w.index(tag, lane)] ^= tag
		}
	}
	for _, tag := range tags {
		add(tag, 1)
	}
	for i := range queue {
		queue[i] = i
	}
	for ; len(queue) > 0; queue = queue[1:] {
		if cell := queue[0]; counts[cell] == 1 {
			tag := sums[cell]
			steps = append(steps, step{tag, cell})
			add(tag, -1)
			for lane := range Lanes {
				queue = append(queue, w.index(tag, lane))
			}
		}
	}
	return steps
}

// Texts returns, sorted, the valid posts in a table of texts. It also reports whether
// the tags account for the whole table, which fails only if two tags were equal.
func (p *Plan) Texts(table []byte) (posts []record.Post, complete bool) {
	cells := make([]Text, p.Width.Cells())
	for i := range cells {
		column(cells[i][:], table, i)
	}
	for _, s := range p.steps {
		text := cells[s.cell]
		for lane := range Lanes {
			cell := cells[p.Width.index(s.tag, lane)][:]
			subtle.XORBytes(cell, cell, text[:])
		}
		if post, ok := text.Post(); ok {
			posts = append(posts, post)
		}
	}
	record.Sort(posts)
	return posts, !slices.ContainsFunc(cells, func(t Text) bool { return t != Text{} })
}
