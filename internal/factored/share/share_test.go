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
	const w = table.Width(256)
	random := rand.New(rand.NewPCG(1, 2))
	x, text := gf.Element(random.Uint64()), table.TextOf(record.Post{Text: "a post", Nonce: 7})
	d := submission.NewDraft([32]byte{1}, 2, 3)
	d.Header.Claim = claim.New(claim.OfDraft(d), w, x, &text)

	want := gf.Append(text[:], x, x.Square(), x.Cube(), x&255, x>>16&255, x>>32&255, x>>48&255)
	if got := openAll(t, func(server int) []byte {
		s := Of(d.Held(server), server, w)
		return gf.Append(gf.Append(s.Text[:], s.X, s.Square, s.Cube), s.Cells[:]...)
	}); !bytes.Equal(got, want) {
		t.Errorf("the values are %x", got)
	}

	for narrow := table.MinWidth; narrow <= w; narrow *= 2 {
		for low := range gf.Element(8) {
			shift := gf.Element(random.Uint64())&^7 | low
			want := make([]byte, narrow.Cells())
			for lane := range table.Lanes {
				want[lane*int(narrow)+narrow.Cell(x^shift, lane)] = 1
			}
			if got := openAll(t, func(server int) []byte {
				selectors := bytes.Repeat([]byte{9}, len(want))
				Of(d.Held(server), server, w).Selectors(selectors, make([]byte, w.SelectorsSize()), shift)
				return selectors
			}); !bytes.Equal(got, want) {
				t.Fatalf("at width %d and shift %#x the selectors are %x", narrow, shift, got)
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
		j := byte(i + 1)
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
