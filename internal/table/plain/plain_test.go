package plain

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/field"
	"github.com/lanternwall/lanternwall/internal/table"
)

var trials = flag.Int("trials", 20, "tables decoded for each shape")

func fill(s Shape, posts int, r *rand.Rand) field.Vector {
	t := make(field.Vector, s.Words())
	for i := range posts {
		s.Add(t, field.Word(r.Uint64N(s.Tags())), [table.TextWords]field.Word{field.Word(i)})
	}
	return t
}

func TestFailureRates(t *testing.T) {
	const posts = 1400
	for _, s := range []Shape{{4, 374}, {4, 480}, {4, 500}, {4, 863}, {5, 299}, {5, 410}, {5, 415}, {5, 420}, {5, 425}, {5, 430}, {5, 435}} {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			t.Parallel()
			r, failures, recovered := rand.New(rand.NewPCG(1, uint64(s.Width))), 0, 0
			for range *trials {
				texts := s.Decode(fill(s, posts, r))
				seen := make([]bool, posts)
				for text := range slices.Chunk(texts, table.TextWords) {
					if text[0] >= posts || seen[text[0]] {
						t.Fatal("decoded a post that was not sent")
					}
					seen[text[0]] = true
					recovered++
				}
				if slices.Contains(seen, false) {
					failures++
				}
			}
			t.Logf("%+v, %d bytes: %d of %d fail; %d posts on average", s, 8*s.Words(), failures, *trials, recovered / *trials)
		})
	}
}

func BenchmarkDecode(b *testing.B) {
	s := Shape{5, 435}
	t := fill(s, 1400, rand.New(rand.NewPCG(1, 1)))
	for b.Loop() {
		s.Decode(slices.Clone(t))
	}
}
