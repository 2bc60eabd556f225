package table

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/record"
)

// random is a seeded source of both bytes and numbers.
type random struct {
	*rand.Rand
	*rand.ChaCha8
}

func newRandom(seed uint64) random {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	source := rand.NewChaCha8(key)
	return random{rand.New(source), source}
}

func (r random) element() field.Element { return field.Element(r.Uint64N(field.Q)) }

func (r random) vector(n int) field.Vector {
	v := make(field.Vector, n)
	for i := range v {
		v[i] = r.element()
	}
	return v
}

// honest returns n items and their posts, the posts sorted.
func honest(s Shape, n int, r random) (items []Item, posts []record.Post) {
	for i := range n {
		post := record.Post{Text: fmt.Sprint(i, strings.Repeat("é", r.IntN(78))), Nonce: uint64(r.Uint32())}
		items, posts = append(items, s.NewItem(post, true, r)), append(posts, post)
	}
	record.Sort(posts)
	return items, posts
}

// at returns an item in chosen cells.
func at(text string, cells ...field.Element) Item {
	return Item{Cells: [Lanes]field.Element(cells), Text: pack(record.Post{Text: text})}
}

// sum is the obvious reference of Add.
func sum(s Shape, items []Item) field.Vector {
	table := make(field.Vector, s.Len())
	for _, e := range items {
		x := s.Tag(e)
		content := append(field.Vector{1, x, field.Mul(x, x)}, e.Text[:]...)
		for lane, p := range e.Cells {
			if p == 0 {
				table[s.Idle(lane)]++
			} else {
				table[s.Cell(lane, int(p)):][:CellElements].Add(content)
			}
		}
	}
	return table
}

func decode(s Shape, items []Item) (*Plan, []record.Post) {
	table := sum(s, items)
	plan := s.Peel(s.TagElements(table), len(items))
	return plan, Posts(plan.Solve(table))
}

func TestAddAgainstReference(t *testing.T) {
	s := ShapeFor(10)
	items, _ := honest(s, 50, newRandom(1))
	w := field.Element(s.Width)
	items = append(items, Item{}, Item{}, at("first", 1, 1, 1, 1, 1), at("last", w, w, w, w, w))
	table := make(field.Vector, s.Len())
	for _, e := range items {
		s.Add(table, e)
	}
	if !slices.Equal(table, sum(s, items)) {
		t.Error("Add and its reference disagree")
	}
}

func TestEmptyItemUsesTheSameRandomness(t *testing.T) {
	s, post := ShapeFor(10), record.Post{Text: "secret", Nonce: 7}
	forReal, forEmpty := newRandom(1), newRandom(1)
	s.NewItem(post, true, forReal)
	if e := s.NewItem(post, false, forEmpty); e != (Item{}) {
		t.Errorf("the empty item is %v", e)
	}
	if forReal.element() != forEmpty.element() {
		t.Error("a real item and an empty one drew different amounts")
	}
}

func TestCellsAreUniform(t *testing.T) {
	s, r := ShapeFor(10), newRandom(1)
	const each = 200
	seen := make([]float64, Lanes*s.Width)
	for range each * s.Width {
		indices, ok := s.cellsOf(s.Tag(s.NewItem(record.Post{Text: "x"}, true, r)))
		if !ok {
			t.Fatal("drew a cell outside the table")
		}
		for _, c := range indices {
			seen[c]++
		}
	}
	chiSquare := 0.0
	for _, n := range seen {
		chiSquare += (n - each) * (n - each) / each
	}
	if freedom := float64(len(seen) - Lanes); chiSquare > 1.5*freedom {
		t.Errorf("χ² is %.0f for %.0f degrees of freedom", chiSquare, freedom)
	}
}

func TestEveryLengthSurvives(t *testing.T) {
	for n := 1; n <= record.MaxText; n++ {
		for _, letter := range []string{"\x00", "\x7f"} {
			post := record.Post{Text: strings.Repeat(letter, n), Nonce: 1<<32 - 1}
			if got, ok := unpack(pack(post)); !ok || got != post {
				t.Fatalf("%q came back as %q", post.Text, got.Text)
			}
		}
	}
}

func TestInvalidTextsAreLeftOut(t *testing.T) {
	flip := func(element int, bits field.Element) [TextElements]field.Element {
		elements := pack(record.Post{Text: "hello"})
		elements[element] ^= bits
		return elements
	}
	for name, elements := range map[string][TextElements]field.Element{
		"empty":         pack(record.Post{Nonce: 1}),
		"broken UTF-8":  pack(record.Post{Text: "\xc3"}),
		"161 bytes":     flip(0, 5^161),
		"dirty padding": flip(10, 1),
		"a 64th bit":    flip(3, 1<<63),
		"a spare bit":   flip(TextElements-1, 1<<62),
	} {
		if posts := Posts(elements[:]); len(posts) != 0 {
			t.Errorf("%s: got %v", name, posts)
		}
	}
}

func FuzzPosts(f *testing.F) {
	for _, text := range []string{"a", strings.Repeat("é", 80)} {
		elements := pack(record.Post{Text: text, Nonce: 9})
		f.Add(field.Vector(elements[:]).Bytes())
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		elements, err := field.Parse(b, TextElements)
		if err != nil {
			return
		}
		for _, post := range Posts(elements) {
			if again := pack(post); record.CheckText(post.Text) != nil || !slices.Equal(again[:], elements) {
				t.Errorf("accepted %q from %x", post.Text, b)
			}
		}
	})
}

func BenchmarkAdd(b *testing.B) {
	s, r := ShapeFor(1000), newRandom(1)
	table := make(field.Vector, s.Len())
	for _, real := range []bool{true, false} {
		b.Run(fmt.Sprint("real=", real), func(b *testing.B) {
			for b.Loop() {
				s.Add(table, s.NewItem(record.Post{Text: "hello"}, real, r))
			}
		})
	}
}
