package table

import (
	"maps"
	"slices"

	"github.com/lanternwall/lanternwall/internal/whole/field"
)

// A Plan says which texts a table's tags determine, and how to compute them.
// It does not change once made, so goroutines may share it.
type Plan struct {
	// Count is the number of items that were not empty.
	Count int
	// Unrecovered is how many of those items [Plan.Solve] leaves out.
	Unrecovered int

	shape      Shape
	system     *system
	determined []int // unknowns of the system, in order of tag
}

// Peel decodes the tag elements of a sum of items, one for each participant
// (docs/whole-tables.md, "Tags"). It accepts any input. Counts that no such sum has
// are taken for a post from every participant, all of them unrecovered.
func (s Shape) Peel(tagElements field.Vector, participants int) *Plan {
	cells, count, ok := s.readTags(tagElements, participants)
	if !ok {
		count = participants
	}
	plan := &Plan{Count: count, Unrecovered: count, shape: s}
	if !ok || count > len(cells) {
		// With more texts than equations the table cannot be decoded whatever else is
		// true. Stopping here bounds the work that a crowd of spammers can cause.
		return plan
	}

	found := s.peelTags(cells)
	tags := slices.Sorted(maps.Keys(found))
	equations := make([][]int, len(cells))
	for unknown, tag := range tags {
		indices, _ := s.cellsOf(tag)
		for _, c := range indices {
			if cells[c].count == 0 { // any other cell holds texts that we cannot place
				equations[c] = append(equations[c], unknown)
			}
		}
	}
	plan.system = newSystem(equations, len(tags))
	for _, unknown := range plan.system.determined() {
		// Colliding posts, which have the same five cells, share one unknown: the sum of their
		// texts. Whoever sent one of the posts could subtract that post, so the sum stays closed.
		if found[tags[unknown]] == 1 {
			plan.determined = append(plan.determined, unknown)
		}
	}
	plan.Unrecovered -= len(plan.determined)
	return plan
}

// Solve returns the TextElements elements of each determined text, in order of tag,
// and nothing else (docs/whole-tables.md, "Texts"). It is a linear map that depends
// only on the tags: given a share of the table, it returns a share of the texts.
// It returns nothing for a table of the wrong length.
func (p *Plan) Solve(table field.Vector) field.Vector {
	texts := make(field.Vector, 0, len(p.determined)*TextElements)
	if len(p.determined) == 0 || len(table) != p.shape.Len() {
		return texts
	}
	values := matrix(p.system.unknowns, TextElements)
	p.system.solve(values, func(c int) field.Vector {
		return table[p.shape.Cell(c/p.shape.Width, c%p.shape.Width+1):][tagElements:CellElements]
	})
	for _, unknown := range p.determined {
		texts = append(texts, values[unknown]...)
	}
	return texts
}

// A tagCell is the first three elements of a cell. The decoder numbers cells from
// 0, lane by lane, leaving out the idle ones.
type tagCell struct{ count, sum, squares field.Element }

// readTags returns the cells and the number of posts in them, provided that
// every lane accounts for every participant and agrees on how many were idle.
func (s Shape) readTags(elements field.Vector, participants int) (cells []tagCell, count int, ok bool) {
	if len(elements) != s.TagLen() || participants < 0 || elements[0] > field.Element(participants) {
		return nil, 0, false
	}
	idle := elements[0]
	for lane := range slices.Chunk(elements, len(elements)/Lanes) {
		left := field.Element(participants) - idle
		for cell := range slices.Chunk(lane[1:], tagElements) {
			if cell[0] > left {
				return nil, 0, false
			}
			left -= cell[0]
			cells = append(cells, tagCell{cell[0], cell[1], cell[2]})
		}
		if lane[0] != idle || left != 0 {
			return nil, 0, false
		}
	}
	return cells, participants - int(idle), true
}

// peelTags takes tags out of the cells for as long as a cell holds just one or
// two, and returns how many times it found each.
func (s Shape) peelTags(cells []tagCell) map[field.Element]int {
	found := make(map[field.Element]int)
	queue := make([]int, len(cells))
	for c := range queue {
		queue[c] = c
	}
	for ; len(queue) > 0; queue = queue[1:] {
		x, ok := cells[queue[0]].tag()
		if !ok {
			continue
		}
		// After the audit these checks always pass. They make counts only fall,
		// so that the loop ends on any input.
		indices, ok := s.cellsOf(x)
		if !ok || !slices.Contains(indices[:], queue[0]) ||
			slices.ContainsFunc(indices[:], func(c int) bool { return cells[c].count == 0 }) {
			continue
		}
		found[x]++
		square := field.Mul(x, x)
		for _, c := range indices {
			cells[c] = tagCell{cells[c].count - 1, field.Sub(cells[c].sum, x), field.Sub(cells[c].squares, square)}
		}
		queue = append(queue, indices[:]...)
	}
	return found
}

// tag returns the tag in a cell that holds one, or the smaller if it holds two.
func (c tagCell) tag() (x field.Element, ok bool) {
	switch c.count {
	case 1:
		return c.sum, field.Mul(c.sum, c.sum) == c.squares
	case 2:
		// (x − y)² = 2(x² + y²) − (x + y)²
		gap, ok := squareRoot(field.Sub(field.Add(c.squares, c.squares), field.Mul(c.sum, c.sum)))
		const half = (field.Q + 1) / 2
		x = field.Mul(field.Add(c.sum, gap), half)
		return min(x, field.Sub(c.sum, x)), ok
	}
	return 0, false
}

// cellsOf returns the cells that a tag names, if it is the tag of a post.
func (s Shape) cellsOf(tag field.Element) (cells [Lanes]int, ok bool) {
	base := field.Element(s.Width + 1)
	for lane := range cells {
		p := int(tag % base)
		if p == 0 {
			return cells, false
		}
		cells[lane] = lane*s.Width + p - 1
		tag /= base
	}
	return cells, tag == 0
}

// squareRoot returns a square root of a, if it has one, by the method of
// Tonelli and Shanks. Its input is public.
func squareRoot(a field.Element) (root field.Element, ok bool) {
	// q − 1 = 2³²·t with t = 2³² − 1, and 7ᵗ has order 2³².
	order, unity := 32, field.Element(1753635133440165772)
	power := a
	for range 30 {
		power = field.Mul(field.Mul(power, power), a) // ends as a^((t−1)/2)
	}
	root = field.Mul(power, a)
	// Throughout, root² = a·excess, and unity has order 2^order.
	for excess := field.Mul(power, root); excess > 1; {
		i := 0
		for e := excess; e != 1; e = field.Mul(e, e) {
			i++
			if i == order {
				return 0, false
			}
		}
		for range order - i - 1 {
			unity = field.Mul(unity, unity)
		}
		root = field.Mul(root, unity)
		order, unity = i, field.Mul(unity, unity)
		excess = field.Mul(excess, unity)
	}
	return root, true
}
