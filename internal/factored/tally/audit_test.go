package tally

import (
	"crypto/subtle"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/submission"
)

// flip adds something to one of the twelve elements of a masked claim.
func flip(m *member, element int, by gf.Element) {
	_, masked := claim.Split(m.draft.Header.Claim)
	at := masked[table.TextSize+element*gf.ElementSize:][:gf.ElementSize]
	subtle.XORBytes(at, at, gf.Append(nil, by))
}

func TestMalformedClaimsAreConvicted(t *testing.T) {
	for name, corrupt := range map[string]func(*testCluster, *member){
		"garbage":   func(w *testCluster, m *member) { w.random.Read(m.draft.Header.Claim) },
		"two posts": func(w *testCluster, m *member) { w.shape.Select(m.selectors(), w.element(), 1) },
		"stuffed": func(w *testCluster, m *member) {
			for range 5001 {
				w.shape.Select(m.selectors(), w.element(), 1)
			}
		},
		"other cells than its tag's": func(w *testCluster, m *member) {
			w.shape.Select(m.selectors(), m.x, 1)
			w.shape.Select(m.selectors(), m.x^1<<36, 1)
		},
		"another sheet than its tag's": func(w *testCluster, m *member) {
			w.shape.Select(m.selectors(), m.x, 1)
			w.shape.Select(m.selectors(), m.x^1<<56, 1)
		},
		"the choosers only": func(w *testCluster, m *member) {
			lanes := slices.Clone(m.selectors())
			w.shape.Select(lanes, m.x, 1)
			copy(m.selectors(), lanes[:w.shape.Cells()/8])
		},
		"all but the choosers": func(w *testCluster, m *member) {
			lanes := slices.Clone(m.selectors()[:w.shape.Cells()/8])
			w.shape.Select(m.selectors(), m.x, 1)
			copy(m.selectors(), lanes)
		},
		"three cells in a chooser": func(w *testCluster, m *member) { m.selectors()[w.shape.Cells()/8] ^= 3 },
		"the first lane only": func(w *testCluster, m *member) {
			w.shape.Select(m.selectors(), m.x, 1)
			m.selectors()[m.x&63/8] ^= 1 << (m.x & 7)
		},
		"all but that lane": func(w *testCluster, m *member) { m.selectors()[m.x&63/8] ^= 1 << (m.x & 7) },
		"other seeds": func(w *testCluster, m *member) {
			m.draft.Header.Claim = claim.New(claim.OfDraft(w.draw(m.draft.Header.Client).draft), w.shape, m.x, &m.text)
		},
		"two false products that cancel": func(w *testCluster, m *member) { flip(m, 2, 1); flip(m, 3, 1) },
		"two lanes that cancel":          func(w *testCluster, m *member) { m.selectors()[8] ^= 1; m.selectors()[16] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestCluster(t, 2, roomy)
			texts := w.crowd(6, 3)
			corrupt(w, w.join("malformed"))
			w.join("")
			w.expect([]int{6}, texts)
		})
	}
}

func TestEverySelectorAndEveryElementIsAudited(t *testing.T) {
	w := newTestCluster(t, 3, table.Small)
	texts := w.crowd(2, 1)
	var convicted []int
	for _, text := range []string{"", "malformed"} {
		for cell := range 8 * w.shape.SelectorsSize() {
			convicted = append(convicted, len(w.clients))
			w.join(text).draft.Header.Claim[cell/8] ^= 1 << (cell % 8)
		}
		for element := range claim.A {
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
	w := newTestCluster(t, 4, roomy)
	texts := w.crowd(4, 3)
	for _, text := range []string{"", "scrambled"} {
		_, masked := claim.Split(w.join(text).draft.Header.Claim)
		w.random.Read(masked[:table.TextSize])
	}
	if p := w.expect(nil, texts); p.count != 4 {
		t.Errorf("it counted %d posts", p.count)
	}
}

func TestTrapACopiedSubmissionIsNoise(t *testing.T) {
	w := newTestCluster(t, 5, roomy)
	texts := w.crowd(2, 2)
	victim, thief := w.clients[0], w.join("")
	thief.draft.Seeds, thief.draft.Header.Claim = victim.draft.Seeds, victim.draft.Header.Claim
	earlier, foreign := w.join("said in another round"), w.join("said in another federation")
	earlier.draft.Header.Round++
	foreign.draft.Header.Federation[0]++
	w.expect([]int{2, 3, 4}, texts)
}

// A triple of a slice is a sum of two products. Were one of them left out of the audit, a client
// could make a slice's check refuse the true result.
func TestEveryProductOfEveryTripleIsAudited(t *testing.T) {
	w := newTestCluster(t, 9, roomy)
	texts := w.crowd(2, 1)
	var convicted []int
	for i, triple := range claim.TripleOf {
		convicted = append(convicted, len(w.clients))
		m, sum := w.join("malformed"), make([]byte, claim.SecretsSize(w.shape))
		for pair := range submission.Pair(submission.Pairs) {
			claim.OfDraft(m.draft)(sum, pair)
		}
		e := sum[w.shape.SelectorsSize()+table.TextSize:]
		flip(m, claim.C+triple, gf.At(e, claim.A+i).Mul(gf.At(e, claim.B+i)))
	}
	w.expect(convicted, texts)
}

func TestTrapColludersCannotChooseTagsOrCells(t *testing.T) {
	w := newTestCluster(t, 6, table.Small)
	texts := w.crowd(2, 2)
	for _, text := range []string{"one", "two", "three", "four", "five", "six"} {
		w.joinAs(text, 0)
		texts = append(texts, text)
	}
	var bits gf.Element // those in which some colluder's tag is not zero
	p := w.expect(nil, texts)
	for _, shift := range p.audit.challenge.Shifts[2:] {
		if !slices.Contains(w.shape.Peel(p.reveals[0].result).Tags, shift) {
			t.Fatal("a tag is not moved by the whole of its shift")
		}
		bits |= shift
	}
	if bits>>57 == 0 {
		t.Fatal("the shifts move only the bits that name cells")
	}
}
