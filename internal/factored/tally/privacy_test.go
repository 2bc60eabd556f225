package tally

import (
	"bytes"
	"crypto/subtle"
	"reflect"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/reveal"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/submission"
)

func xor(a, b []byte) []byte {
	sum := make([]byte, len(a))
	subtle.XORBytes(sum, a, b)
	return sum
}

// inject returns summands in which one pair's is changed by the given amounts.
func inject(summands claim.Summands, pair submission.Pair, by map[claim.Part][]byte) claim.Summands {
	return func(dst []byte, part claim.Part, p submission.Pair) {
		summands(dst, part, p)
		if p == pair {
			subtle.XORBytes(dst, dst, by[part])
		}
	}
}

// shifted returns a client's selectors and payload in a table, in the clear.
func shifted(t *Table, tag gf.Element, text table.Text) (selectors, payload []byte) {
	selectors = make([]byte, t.Width.Cells())
	for lane := range table.Lanes {
		selectors[lane*int(t.Width)+t.Width.Cell(tag, lane)] = min(text[0], 1)
	}
	if t.Payload == Tags {
		return selectors, gf.Append(nil, tag, tag.Cube())
	}
	return selectors, text[:]
}

// impersonate returns a client that has m's header, and m's summands but for one pair's, and
// yet sends another's post. Its masks are moved so that whatever p opened stays the same.
func impersonate(w *testCluster, p *play, place, other int, pair submission.Pair) *member {
	m, c := w.clients[place], p.audit.challenge
	tag := w.clients[other].x ^ c.Shifts[other]
	double := &member{draft: m.draft, x: tag ^ c.Shifts[place], text: w.clients[other].text}

	// The masks' changes are the differences of what they hide.
	var by claim.Values
	for _, who := range []*member{m, double} {
		for k, check := range p.checks {
			selectors, payload := shifted(check.table, who.x^c.Shifts[place], who.text)
			factors := check.Factors(nil, selectors, payload, reveal.Triple{})
			by.A[k] ^= gf.At(factors, 0)
			by.B[k] ^= gf.At(factors, 1)
		}
		for lane, lambda := range c.Lambda {
			by.N[lane] ^= lambda.Mul((c.Alpha ^ gf.Element(w.width.Cell(who.x, lane))).Inv()).Scale(min(who.text[0], 1))
		}
		by.M[0] ^= c.Tau[0].Mul(who.x.Square())
	}
	for k, b := range by.B {
		by.M[1+k] = c.Tau[1+k].Mul(b)
	}
	values := gf.Append(make([]byte, claim.MaskedSize), slices.Concat(by.A[:], by.B[:], by.M[:], by.N[:])...)

	// An honest claim under those masks differs from the header's. The summand takes that up.
	honest := claim.New(inject(m.summands, pair, map[claim.Part][]byte{claim.PartValues: values}), w.width, double.x,
		&double.text)
	selectors, masked := claim.Split(xor(honest, m.draft.Header.Claim))
	copy(values, masked)
	double.summands = inject(m.summands, pair,
		map[claim.Part][]byte{claim.PartSelectors: selectors, claim.PartValues: values})
	return double
}

// zeroShareOf returns the streams under which a pair's zero share is exactly the given points, if
// any do.
func zeroShareOf(points share.Shares, pair submission.Pair) (g, h []byte, ok bool) {
	// Two servers outside the pair give two equations g + j·h = point / (j·f(j)).
	outside := slices.DeleteFunc([]int{1, 2, 3, 4, 5, 6, 7}, pair.Has)
	i, j := byte(outside[0]), byte(outside[1])
	unweigh := func(j byte, at int) byte {
		return gf.Mul(points[j-1][at], gf.Inv(gf.Mul(j, share.Weight(pair, int(j)))))
	}
	for at := range points[0] {
		h = append(h, gf.Mul(unweigh(i, at)^unweigh(j, at), gf.Inv(i^j)))
		g = append(g, unweigh(i, at)^gf.Mul(i, h[at]))
	}
	for i, productShare := range points {
		zeroShare := make([]byte, len(productShare))
		reveal.AddZeroShare(zeroShare, slices.Concat(g, h), pair, i+1)
		if !bytes.Equal(zeroShare, productShare) {
			return nil, nil, false
		}
	}
	return g, h, true
}

