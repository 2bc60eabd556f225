package share

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
)

func equal(a, b [3]field.Vector) bool { return slices.EqualFunc(a[:], b[:], slices.Equal) }

// only returns the points of the servers in a bit set, and nil for the others.
func only(points [Servers]field.Vector, set uint) [Servers]field.Vector {
	for j := range points {
		if set>>j&1 == 0 {
			points[j] = nil
		}
	}
	return points
}

// slowOpen is the reference of Open: it tries every five servers, and solves for each
// element by divided differences.
func slowOpen(points [Servers]field.Vector, n int) (c [3]field.Vector, ok bool) {
	slope := func(y1, y0, x1, x0 field.Element) field.Element {
		return field.Mul(field.Sub(y1, y0), field.Inv(field.Sub(x1, x0)))
	}
	for set := range uint(1 << Servers) {
		var x field.Vector
		for j, v := range only(points, set) {
			if v != nil && len(v) == n {
				x = append(x, field.Element(j+1))
			}
		}
		c, ok = [3]field.Vector{}, len(x) == 5
		for i := 0; ok && i < n; i++ {
			y := func(k int) field.Element { return points[x[k]-1][i] }
			d := slope(y(1), y(0), x[1], x[0])
			c2 := slope(slope(y(2), y(1), x[2], x[1]), d, x[2], x[0])
			c1 := field.Sub(d, field.Mul(c2, x[0]+x[1]))
			c0 := field.Sub(y(0), field.Evaluate(field.Vector{0, c1, c2}, x[0]))
			for k := range x {
				ok = ok && field.Evaluate(field.Vector{c0, c1, c2}, x[k]) == y(k)
			}
			c = [3]field.Vector{append(c[0], c0), append(c[1], c1), append(c[2], c2)}
		}
		if ok {
			return c, true
		}
	}
	return c, false
}

// Two liars move their points to a quadratic that also passes through two honest
// servers' points. Those four agree perfectly on a wrong secret. Whichever
// servers have answered so far, Open must wait for five honest ones.
func TestTrapOpenNeverAcceptsThreeOrFour(t *testing.T) {
	const n = 3
	truth, honest := deal(n)
	for liars := range submission.Pair(submission.Pairs) {
		for dupes := range submission.Pair(submission.Pairs) {
			points, honestSet := honest, uint(1<<Servers-1)
			for _, j := range members(liars) {
				if !dupes.Has(j) {
					points[j-1] = slices.Clone(honest[j-1])
					points[j-1].AddScaled(field.Vector{1, 2, 3}, Weight(dupes, j))
					honestSet &^= 1 << (j - 1)
				}
			}
			for set := range uint(1 << Servers) {
				if testing.Short() && bits.OnesCount(set) != 4 {
					continue
				}
				o, ok := Open(only(points, set), n)
				if ok && !equal(o.Coefficients, truth) || ok != (bits.OnesCount(set&honestSet) >= 5) {
					t.Fatalf("liars %v through %v, answers from %07b: got %v, %v", members(liars), members(dupes), set,
						o, ok)
				}
			}
		}
	}
}

// Five servers agree on every element here, but not the same five.
func TestOpenNeedsWholeVectors(t *testing.T) {
	const n = 3 * block
	_, points := deal(n)
	for j := range 3 {
		points[2*j][j*block] ^= 1
	}
	if _, ok := Open(points, n); ok {
		t.Error("opened with only four right vectors")
	}
}

func TestOpenFindsOneWrongElementAnywhere(t *testing.T) {
	const n = 2*block + 5
	truth, points := deal(n)
	places := []int{0, 1, block - 1, block, block + 1, n - 1}
	for p := range submission.Pair(submission.Pairs) {
		a, b := members(p)[0]-1, members(p)[1]-1
		for _, i := range places {
			for _, k := range places {
				points[a][i] ^= 1
				points[b][k] ^= 1
				o, ok := Open(points, n)
				if !ok || !equal(o.Coefficients, truth) {
					t.Fatalf("liars %v at elements %d and %d: wrong result", members(p), i, k)
				}
				for j, v := range points {
					if o.Agrees(j+1, v) == p.Has(j+1) {
						t.Fatalf("liars %v at elements %d and %d: Agrees is wrong about %d", members(p), i, k, j+1)
					}
				}
				points[a][i] ^= 1
				points[b][k] ^= 1
			}
		}
	}
}

func TestTrapOpenIgnoresWrongLengths(t *testing.T) {
	const n = 10
	truth, points := deal(n)
	points[0], points[1] = points[0][:n-1], append(points[1], 0)
	o, ok := Open(points, n)
	if !ok || !equal(o.Coefficients, truth) || o.Agrees(1, points[0]) || o.Agrees(2, points[1]) || o.Agrees(3, nil) {
		t.Fatal("a vector of the wrong length was not set aside")
	}
	if _, ok := Open(only(points, 0b0111111), n); ok {
		t.Error("a vector of the wrong length counted towards five")
	}
}

func TestOpenOfNothingNeedsFiveToo(t *testing.T) {
	_, points := deal(0)
	if _, ok := Open(only(points, 0b11111), 0); !ok {
		t.Error("five empty vectors did not open")
	}
	if _, ok := Open(only(points, 0b1111), 0); ok {
		t.Error("four empty vectors opened")
	}
}

// FuzzOpen lets any number of servers lie, alone or along a common quadratic.
func FuzzOpen(f *testing.F) {
	f.Add(uint8(0b1111111), []byte{0b11, 0, 20})
	f.Add(uint8(0b1111110), []byte{0b1111100, 1, 0, 0b10, 2, 9})
	f.Add(uint8(0b1111111), []byte{1, 0, 20, 2, 1, 20, 4, 2, 20})
	const n = 4
	_, honest := deal(n)
	f.Fuzz(func(t *testing.T, present uint8, lies []byte) {
		var points [Servers]field.Vector
		for j := range points {
			points[j] = slices.Clone(honest[j])
			for lie := lies; len(lie) >= 3; lie = lie[3:] {
				if who, i, along := lie[0], lie[1]%n, submission.Pair(lie[2]%submission.Pairs); who>>j&1 == 1 {
					points[j][i] = field.Add(points[j][i], Weight(along, j+1))
				}
			}
		}
		points = only(points, uint(present))
		o, ok := Open(points, n)
		if want, wantOK := slowOpen(points, n); ok != wantOK || ok && !equal(o.Coefficients, want) {
			t.Fatalf("got %v, %v; want %v, %v", o, ok, want, wantOK)
		}
	})
}

// BenchmarkOpen opens the claims of 45,000 clients. Liars lie where it costs
// most: in the last elements.
func BenchmarkOpen(b *testing.B) {
	const n = 540_000
	_, honest := deal(n)
	lying := honest
	for j := range 2 {
		lying[j] = slices.Clone(honest[j])
		lying[j][n-1-j] ^= 1
	}
	for _, c := range []struct {
		name   string
		points [Servers]field.Vector
	}{
		{"FiveHonest", only(honest, 0b11111)},
		{"SevenHonest", honest},
		{"FiveWithLiars", only(lying, 0b11111)},
		{"SevenWithLiars", lying},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				Open(c.points, n)
			}
		})
	}
}

func members(p submission.Pair) [2]int {
	a, b := p.Servers()
	return [2]int{a, b}
}
