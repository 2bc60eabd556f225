package tally

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"runtime"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/reveal"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

func TestHonestRoundsPublish(t *testing.T) {
	for seed, c := range []struct {
		shape             *table.Shape
		clients, posts, g int
	}{
		{table.Small, 1, 0, 1}, {table.Small, 1, 1, 1}, {roomy, 100, 0, 1}, {roomy, batch + 1, 150, 1},
		{table.Standard, 70, 33, 1}, {table.Small, 40, 40, 4}, {table.Small, 81, 45, 16},
	} {
		w := newTestCluster(t, byte(seed), c.shape)
		if p := w.expect(nil, w.crowd(c.clients, c.posts)); p.g != c.g || p.count != c.posts {
			t.Errorf("%d posts of %d clients took %d sheets, and were counted as %d", c.posts, c.clients, p.g, p.count)
		}
	}
}

// Each result must be what a plain reading of the protocol gives, and so must the convicted be left
// out of every slice.
func TestEveryNumberOfSheetsAgainstThePlainReference(t *testing.T) {
	slowtest.Mark(t)
	for g := 2; g <= table.MaxSheets; g *= 2 {
		w := newTestCluster(t, byte(g), table.Small)
		w.g, w.hasty = g, g > 64
		w.join("cheat").selectors()[0] ^= 1
		texts := w.crowd(6, 5)
		p := w.expect([]int{0}, texts)
		if w.hasty {
			continue
		}
		for _, v := range []*revealed{p.reveals[0], p.reveals[len(p.reveals)-1]} {
			g := v.Reveal.(*sheets).g
			want, size := make([]byte, v.Size()), v.Size()/g
			for i, m := range w.clients[1:] {
				f := plainFactors(w.shape, g, m.x^p.audit.challenge.Shifts[1+i], m.text)
				for n := range g {
					for at := range size {
						cell, row := at%w.shape.Cells(), at/w.shape.Cells()
						want[n*size+at] ^= f.selectors[n/len(f.payloads)][cell] * f.payloads[n%len(f.payloads)][row]
					}
				}
			}
			if !bytes.Equal(v.result, want) {
				t.Errorf("%d sheets are not the sum of the products", g)
			}
		}
	}
}

func TestWhatDoesNotPeelIsUnrecoveredAndTheRestIsPublished(t *testing.T) {
	w := newTestCluster(t, 1, table.Small)
	w.g, w.hasty = 2, true
	texts := w.crowd(70, 70)
	p := w.play()
	if p.unrecovered != 1 || p.count == 0 || p.count == 70 || p.count != len(p.posts) ||
		slices.ContainsFunc(p.texts(), func(text string) bool { return !slices.Contains(texts, text) }) {
		t.Errorf("it published %q, counted %d, and has %d unrecovered", p.texts(), p.count, p.unrecovered)
	}
}

// The gauge spares a large crowd, of whom few too many post, the sheets that all of them would need.
func TestTheGaugeChoosesTheSheetsAtTheStandardShape(t *testing.T) {
	slowtest.Mark(t)
	w := newTestCluster(t, 1, table.Standard)
	if p := w.expect(nil, w.crowd(6500, 1900)); p.g != 2 || len(p.reveals) != 6 {
		t.Errorf("it took %d sheets and %d reveals", p.g, len(p.reveals))
	}
}

func TestEveryPairOfLiarsFailsInEveryReveal(t *testing.T) {
	w := newTestCluster(t, 1, table.Small)
	w.g = 8
	servers := []int{1, 2, 3, 4, 5, 6, 7}
	for _, v := range w.expect(nil, w.crowd(6, 4)).reveals {
		for liars := range share.Choose(servers, 2) {
			honest := slices.DeleteFunc(slices.Clone(servers), func(s int) bool { return slices.Contains(liars, s) })
			for _, at := range []int{0, v.Size() / 2, v.Size() - 1} {
				// Six of the shares then lie on a wrong quartic.
				lies := v.shares
				for _, liar := range liars {
					lies[liar-1] = slices.Clone(lies[liar-1])
					lies[liar-1][at] ^= share.Vanishing(liar, honest[:4]...)
				}
				if _, ok := reveal.Unanimous(&lies, v.Size()); ok {
					t.Fatalf("reveal %d: liars %v were believed", v.Number(), liars)
				}
				// The liars' hashes are first in the log, so only the last check has five true shares.
				for n, check := range v.checks {
					committed := lies
					for _, late := range honest[3+n:] {
						committed[late-1] = nil
					}
					got, ok := check.Accept(&committed, v.sketches[n])
					if ok && !bytes.Equal(got, v.result) || !ok && FirstCheck+n == LastCheck {
						t.Fatalf("reveal %d: liars %v won check %d (accepted: %v)", v.Number(), liars, FirstCheck+n, ok)
					}
				}
			}
		}
	}
}

