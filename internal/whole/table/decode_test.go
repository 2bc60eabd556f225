package table

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/record"
)

// anywhere returns an item among the first width cells of each lane, with a
// text that is unlike any other but not a valid post.
func anywhere(width int, r random) (e Item) {
	for lane := range e.Cells {
		e.Cells[lane] = field.Element(1 + r.IntN(width))
	}
	e.Text[0], e.Text[TextElements-1] = r.element(), 1<<63
	return e
}

func TestLimitIsCarried(t *testing.T) {
	for _, capacity := range []int{1, 10, 100, 1000, 2000} {
		s := ShapeFor(capacity)
		for _, n := range []int{0, 1, capacity, s.Limit} {
			items, want := honest(s, n, newRandom(uint64(n)))
			plan, got := decode(s, append(items, make([]Item, 99)...))
			if plan.Count != n || plan.Unrecovered != 0 || !slices.Equal(got, want) {
				t.Errorf("%+v: of %d posts, counted %d, lost %d, returned %d", s, n, plan.Count, plan.Unrecovered,
					len(got))
			}
		}
	}
}

func TestMoreThanTheCellsOpensNothing(t *testing.T) {
	s := ShapeFor(1000)
	for _, n := range []int{Lanes*s.Width + 1, 4000, 50_000} {
		items, _ := honest(s, n, newRandom(1))
		if plan, got := decode(s, items); plan.Count != n || plan.Unrecovered != n || len(got) != 0 {
			t.Errorf("of %d posts, counted %d, lost %d, returned %d", n, plan.Count, plan.Unrecovered, len(got))
		}
	}
}

// Whatever is opened beyond the determined texts, colluders can subtract their
// own items from, and so read a post that is not published and will be retried.
func TestTrapJammedTextsStayClosed(t *testing.T) {
	victim, bystander := at("victim", 1, 1, 1, 1, 1), at("bystander", 1, 2, 9, 9, 9)
	for name, colluders := range map[string][]Item{
		"a collision": {at("a", 1, 1, 1, 1, 1)},
		"triplets":    {at("a", 1, 1, 1, 1, 1), at("b", 1, 1, 1, 1, 1)},
		"a rectangle": {at("a", 1, 1, 2, 2, 2), at("b", 2, 2, 1, 1, 1), at("c", 2, 2, 2, 2, 2)},
	} {
		s, items := ShapeFor(10), append(colluders, victim, bystander)
		table := sum(s, items)
		plan := s.Peel(s.TagElements(table), len(items))
		if got := plan.Solve(table); !slices.Equal(got, bystander.Text[:]) || plan.Unrecovered != len(items)-1 {
			t.Errorf("%s: opened %d texts, with %d unrecovered", name, len(got)/TextElements, plan.Unrecovered)
		}
	}
}

// crowded returns items for a tiny table, where collisions, jams and dependent
// equations are the rule.
func crowded(r random) (Shape, []Item) {
	s := Shape{Width: 2 + r.IntN(9)}
	items := make([]Item, r.IntN(Lanes*s.Width+1))
	for i := range items {
		items[i] = anywhere(s.Width, r)
		if i > 0 && r.IntN(8) == 0 {
			copy(items[i].Cells[:Lanes-r.IntN(2)], items[r.IntN(i)].Cells[:])
		}
	}
	return s, items
}

func TestDecoderAgainstReference(t *testing.T) {
	partial := 0
	for seed := range uint64(2000) {
		if plan := checkAgainstReference(t, newRandom(seed)); 0 < plan.Unrecovered && plan.Unrecovered < plan.Count {
			partial++
		}
	}
	if partial < 500 {
		t.Errorf("only %d tables were partly recovered", partial)
	}
}

func FuzzDecoderAgainstReference(f *testing.F) {
	f.Add(uint64(0))
	f.Fuzz(func(t *testing.T, seed uint64) { checkAgainstReference(t, newRandom(seed)) })
}

func checkAgainstReference(t *testing.T, r random) *Plan {
	s, items := crowded(r)
	table, want := sum(s, items), slowDecode(s, items)
	plan := s.Peel(s.TagElements(table), len(items))
	if got := plan.Solve(table); !slices.Equal(got, want) || plan.Unrecovered != len(items)-len(want)/TextElements {
		t.Fatalf("width %d: got %d texts, want %d, from %v", s.Width, len(got)/TextElements, len(want)/TextElements,
			items)
	}
	return plan
}

// slowDecode returns the texts that the rules determine. It is told the items.
func slowDecode(s Shape, items []Item) (texts field.Vector) {
	holds := func(c int) func(Item) bool {
		return func(e Item) bool { return e.Cells[c/s.Width] == field.Element(c%s.Width+1) }
	}
	stuck := slices.Clone(items)
	for range items {
		for c := range Lanes * s.Width {
			if rest := slices.DeleteFunc(slices.Clone(stuck), holds(c)); len(stuck)-len(rest) <= 2 {
				stuck = rest
			}
		}
	}
	slices.SortFunc(items, func(a, b Item) int { return cmp.Compare(s.Tag(a), s.Tag(b)) })
	var rows []field.Vector
	for c := range Lanes * s.Width {
		if slices.ContainsFunc(stuck, holds(c)) {
			continue
		}
		row := make(field.Vector, len(items))
		for i, e := range items {
			if holds(c)(e) {
				row[i] = 1
			}
		}
		rows = append(rows, row)
	}
	gaussJordan(rows)
	for i, e := range items {
		alone := make(field.Vector, len(items))
		alone[i] = 1
		if slices.ContainsFunc(rows, func(row field.Vector) bool { return slices.Equal(row, alone) }) {
			texts = append(texts, e.Text[:]...)
		}
	}
	return texts
}

