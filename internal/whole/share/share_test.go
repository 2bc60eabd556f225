package share

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
)

var stream = field.NewStream([32]byte{'s'})

func random(n int) field.Vector {
	v := make(field.Vector, n)
	stream.Fill(v)
	return v
}

// deal returns n random quadratics, and each server's points, found element by element.
func deal(n int) (c [3]field.Vector, points [Servers]field.Vector) {
	c = [3]field.Vector{random(n), random(n), random(n)}
	for j := range points {
		points[j] = make(field.Vector, n)
		for i := range n {
			points[j][i] = field.Evaluate(field.Vector{c[0][i], c[1][i], c[2][i]}, field.Element(j+1))
		}
	}
	return c, points
}

func TestAnyTwoServersLackExactlyOneSummand(t *testing.T) {
	for a := 1; a <= Servers; a++ {
		for b := a + 1; b <= Servers; b++ {
			var lacking []submission.Pair
			heldA, heldB := submission.PairsOf(a), submission.PairsOf(b)
			for p := range submission.Pair(submission.Pairs) {
				if !slices.Contains(heldA[:], p) && !slices.Contains(heldB[:], p) {
					lacking = append(lacking, p)
				}
			}
			if len(lacking) != 1 || !lacking[0].Has(a) || !lacking[0].Has(b) {
				t.Errorf("servers %d and %d lack %v", a, b, lacking)
			}
		}
	}
}

func TestSummandsBecomeShares(t *testing.T) {
	const n = 20
	secret := make(field.Vector, n)
	var summands [submission.Pairs]field.Vector
	for p := range summands {
		summands[p] = random(n)
		secret.Add(summands[p])
	}
	var points [Servers]field.Vector
	for j := range points {
		points[j] = make(field.Vector, n)
		for _, p := range submission.PairsOf(j + 1) {
			points[j].AddScaled(summands[p], Weight(p, j+1))
		}
	}
	o, ok := Open(points, n)
	if !ok || !slices.Equal(o.Secret(), secret) {
		t.Fatal("the shares do not open to the sum of the summands")
	}
	for j, v := range points {
		if !o.Agrees(j+1, v) {
			t.Errorf("server %d is off the quadratics", j+1)
		}
	}
}

func fragments(ciphertext field.Vector) (points [Servers]field.Vector) {
	for j := range points {
		points[j] = random(FragmentLen(len(ciphertext))) // Fragment must overwrite it
		Fragment(points[j], ciphertext, j+1)
	}
	return points
}

func TestFragmentsOpenToTheCiphertext(t *testing.T) {
	for _, elements := range []int{0, 1, 2, 3, 4, 5, 100, 35285} {
		ciphertext, n := random(elements), FragmentLen(elements)
		o, ok := Open(fragments(ciphertext), n)
		filled := append(ciphertext, make(field.Vector, 3*n-elements)...)
		if !ok || !slices.Equal(slices.Concat(o.Coefficients[:]...), filled) {
			t.Errorf("%d elements: wrong result", elements)
		}
	}
}

func TestAnyThreeFragmentsRebuildEveryOther(t *testing.T) {
	points := fragments(random(100))
	for a := 1; a <= Servers; a++ {
		for b := 1; b < a; b++ {
			for c := 1; c < b; c++ {
				three := map[int]field.Vector{a: points[a-1], b: points[b-1], c: points[c-1]}
				for j, want := range points {
					if !slices.Equal(Rebuild(three, j+1), want) {
						t.Errorf("fragments %d, %d and %d give a wrong fragment %d", a, b, c, j+1)
					}
				}
			}
		}
	}
}

func TestVectors(t *testing.T) {
	data, err := os.ReadFile("testdata/shares.json")
	if err != nil {
		t.Fatal(err)
	}
	var want struct {
		Weights    [submission.Pairs][Servers]field.Element
		Ciphertext field.Vector
		Fragments  [Servers]field.Vector
	}
	if err := json.Unmarshal(data, &want); err != nil {
		t.Fatal(err)
	}
	for j, got := range fragments(want.Ciphertext) {
		if len(got) == 0 || !slices.Equal(got, want.Fragments[j]) {
			t.Errorf("fragment %d is %d, want %d", j+1, got, want.Fragments[j])
		}
		for p := range submission.Pair(submission.Pairs) {
			if got := Weight(p, j+1); got != want.Weights[p][j] {
				t.Errorf("Weight(%d, %d) = %d, want %d", p, j+1, got, want.Weights[p][j])
			}
		}
	}
}

func BenchmarkFragment(b *testing.B) {
	ciphertext, dst := random(35285), random(FragmentLen(35285))
	for b.Loop() {
		Fragment(dst, ciphertext, 5)
	}
}

func BenchmarkRebuild(b *testing.B) {
	points := fragments(random(35285))
	for b.Loop() {
		Rebuild(map[int]field.Vector{1: points[0], 3: points[2], 7: points[6]}, 5)
	}
}
