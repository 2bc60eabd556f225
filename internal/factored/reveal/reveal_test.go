package reveal

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/share"
)

const cells, rows = 32, 16

var all = []int{1, 2, 3, 4, 5, 6, 7}

// honest returns a table, and seven points on quartics that give it.
func honest() (table []byte, shares *share.Shares) {
	coefficients, shares := make([]byte, 5*cells*rows), new(share.Shares)
	gf.AddStream(coefficients, &[32]byte{1})
	for i := range shares {
		shares[i] = make([]byte, cells*rows)
		for degree := 4; degree >= 0; degree-- {
			for k := range shares[i] {
				shares[i][k] = gf.Mul(shares[i][k], share.Point(i+1)) ^ coefficients[degree*cells*rows+k]
			}
		}
	}
	return coefficients[:cells*rows], shares
}

// corrupt moves the liars' points to a quartic that meets the true one only at four roots.
func corrupt(shares *share.Shares, liars, roots []int) {
	for _, liar := range liars {
		shares[liar-1][5] ^= share.Vanishing(liar, roots...)
	}
}

// newCheck returns a check of two blocks.
func newCheck(seed byte) *Check {
	elements := gf.Uniform([32]byte{seed}, 2*cells+rows/2)
	return &Check{R: elements[:2*cells], Gamma: elements[2*cells:], Cells: cells}
}

func others(servers []int) []int {
	return slices.DeleteFunc(slices.Clone(all), func(s int) bool { return slices.Contains(servers, s) })
}

func TestSevenHonestProductShares(t *testing.T) {
	table, shares := honest()
	if got, ok := Unanimous(shares, len(table)); !ok || !bytes.Equal(got, table) || len(Liars(shares, table)) > 0 {
		t.Fatal("they are not accepted as they are")
	}
}

func TestTrapSixThatAgreeCanBeWrong(t *testing.T) {
	for liars := range share.Choose(all, 2) {
		for four := range share.Choose(others(liars), 4) {
			table, shares := honest()
			corrupt(shares, liars, four)
			if _, ok := Unanimous(shares, len(table)); ok {
				t.Fatalf("liars %v were believed", liars)
			}
			check := newCheck(2)
			if got, ok := check.Accept(shares, check.Sketch(table)); !ok || !bytes.Equal(got, table) {
				t.Fatalf("the check did not find the table beside liars %v", liars)
			}
			shares[others(append(four, liars...))[0]-1] = nil // the last honest point is late
			if _, ok := Unanimous(shares, len(table)); ok {
				t.Fatalf("liars %v were believed, with %v", liars, four)
			}
			if got, ok := check.Accept(shares, check.Sketch(table)); ok && !bytes.Equal(got, table) {
				t.Fatalf("the check passed a false table from liars %v", liars)
			}
		}
	}
}

func TestTrapLiarsCannotFrame(t *testing.T) {
	for liars := range share.Choose(all, 2) {
		// A root at zero leaves the table right.
		for roots := range share.Choose(append(others(liars), 0), 4) {
			for late := range 8 {
				table, shares := honest()
				corrupt(shares, liars, roots)
				if late > 0 {
					shares[late-1] = nil
				}
				for _, named := range Liars(shares, table) {
					if !slices.Contains(liars, named) {
						t.Fatalf("liars %v framed %d through %v, with %d late", liars, named, roots, late)
					}
				}
			}
		}
	}
}

func TestPlainLiarsAreNamed(t *testing.T) {
	for n := 1; n <= 2; n++ {
		for liars := range share.Choose(all, n) {
			table, shares := honest()
			for _, liar := range liars {
				shares[liar-1][liar] ^= 1
			}
			if named := Liars(shares, table); !slices.Equal(named, liars) {
				t.Errorf("%v lied, and %v were named", liars, named)
			}
		}
	}
}

func TestSketchAgainstTheSlowReference(t *testing.T) {
	table, _ := honest()
	check, want := newCheck(3), gf.Element(0)
	for at, b := range table {
		block, row := at/cells/len(check.Gamma), at/cells%len(check.Gamma)
		want ^= check.R[block*cells+at%cells].Mul(gf.Element(b)).Mul(check.Gamma[row])
	}
	if check.Sketch(table) != want {
		t.Fatal("it is not rᵀ·table·γ")
	}
}
