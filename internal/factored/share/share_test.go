package share

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/record"
)

var all = []int{1, 2, 3, 4, 5, 6, 7}

// open returns the secrets, and the servers that sent something else than their shares.
func open(points Shares, n int) (secrets []byte, liars []int, ok bool) {
	o, ok := Open(points, n)
	if !ok {
		return nil, nil, false
	}
	for i, list := range points {
		if list != nil && !o.Agrees(i+1, list) {
			liars = append(liars, i+1)
		}
	}
	return o.Secrets, liars, true
}

// openAll opens what each server works out.
func openAll(t *testing.T, of func(server int) []byte) []byte {
	t.Helper()
	var points Shares
	for i := range points {
		points[i] = of(i + 1)
	}
	secrets, liars, ok := open(points, len(points[0]))
	if !ok || liars != nil {
		t.Fatal("the shares do not lie on quadratics")
	}
	return secrets
}

func TestSharesOpenToWhatTheClientMeant(t *testing.T) {
	s := table.Standard
	random := rand.New(rand.NewPCG(1, 2))
	x, text := gf.Element(random.Uint64()), table.TextOf(record.Post{Text: "a post", Nonce: 7})
	d := submission.NewDraft([32]byte{1}, 2, 3)
	d.Header.Claim = claim.New(claim.OfDraft(d), s, x, &text)
	if len(d.Header.Claim) != 600 {
		t.Errorf("a claim has %d bytes", len(d.Header.Claim))
	}
	planes := func(server int) Planes {
		p, keys := NewPlanes(claim.Size(s)), KeysOf(d.Held(server), server)
		copy(p[0], d.Header.Claim)
		p.AddStreams(&keys, WeightsOf(server, 0))
		return p
	}

	want := make([]byte, s.SelectorsSize())
	s.Select(want, x, 1)
	want = gf.Append(append(want, text[:]...), x, x.Cube())
	if got := openAll(t, func(server int) []byte {
		p, bytes := planes(server), make([]byte, claim.Size(s))
		p.AddBytes(bytes)
		return bytes[:len(want)]
	}); !bytes.Equal(got, want) {
		t.Errorf("the claim opens to %x", got)
	}

	for by := range s.Width {
		want := make([]byte, s.Width)
		want[s.Cell(x, 0)^by] = 1
		if got := openAll(t, func(server int) []byte {
			p, shifted := planes(server), NewPlanes(s.Width/8)
			lane, bits, nibbles := p.Cut(0, s.Width/8), make([]byte, s.Width), make([]byte, s.Width)
			shifted.Shift(&lane, by)
			shifted.AddBits(bits)
			shifted.AddNibbles(nibbles, by%2)
			for i, n := range nibbles {
				if gf.FromNibble(n>>(by%2*4)) != bits[i] {
					t.Fatalf("the nibble %#x is not the byte %#x", n, bits[i])
				}
			}
			return bits
		}); !bytes.Equal(got, want) {
			t.Fatalf("after a shift by %d the selectors are %x", by, got)
		}
	}
}

func TestThePointsAreInASubfield(t *testing.T) {
	var subfield [16]byte
	for n := range subfield {
		subfield[n] = Point(n)
	}
	for i, a := range subfield {
		for j, b := range subfield {
			if a^b != subfield[i^j] || !slices.Contains(subfield[:], gf.Mul(a, b)) || a == b && i != j {
				t.Fatalf("nibbles %d and %d", i, j)
			}
		}
	}
}

func TestWeights(t *testing.T) {
	for pair := range submission.Pair(submission.Pairs) {
		if got := openAll(t, func(server int) []byte {
			if (Weight(pair, server) == 0) != pair.Has(server) {
				t.Errorf("server %d has weight %d for pair %d", server, Weight(pair, server), pair)
			}
			return []byte{Weight(pair, server)}
		}); got[0] != 1 {
			t.Errorf("pair %d's quadratic is %d at zero", pair, got[0])
		}
	}
}

// deal shares secrets on quadratics, term by term.
func deal(secrets []byte) (points Shares) {
	for i := range points {
		j := Point(i + 1)
		for k, s := range secrets {
			points[i] = append(points[i], s^gf.Mul(j, byte(k)^gf.Mul(j, byte(k>>3))))
		}
	}
	return points
}

func TestOpenOutvotesTwoLiars(t *testing.T) {
	secrets := bytes.Repeat([]byte("secrets"), 3000)
	honest := deal(secrets)
	for two := range Choose(all, 2) {
		points := honest
		points[two[0]-1] = append(slices.Clone(points[two[0]-1]), 0)
		points[two[1]-1] = slices.Clone(points[two[1]-1])
		points[two[1]-1][len(secrets)-1] ^= 1
		if got, liars, ok := open(points, len(secrets)); !ok || !bytes.Equal(got, secrets) || !slices.Equal(liars, two) {
			t.Fatalf("with liars %v: ok is %v, and the liars %v", two, ok, liars)
		}
	}
}

func TestTrapFourSharesThatAgreeAreNotEnough(t *testing.T) {
	points := deal([]byte{42})
	for _, liar := range []int{1, 2} {
		points[liar-1][0] ^= basis(0, []int{3, 4}, liar)
	}
	points[5], points[6] = nil, nil
	if got, _, ok := open(points, 1); ok {
		t.Fatalf("it opened %v", got)
	}
}

func FuzzOpen(f *testing.F) {
	f.Add([]byte("lie"), []byte{}, uint8(0), uint8(6))
	f.Fuzz(func(t *testing.T, first, second []byte, a, b uint8) {
		points := deal([]byte("key"))
		points[a%7], points[b%7] = first, second
		got, liars, ok := open(points, 3)
		if !ok || string(got) != "key" || slices.ContainsFunc(liars, func(s int) bool { return s != int(a%7+1) && s != int(b%7+1) }) {
			t.Fatalf("got %q, with the liars %v", got, liars)
		}
	})
}
