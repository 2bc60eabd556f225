package audit

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/record"
)

// These test the algebra for one client. Attacks, which need whole rounds, are
// tested in package tally.

var scheme = upload.Scheme{Federation: [32]byte{1}, Round: 7, Shape: table.ShapeFor(10)}

func items() map[string]table.Item {
	return map[string]table.Item{
		"empty": {},
		"real":  scheme.Shape.NewItem(record.Post{Text: "a post", Nonce: 1}, true, rand.Reader),
	}
}

// open opens the n elements that each server computes from its share of d's claim.
func open(t *testing.T, d *upload.Draft, n int, f func(server int, claims []ClaimShare, dst field.Vector)) *share.Opened {
	var points [share.Servers]field.Vector
	for i := range points {
		points[i] = make(field.Vector, n)
		f(i+1, []ClaimShare{upload.ClaimShare(i+1, d.Held(i+1))}, points[i])
	}
	opened, ok := share.Open(points, n)
	if !ok {
		t.Fatal("the shares are not on quadratics")
	}
	return opened
}

// weigh is the obvious reference of Dot(ch.r, v): one inversion for each element.
func (ch *Challenge) weigh(v field.Vector) (sum field.Element) {
	for _, lambda := range ch.lambda {
		for p := 0; p <= ch.shape.Width; p++ {
			for m := 0; m < table.CellElements && (p > 0 || m == 0); m++ {
				weight := field.Mul(field.Mul(lambda, ch.gamma[m]), field.Inv(field.Sub(ch.alpha, field.Element(p))))
				sum, v = field.Add(sum, field.Mul(weight, v[0])), v[1:]
			}
		}
	}
	return sum
}

// For an honest client Y is the weight of its ciphertext, which is public.
func TestYIsPublic(t *testing.T) {
	ch := NewChallenge(scheme, field.Vector{1, 2, 3, 4}, nil)
	for name, e := range items() {
		d := scheme.NewDraft(1)
		d.Claim(e)
		d.Encrypt(e)
		claims := open(t, d, BlindedElements, func(_ int, c []ClaimShare, dst field.Vector) { ch.Blind(dst, c) })
		var terms []Term
		test := open(t, d, TestElements, func(server int, c []ClaimShare, dst field.Vector) {
			fragment := make(field.Vector, scheme.FragmentLen())
			share.Fragment(fragment, d.Ciphertext, server)
			terms = ch.Terms(0, c, claims.Secret())
			ch.Test(dst, terms, scheme.KeyShare(server, []submission.Held{d.Held(server)}), fragment)
		})
		if test.Secret()[0] != ch.weigh(d.Ciphertext) || !Passes(terms, test, 0) {
			t.Errorf("%s: Y is not the ciphertext's weight", name)
		}
	}
}

// Two servers see 59 elements that depend on the seed they lack: the masked claim,
// the blinded elements and, at worst, the client's part of the coin. Those are an
// affine function of that seed's 59 uniform elements. If it has full rank they are
// jointly uniform, whatever the item. A mask used twice lowers the rank, though
// each element alone would still look random.
func TestTrapViewOfTwoServersIsUniform(t *testing.T) {
	const n = upload.ClaimElements + BlindedElements + upload.CoinElements
	ch := NewChallenge(scheme, field.Vector{1, 2, 3, 4}, nil)
	for name, e := range items() {
		for _, pair := range []submission.Pair{0, 10, submission.Pairs - 1} {
			d := scheme.NewDraft(1)
			views := make([]field.Vector, n+1)
			for i := range views {
				rand.Read(d.Seeds[pair][:])
				d.Claim(e)
				views[i] = open(t, d, n, func(_ int, c []ClaimShare, dst field.Vector) {
					ch.Blind(dst, c)
					AddCoins(dst[BlindedElements:][:upload.CoinElements], c)
					copy(dst[n-upload.ClaimElements:], d.Declaration.Claim[:])
				}).Secret()
				if i > 0 {
					views[i].Sub(views[0])
				}
			}
			if got := rank(views[1:]); got != n {
				t.Errorf("%s, pair %d: rank %d, want %d", name, pair, got, n)
			}
		}
	}
}

func rank(rows []field.Vector) (n int) {
	for i, row := range rows {
		pivot := slices.IndexFunc(row, func(x field.Element) bool { return x != 0 })
		if pivot < 0 {
			continue
		}
		n++
		for _, other := range rows[i+1:] {
			other.AddScaled(row, field.Neg(field.Mul(other[pivot], field.Inv(row[pivot]))))
		}
	}
	return n
}

func TestChallengeDependsOnEverything(t *testing.T) {
	coin := field.Vector{1, 2, 3, 4}
	a, b := submission.Ref{Batch: [32]byte{1}}, submission.Ref{Batch: [32]byte{2}}
	buckets := [][]submission.Ref{{a, b}}
	next, foreign := scheme, scheme
	next.Round++
	foreign.Federation[31]++
	seen := map[field.Element]bool{}
	for i, ch := range []*Challenge{
		NewChallenge(scheme, coin, buckets),
		NewChallenge(next, coin, buckets),
		NewChallenge(foreign, coin, buckets),
		NewChallenge(scheme, field.Vector{1, 2, 3, 5}, buckets),
		NewChallenge(scheme, coin, [][]submission.Ref{{b, a}}),
		NewChallenge(scheme, coin, [][]submission.Ref{{a}, {b}}),
		NewChallenge(scheme, coin, [][]submission.Ref{{a, {Batch: b.Batch, Place: 1}}}),
	} {
		for _, x := range slices.Concat(field.Vector{ch.alpha, ch.tau}, ch.gamma, ch.lambda, ch.nu(0, 2), ch.nu(1, 2)) {
			if seen[x] {
				t.Fatalf("challenge %d repeats an element", i)
			}
			seen[x] = true
		}
	}
}
