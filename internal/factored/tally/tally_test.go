package tally

import (
	"bytes"
	"crypto/subtle"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/table"
)

func TestHonestRoundsPublish(t *testing.T) {
	for seed, c := range []struct {
		w              table.Width
		clients, posts int
	}{{8, 1, 0}, {8, 1, 1}, {64, 100, 0}, {64, 100, 100}, {2048, 70, 33}, {table.MaxWidth, 3, 2}} {
		w := newTestCluster(t, byte(seed), c.w)
		w.expect(nil, w.crowd(c.clients, c.posts))
	}
}

func TestTooManyPostsAreOverfull(t *testing.T) {
	w := newTestCluster(t, 1, 8)
	w.crowd(40, 40)
	if w.play().sum != nil {
		t.Fatal("40 posts came out of 32 cells")
	}
}

// flip adds something to one of the nine elements of a masked claim.
func flip(m *member, element int, by gf.Element) {
	_, masked := claim.Split(m.draft.Header.Claim)
	at := masked[table.TextSize+element*gf.ElementSize:][:gf.ElementSize]
	subtle.XORBytes(at, at, gf.Append(nil, by))
}

func TestMalformedClaimsAreConvicted(t *testing.T) {
	selectors := func(m *member) []byte { selectors, _ := claim.Split(m.draft.Header.Claim); return selectors }
	for name, corrupt := range map[string]func(*testCluster, *member){
		"garbage":   func(w *testCluster, m *member) { w.random.Read(m.draft.Header.Claim) },
		"two posts": func(w *testCluster, m *member) { w.width.Select(selectors(m), w.element(), 1) },
		"stuffed": func(w *testCluster, m *member) {
			for range 5001 {
				w.width.Select(selectors(m), w.element(), 1)
			}
		},
		"other cells than its tag's": func(w *testCluster, m *member) {
			w.width.Select(selectors(m), m.x, 1)
			w.width.Select(selectors(m), m.x^1<<32, 1)
		},
		"the first lane only": func(w *testCluster, m *member) {
			w.width.Select(selectors(m), m.x, 1)
			selectors(m)[m.x&63/8] ^= 1 << (m.x & 7)
		},
		"all but that lane": func(w *testCluster, m *member) { selectors(m)[m.x&63/8] ^= 1 << (m.x & 7) },
		"other seeds": func(w *testCluster, m *member) {
			m.draft.Header.Claim = claim.New(w.draw(m.draft.Header.Client).summands, w.width, m.x, &m.text)
		},
		"two false products that cancel": func(w *testCluster, m *member) { flip(m, 2, 1); flip(m, 3, 1) },
		"two lanes that cancel":          func(w *testCluster, m *member) { selectors(m)[8] ^= 1; selectors(m)[16] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, 2, 64)
			texts := w.crowd(6, 3)
			corrupt(w, w.join("malformed"))
			w.join("")
			w.expect([]int{6}, texts)
		})
	}
}

func TestEverySelectorAndEveryElementIsAudited(t *testing.T) {
	w := newTestCluster(t, 3, 8)
	texts := w.crowd(2, 1)
	var convicted []int
	for _, text := range []string{"", "malformed"} {
		for cell := range w.width.Cells() {
			convicted = append(convicted, len(w.clients))
			w.join(text).draft.Header.Claim[cell/8] ^= 1 << (cell % 8)
		}
		for element := range 9 {
			for _, by := range []gf.Element{1, 1 << 63} {
				convicted = append(convicted, len(w.clients))
				flip(w.join(text), element, by)
			}
		}
	}
	w.expect(convicted, texts)
}

// Nothing binds a text to selectors, and nothing need: without selectors it is in no cell, and
// one that is not a post is left out.
func TestOddTextsHarmNobody(t *testing.T) {
	w := newTestCluster(t, 4, 64)
	texts := w.crowd(4, 3)
	for _, text := range []string{"", "scrambled"} {
		_, masked := claim.Split(w.join(text).draft.Header.Claim)
		w.random.Read(masked[:table.TextSize])
	}
	if p := w.expect(nil, texts); len(p.sum.Tags) != 4 {
		t.Errorf("it counted %d posts", len(p.sum.Tags))
	}
}