// An error that one check cannot see is easy to make once its coin is known. So it must
// verify only product shares from before, and each later check must have a coin of its own.
func TestALaterCheckSeesWhatAnEarlierIsBlindTo(t *testing.T) {
	w := newTestCluster(t, 8, table.Small)
	w.g = 4
	w.crowd(5, 2)
	for _, v := range w.play().reveals {
		for n, blind := range v.checks {
			lies := v.shares
			lies[0], lies[5], lies[6] = slices.Clone(lies[0]), nil, nil
			subtle.XORBytes(lies[0], lies[0], blindSpot(blind.Map().R[:blind.Map().Cells]))
			for m, check := range v.checks {
				if _, ok := check.Accept(&lies, v.sketches[m]); ok != (m == n) {
					t.Errorf("reveal %d: an error made for check %d passes check %d: %v", v.Number(), n, m, ok)
				}
			}
		}
	}
}

// blindSpot returns bytes, not all zero, whose inner product with r is zero.
func blindSpot(r []gf.Element) []byte {
	type row struct {
		value gf.Element
		bytes []byte
	}
	var basis []row
	for bit := 0; ; bit++ {
		next := row{r[bit/8].Scale(1 << (bit % 8)), make([]byte, len(r))}
		next.bytes[bit/8] = 1 << (bit % 8)
		for _, b := range basis {
			if next.value^b.value < next.value {
				next.value ^= b.value
				subtle.XORBytes(next.bytes, next.bytes, b.bytes)
			}
		}
		if next.value == 0 {
			return next.bytes
		}
		basis = append(basis, next)
	}
}

func TestAnOutlineHasTheCrowdsHashesAndMaps(t *testing.T) {
	w := newTestCluster(t, 1, table.Small)
	w.g = 4
	w.crowd(5, 2)
	p := w.play()
	c := (&Round{Federation: [32]byte{1}, Number: 2, Shape: w.shape}).Outline(5)
	for n, outline := range []Reveal{c.Sheet(), c.WidenTo(4).Slice(0), c.WidenTo(4).Slice(1), c.WidenTo(4).Sheets(nil)} {
		v := p.reveals[n]
		if outline.Hash(3, v.shares[2]) != v.Hash(3, v.shares[2]) || outline.Size() != v.Size() ||
			outline.Check(FirstCheck, Coin(p.opened[3+9*n])).Map().Sketch(v.result) != gf.At(v.sketches[0], 0) {
			t.Errorf("reveal %d differs", n)
		}
	}
}

func TestASliceThatCannotBeLoadedFailsTheLastCheck(t *testing.T) {
	w := newTestCluster(t, 1, table.Small)
	w.crowd(5, 2)
	wide := w.round(1).Audit(Coin{}).Crowd(nil).WidenTo(2)
	for name, load := range map[string]func(int) ([]byte, error){
		"unreadable": func(i int) ([]byte, error) { return make([]byte, wide.Slice(i).Size()), errors.New("gone") },
		"too long":   func(i int) ([]byte, error) { return make([]byte, wide.Slice(i).Size()+1), nil },
	} {
		if b, err := wide.Sheets(load).Check(FirstCheck, Coin{}).Blinded(); err == nil || b != nil {
			t.Errorf("a slice that is %s gave %d bytes and %v", name, len(b), err)
		}
	}
}

func TestTrapNoSheetsOfPartOfTheCrowd(t *testing.T) {
	w := newTestCluster(t, 1, table.Small)
	w.crowd(5, 2)
	wide := w.round(1).Audit(Coin{}).Crowd(nil).WidenTo(2)
	for range 2 {
		wide.Add(0, make([]byte, wide.Slice(0).Size()))
	}
	defer func() {
		if recover() == nil {
			t.Error("there is a product share with one slice of two")
		}
	}()
	wide.Sheets(nil).ProductShare()
}

// The cores share one copy of the G sheets, and nothing is allocated for each client.
func TestMemory(t *testing.T) {
	if testing.AllocsPerRun(1, func() { gf.AddStream(nil, new([32]byte)) }) > 0 {
		t.Skip("on this processor streams come from the standard library, which allocates for each key")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	const clients, g = 8 * batch, 256
	w := newTestCluster(t, 1, &table.Shape{Width: 128, Room: 1, Slice: clients})
	w.crowd(clients, 0)
	a := w.round(1).Audit(Coin{})
	wide := a.Crowd(nil).WidenTo(g)
	public := make([]byte, wide.Slice(0).Size())
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	claims, tests := a.Claims()
	tests(claims)
	a.Crowd(nil).Sheet().ProductShare()
	wide.Add(0, public)
	runtime.ReadMemStats(&after)
	objects, size := after.Mallocs-before.Mallocs, after.TotalAlloc-before.TotalAlloc
	if most := 2 * uint64(w.shape.SheetsSize(g)); size > most || objects > clients {
		t.Errorf("it allocated %d objects, of %d bytes", objects, size)
	}
}