func gaussJordan(rows []field.Vector) {
	for i, row := range rows {
		if column := slices.IndexFunc(row, nonzero); column >= 0 {
			multiply(row, field.Inv(row[column]))
			for j, other := range rows {
				if j != i {
					other.AddScaled(row, field.Neg(other[column]))
				}
			}
		}
	}
}

func TestSolveIsLinear(t *testing.T) {
	s, r := ShapeFor(200), newRandom(1)
	items, _ := honest(s, s.Limit, r)
	plan, _ := decode(s, items)
	a, b, c := r.vector(s.Len()), r.vector(s.Len()), r.element()
	want := plan.Solve(a)
	want.AddScaled(plan.Solve(b), c)
	a.AddScaled(b, c)
	if len(plan.system.rows) == 0 || !slices.Equal(plan.Solve(a), want) {
		t.Error("Solve is not linear, or had nothing to eliminate")
	}
}

func TestSquareRoot(t *testing.T) {
	r := newRandom(1)
	for _, x := range append(r.vector(1000), 0, 1, field.Q-1, 1<<48, field.Pow(7, 1<<32-1)) {
		square := field.Mul(x, x)
		if root, ok := squareRoot(square); !ok || root != x && root != field.Neg(x) {
			t.Errorf("the root of %d² is %d", x, root)
		}
		if _, ok := squareRoot(field.Mul(7, square)); ok && x != 0 {
			t.Errorf("7·%d² has a root", x)
		}
	}
}

// FuzzPeel bends a good table: each nine bytes move some amount between two
// cells' elements, which keeps the lanes' totals and so gets past the first check.
func FuzzPeel(f *testing.F) {
	f.Add(uint64(1), 0, []byte{})
	f.Add(uint64(2), 0, []byte{1, 4, 0, 0, 0, 0, 0, 0, 1, 2, 5, 255, 255, 255, 0, 0, 0, 0})
	f.Add(uint64(3), -1000, []byte{0, 0, 0, 0, 0, 0, 0, 0, 1})
	f.Fuzz(func(t *testing.T, seed uint64, extra int, edits []byte) {
		s, items := crowded(newRandom(seed))
		table := sum(s, items)
		tags := s.TagElements(table)
		for ; len(edits) >= 9; edits = edits[9:] {
			var amount field.Element
			for _, b := range edits[2:9] {
				amount = amount<<8 | field.Element(b)
			}
			from, to := &tags[int(edits[0])%len(tags)], &tags[int(edits[1])%len(tags)]
			*from = field.Sub(*from, amount)
			*to = field.Add(*to, amount)
		}
		participants := len(items) + extra
		plan := s.Peel(tags[len(edits)/8:], participants)
		solved := plan.Solve(table)
		if len(solved) != (plan.Count-plan.Unrecovered)*TextElements ||
			participants >= 0 && (plan.Unrecovered < 0 || plan.Count > participants) {
			t.Errorf("%d participants, %d posts, %d unrecovered, %d elements", participants, plan.Count,
				plan.Unrecovered, len(solved))
		}
	})
}

// pairs is the costliest table that we know how to make with as many posts
// as cells. Half the cells hold a pair each, and the others are so full that
// nearly every pair leaves an inactive unknown.
func pairs(s Shape, r random) (items []Item) {
	for i := range Lanes * s.Width {
		// Each lane in turn gives every cell of its first half two new posts. Its
		// second half takes the posts of the other lanes' turns.
		turn, half := i/s.Width, s.Width/2
		e := anywhere(half, r)
		for lane := range e.Cells {
			e.Cells[lane] += field.Element(s.Width - half)
		}
		e.Cells[turn] = field.Element(1 + i%s.Width/2)
		items = append(items, e)
	}
	return items
}

func BenchmarkDecode(b *testing.B) {
	run := func(name string, s Shape, items []Item) {
		table := sum(s, items)
		b.Run(fmt.Sprintf("%s/capacity=%d/posts=%d", name, s.Capacity, len(items)), func(b *testing.B) {
			var plan *Plan
			var posts []record.Post
			for b.Loop() {
				plan = s.Peel(s.TagElements(table), len(items))
				posts = Posts(plan.Solve(table))
			}
			b.ReportMetric(float64(len(posts)), "posts")
			if plan.system != nil {
				b.ReportMetric(float64(len(plan.system.inactive)), "inactive")
			}
		})
	}
	for _, capacity := range []int{1000, 2000, MaxCapacity} {
		s, r := ShapeFor(capacity), newRandom(1)
		for _, n := range []int{capacity, capacity * 14 / 10, Lanes * s.Width, 50_000} {
			items, _ := honest(s, n, r)
			run("honest", s, items)
		}
		run("hostile", s, pairs(s, r))
	}
}