func difference(a, b share.Shares) share.Shares {
	return seven(func(i int) []byte { return xor(a[i], b[i]) })
}

// This is the privacy argument of docs/factored-tables.md, carried out. For any two servers, the
// posts can be dealt to other clients by changing only the summand and the zero share that those
// two lack, and then every header, share and point is the same as before.
func TestTrapTwoServersCannotTellWhoPosted(t *testing.T) {
	for pair := range submission.Pair(submission.Pairs) {
		w := newTestCluster(t, byte(pair), 16)
		texts := w.crowd(7, 3)
		first := w.expect(nil, texts)

		doubles := make([]*member, len(w.clients))
		for i := range doubles {
			doubles[i] = impersonate(w, first, i, (i+1+int(pair)%6)%len(doubles), pair)
		}
		w.clients = doubles
		second := w.expect(nil, texts)

		for n := range first.opens {
			if !reflect.DeepEqual(first.opens[n], second.opens[n]) {
				t.Fatalf("pair %d: the shares of opening %d show who posted", pair, n)
			}
		}
		for payload := range first.points {
			g, h, ok := zeroShareOf(difference(first.points[payload], second.points[payload]), pair)
			if !ok {
				t.Fatalf("pair %d: no zero share hides who posted in table %d", pair, payload)
			}
			if zero := make([]byte, len(g)); bytes.Equal(g, zero) || bytes.Equal(h, zero) {
				t.Fatalf("pair %d: the experiment did not need both streams", pair)
			}
		}
	}
}

// The argument needs the zero share that two servers lack to be two uniform streams, and others for
// each table. So changing only its key must change the points by such a zero share.
func TestTrapEveryZeroShareHasTwoFreshStreams(t *testing.T) {
	w := newTestCluster(t, 1, 16)
	w.crowd(3, 2)
	points := func(payload Payload, width table.Width) share.Shares {
		return seven(func(i int) []byte { return w.round(i+1).Audit(claim.Coin{}).Table(payload, width, nil).ProductShare() })
	}
	seen := map[[16]byte]bool{{}: true}
	for pair := range submission.Pair(submission.Pairs) {
		for _, c := range [][2]int{{int(Tags), 16}, {int(Texts), 16}, {int(Texts), 8}} {
			m, summands := w.clients[0], w.clients[0].summands
			before := points(Payload(c[0]), table.Width(c[1]))
			m.summands = inject(summands, pair,
				map[claim.Part][]byte{claim.PartValues: append(make([]byte, claim.ValuesSize), 1)})
			g, h, ok := zeroShareOf(difference(before, points(Payload(c[0]), table.Width(c[1]))), pair)
			m.summands = summands
			if !ok {
				t.Fatalf("pair %d's key changes more than its zero share", pair)
			}
			for block := range slices.Chunk(append(g, h...), 16) {
				if seen[[16]byte(block)] {
					t.Fatalf("pair %d, table %v: a stream is missing, or is used twice", pair, c)
				}
				seen[[16]byte(block)] = true
			}
		}
	}
}

// A client with no post has no selectors, so its first factor is its mask alone. If two checks
// shared a mask, that factor would repeat for exactly the clients who had no post.
func TestTrapNoMaskOrCoinIsOpenedTwice(t *testing.T) {
	w := newTestCluster(t, 2, 16)
	p := w.expect(nil, w.crowd(6, 2))
	seen := map[gf.Element]bool{}
	for n, opened := range p.opened {
		for i := range len(opened) / gf.ElementSize {
			if element := gf.At(opened, i); seen[element] && n != 2 { // the tests are all zero
				t.Fatalf("element %d of opening %d was opened before", i, n)
			}
			seen[gf.At(opened, i)] = true
		}
	}
}
