package tally

import (
	"bytes"
	"crypto/subtle"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

func xor(a, b []byte) []byte {
	sum := make([]byte, len(a))
	subtle.XORBytes(sum, a, b)
	return sum
}

func dot(elements []gf.Element, bytes []byte) (sum gf.Element) {
	for i, b := range bytes {
		sum ^= elements[i].Scale(b)
	}
	return sum
}

// plain is a participant's factors in the clear, worked out from the protocol's page alone.
type plain struct {
	selectors, payloads [][]byte // each copy; a byte for each selector
	products            [2]product
	wide                []byte // its part of a slice, before the mask
}

func plainFactors(s *table.Shape, g int, tag gf.Element, text table.Text) (f plain) {
	posts := min(text[0], 1)
	selectors, packed := make([]byte, s.Cells()), make([]byte, s.Cells()/8)
	for lane := range table.Lanes {
		cell := lane*s.Width + int(tag>>(9*lane)&511)%s.Width
		selectors[cell], packed[cell/8] = posts, posts<<(cell%8)
	}
	payload := append(gf.Append(nil, tag, tag.Cube()), text[:]...)
	if g == 1 {
		var gauge [table.GaugeSize]byte
		copy(gauge[:], packed[s.Width/8:][:s.Width/8])
		payload = append(payload, gauge[:]...)
	}
	a, b := table.Copies(g)
	for i, c := range []struct {
		copies      *[][]byte
		n, bit      int
		factor, raw []byte
	}{{&f.selectors, a, 45, selectors, packed}, {&f.payloads, b, 51, payload, payload}} {
		chosen, chooser := int(tag>>c.bit&63)%c.n*int(posts), make([]byte, c.n)
		for range c.n {
			*c.copies = append(*c.copies, make([]byte, len(c.factor)))
		}
		(*c.copies)[chosen], chooser[chosen] = c.factor, posts
		f.products[i] = product{chooser[1:], c.raw}
		wide := make([]byte, c.n*len(c.raw))
		copy(wide[chosen*len(c.raw):], c.raw)
		f.wide = append(f.wide, wide[len(c.raw):]...)
	}
	return f
}

// pieceKey returns the key of a pair's summand of one piece of a term.
func (w *testCluster) pieceKey(n name, t term, pair submission.Pair, piece int) [32]byte {
	server := 1
	for pair.Has(server) {
		server++
	}
	pairs := submission.PairsOf(server)
	holder := (&testCluster{shape: w.shape, contributions: w.contributions}).round(server)
	return name{holder, n.g, n.number}.keys(t.label, 0, piece+1)[piece][slices.Index(pairs[:], pair)]
}

// impersonate changes only streams that a pair lacks, so that the client in one place sends the post
// of the client in another. Its claim, and whatever p opened of it, stay the same.
func impersonate(w *testCluster, p *play, place, other int, pair submission.Pair) {
	m, c, s := w.clients[place], p.audit.challenge, w.shape
	double := &member{x: w.clients[other].x ^ c.Shifts[other] ^ c.Shifts[place], text: w.clients[other].text}

	// The masks' changes are the differences of what they hide.
	var by [claim.Elements]gf.Element
	slice, wide := p.reveals[1+place/s.Slice], make([]byte, s.WideSize(p.g))
	for _, who := range []*member{m, double} {
		tag := who.x ^ c.Shifts[place]
		narrow, f := plainFactors(s, 1, tag, who.text), plainFactors(s, p.g, tag, who.text)
		wide = xor(wide, f.wide)
		for n := range Checks {
			first, last := p.reveals[0].checks[n].Map(), p.reveals[len(p.reveals)-1].checks[n].Map()
			by[claim.A+n] ^= dot(first.R, narrow.selectors[0])
			by[claim.B+n] ^= dot(first.Gamma, narrow.payloads[0])
			for i, product := range f.products {
				check := slice.checks[n].(*sliceCheck)
				by[claim.A+3+2*n+i] ^= dot(check.r[i], product.copies)
				by[claim.B+3+2*n+i] ^= dot(check.gamma[i], product.factor)
			}
			by[claim.A+9+n] ^= dot(last.R, slices.Concat(f.selectors...))
			by[claim.B+9+n] ^= dot(last.Gamma, slices.Concat(f.payloads...))
		}
		for lane, lambda := range c.Lambda {
			by[claim.N+lane] ^= lambda.Mul((c.Alpha ^ gf.Element(s.Cell(who.x, lane))).Inv()).Scale(min(who.text[0], 1))
		}
		by[claim.M] ^= c.Tau[0].Mul(who.x.Square())
	}
	for i, triple := range claim.TripleOf {
		by[claim.M+1+i] = c.Tau[1+triple].Mul(by[claim.B+i])
	}
	w.changes[w.pieceKey(name{nil, p.g, slice.Number()}, mask, pair, place%s.Slice)] = wide

	// An honest claim under those masks differs from the header's. The summand takes that up.
	change := gf.Append(make([]byte, s.SelectorsSize()+table.TextSize), by[:]...)
	honest := claim.New(func(dst []byte, of submission.Pair) {
		if claim.OfDraft(m.draft)(dst, of); of == pair {
			subtle.XORBytes(dst, dst, change)
		}
	}, s, double.x, &double.text)
	copy(change, xor(honest, m.draft.Header.Claim))
	w.changes[m.key(pair)] = change
}

// zeroShareOf returns the streams under which a pair's zero share is exactly the given points, if
// any do.
func zeroShareOf(points share.Shares, pair submission.Pair) (g, h []byte, ok bool) {
	// Two servers outside the pair give two equations g + j·h = point / (j·f(j)).
	outside := slices.DeleteFunc([]int{1, 2, 3, 4, 5, 6, 7}, pair.Has)
	weight := func(server int) byte { return gf.Mul(share.Point(server), share.Weight(pair, server)) }
	i, j := share.Point(outside[0]), share.Point(outside[1])
	overI, overJ, overSum := gf.Inv(weight(outside[0])), gf.Inv(weight(outside[1])), gf.Inv(i^j)
	for at := range points[0] {
		first := gf.Mul(points[outside[0]-1][at], overI)
		h = append(h, gf.Mul(first^gf.Mul(points[outside[1]-1][at], overJ), overSum))
		g = append(g, first^gf.Mul(i, h[at]))
	}
	for n, list := range points {
		weight := weight(n + 1)
		for at, point := range list {
			if point != gf.Mul(weight, g[at]^gf.Mul(share.Point(n+1), h[at])) {
				return nil, nil, false
			}
		}
	}
	return g, h, true
}

func difference(a, b share.Shares) share.Shares {
	return seven(func(i int) []byte { return xor(a[i], b[i]) })
}

// pieces returns a reveal's name, and the number of pieces of its zero share.
func pieces(v Reveal) (name, int) {
	if s, ok := v.(*slice); ok {
		return s.name, len(s.participants)
	}
	s := v.(*sheets)
	return s.name, s.g * rows(s.g) / 8
}

// This is the privacy argument of docs/factored-tables.md, carried out. For any two servers, the
// posts can be dealt to other clients by changing only streams that those two lack, and then every
// claim, share and product share is the same as before: the gauge's and the widening's too.
func TestTrapTwoServersCannotTellWhoPosted(t *testing.T) {
	slowtest.Mark(t)
	for pair := range submission.Pair(submission.Pairs) {
		w := newTestCluster(t, byte(pair), &table.Shape{Width: 16, Room: 10, Slice: 4})
		w.g = 2 << (pair % 3)
		texts := w.crowd(7, 3)
		first := w.expect(nil, texts)
		if gauges := first.reveals[0].result[table.PayloadSize*w.shape.Cells():]; slices.Max(gauges) == 0 {
			t.Fatal("the experiment has no gauge")
		}

		w.changes = map[[32]byte][]byte{}
		for i := range w.clients {
			impersonate(w, first, i, (i+1+int(pair)%6)%len(w.clients), pair)
		}
		for n, v := range w.expect(nil, texts).reveals {
			g, h, ok := zeroShareOf(difference(first.reveals[n].shares, v.shares), pair)
			if !ok {
				t.Fatalf("pair %d: no zero share hides who posted in reveal %d", pair, n)
			}
			if slices.Max(g) == 0 || slices.Max(h) == 0 {
				t.Fatalf("pair %d: the experiment did not need both streams", pair)
			}
			name, count := pieces(v.Reveal)
			for piece := range count {
				w.changes[w.pieceKey(name, zeroG, pair, piece)] = itemAt(g, piece, len(g)/count)
				w.changes[w.pieceKey(name, zeroH, pair, piece)] = itemAt(h, piece, len(h)/count)
			}
		}

		second := w.expect(nil, texts)
		for n := range first.opens {
			if !reflect.DeepEqual(first.opens[n], second.opens[n]) {
				t.Fatalf("pair %d: the shares of opening %d show who posted", pair, n)
			}
		}
		for n := range first.reveals {
			if !reflect.DeepEqual(first.reveals[n].shares, second.reveals[n].shares) {
				t.Fatalf("pair %d: the product shares of reveal %d show who posted", pair, n)
			}
		}
	}
}

// The argument changes each stream for one purpose. So no key may serve two: not in two reveals, two
// checks or two pieces, nor when servers disagree on the number of sheets. Nor may the clients alone
// give a key, since liars may have let in only their own.
func TestTrapEveryStreamIsFreshAndDependsOnEachContribution(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	w := newTestCluster(t, 1, table.Small)
	w.crowd(6, 2)
	seen := map[[32]byte]bool{}
	for changed := range 1 + len(w.contributions) {
		r := w.round(1)
		if changed > 0 {
			for i := range r.Contributions[changed-1] {
				r.Contributions[changed-1][i][0]++
			}
		}
		watching, streamed := true, 0
		r.streams = func(p share.Planes, keys *share.Keys, _ *share.Weights) {
			if !watching || slices.ContainsFunc(r.Clients, func(c *Client) bool { return c.Keys == *keys }) {
				return
			}
			streamed += len(p[0])
			for _, key := range keys {
				if seen[key] {
					t.Error("a key is used twice")
				}
				seen[key] = true
			}
		}
		use := func(v Reveal, terms int) {
			streamed = 0
			for k := FirstCheck; k <= LastCheck; k++ {
				v.Coin(k)
			}
			if v.ProductShare(); streamed != Checks*CoinSize+terms*v.Size() {
				t.Fatalf("reveal %d, of %d bytes, is hidden by %d", v.Number(), v.Size(), streamed)
			}
		}
		r.Coin()
		c := r.Audit(Coin{}).Crowd(nil)
		use(c.Sheet(), 2)
		for _, g := range []int{2, 4} {
			wide := c.WidenTo(g)
			for i := range wide.Slices() {
				use(wide.Slice(i), 3)
				watching = false // this takes the same masks off again
				wide.Add(i, make([]byte, wide.Slice(i).Size()))
				watching = true
			}
			use(wide.Sheets(nil), 2)
		}
	}
}

// A client with no post has no selectors, so its first factor is its mask alone. If two checks
// shared a mask, that factor would repeat for exactly the clients who had no post.
func TestTrapNoMaskOrCoinIsOpenedTwice(t *testing.T) {
	w := newTestCluster(t, 2, table.Small)
	w.g = 4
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

func TestAHashNamesItsRevealAndItsServer(t *testing.T) {
	c := (&Round{Shape: table.Small}).Outline(8)
	var hashes [][]byte
	for _, v := range []Reveal{c.Sheet(), c.WidenTo(2).Slice(0), c.WidenTo(2).Slice(1), c.WidenTo(4).Slice(1)} {
		for server := 1; server <= 2; server++ {
			hash := v.Hash(server, nil)
			if slices.ContainsFunc(hashes, func(b []byte) bool { return bytes.Equal(b, hash[:]) }) {
				t.Errorf("server %d's hash for reveal %d is another's too", server, v.Number())
			}
			hashes = append(hashes, hash[:])
		}
	}
}