func TestTrapACopiedSubmissionIsNoise(t *testing.T) {
	w := newTestCluster(t, 5, 64)
	texts := w.crowd(2, 2)
	victim, thief := w.clients[0], w.join("")
	thief.draft.Seeds, thief.draft.Header.Claim = victim.draft.Seeds, victim.draft.Header.Claim
	earlier, foreign := w.join("said in another round"), w.join("said in another federation")
	earlier.draft.Header.Round++
	foreign.draft.Header.Federation[0]++
	w.expect([]int{2, 3, 4}, texts)
}

func TestTrapColludersCannotChooseTagsOrCells(t *testing.T) {
	w := newTestCluster(t, 6, 8)
	texts := w.crowd(2, 2)
	for _, text := range []string{"one", "two", "three", "four", "five", "six"} {
		w.joinAs(text, 0)
		texts = append(texts, text)
	}
	var bits gf.Element // those in which some colluder's tag is not zero
	p := w.expect(nil, texts)
	for _, shift := range p.audit.challenge.Shifts[2:] {
		if !slices.Contains(p.sum.Tags, shift) {
			t.Fatal("a tag is not moved by the whole of its shift")
		}
		bits |= shift
	}
	if bits&0xfff8fff8fff8fff8 == 0 {
		t.Fatal("the shifts move only the bits that name cells")
	}
}

// Liars who have let in only their own clients know all those clients' seeds.
func TestTrapCoinsAndZeroSharesDependOnContributions(t *testing.T) {
	w := newTestCluster(t, 7, 8)
	w.crowd(2, 1)
	first := w.round(1)
	w.contributions[2].draft.Seeds[20][0]++
	second := w.round(1)
	for n := range claim.Coins {
		if bytes.Equal(first.coin(n), second.coin(n)) {
			t.Errorf("coin %d is the clients' alone", n)
		}
	}
	productShare := func(r *Round) []byte { return r.Audit(claim.Coin{}).Table(Tags, 8, nil).ProductShare() }
	if bytes.Equal(productShare(first), productShare(second)) {
		t.Error("the zero share is the clients' alone")
	}
}

// An error that one check cannot see is easy to make once its coin is known. So it must
// verify only points from before, and each later check must have a coin of its own.
func TestALaterCheckSeesWhatAnEarlierIsBlindTo(t *testing.T) {
	w := newTestCluster(t, 8, 8)
	w.crowd(3, 2)
	p := w.play()
	for n, blind := range p.checks {
		points := p.points[n/Checks]
		points[0] = slices.Clone(points[0])
		subtle.XORBytes(points[0], points[0], blindSpot(blind.R))
		points[5], points[6] = nil, nil
		for m := n / Checks * Checks; m < (n/Checks+1)*Checks; m++ {
			if _, ok := p.checks[m].Accept(&points, p.sketches[m]); ok != (m == n) {
				t.Errorf("an error made for check %d passes check %d: %v", n, m, ok)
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

func FuzzParseSum(f *testing.F) {
	w := newTestCluster(f, 9, 64)
	w.crowd(30, 30)
	r, sum := w.round(1), w.play().sum.Bytes()
	if _, err := r.ParseSum(sum); err != nil {
		f.Fatal(err)
	}
	f.Add(sum)
	f.Add(sum[:sumHeader])
	f.Add(sum[:sumHeader-8])
	f.Add(append(slices.Clone(sum), 0))
	f.Add(append(slices.Clone(sum), sum[len(sum)-8:]...))
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := r.ParseSum(b); err == nil && (!bytes.Equal(s.Bytes(), b) || s.Plan.Width > r.Width) {
			t.Fatalf("%x parsed, but is not a sum", b)
		}
	})
}
