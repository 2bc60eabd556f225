package attack

import (
	crand "crypto/rand"
	"math/rand/v2"
	"slices"

	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/submission"
)

// factored forges factored tables. Factors are masked by XOR, so a bit that is flipped in a claim
// is flipped in the secret.
type factored struct{ *roundAttack }

func forgeFactored(f *roundAttack) tableForger { return factored{f} }

// The masked field elements that follow a client's text are its tag, the tag's cube, the products
// of its triples, and K.
const (
	cubeElement    = 1
	maskedElements = 2 + claim.Triples + 1
)

func (f factored) malformed() *submission.Draft {
	if f.Kind == "cancel" { // two well-formed posts under one tag, which would vanish from the sheet
		return f.tagged(f.newDraft(), gf.Element(f.groupRand.Uint64()))
	}
	d := f.honest(f.post())
	selectors, masked := claim.Split(d.Header.Claim)
	corrupt := func(element int) { masked[table.TextSize+element*gf.ElementSize+f.groupRand.IntN(gf.ElementSize)] ^= 1 }
	more := func(posts int) {
		for range posts {
			table.Standard.Select(selectors, gf.Element(rand.Uint64()), 1)
		}
	}
	switch f.Kind {
	case "garbage":
		crand.Read(d.Header.Claim)
	case "one-word":
		if f.groupRand.IntN(2) == 0 {
			selectors[f.groupRand.IntN(len(selectors))] ^= 1 << f.groupRand.IntN(8)
		} else {
			corrupt(f.groupRand.IntN(maskedElements))
		}
	case "two-posts":
		more(1)
	case "stuff":
		more(5*f.run.Workload.Capacity - 1)
	case "negative": // a false cube jams its cells, and a false product makes a check reject the true table
		corrupt(cubeElement + f.groupRand.IntN(2)*(1+f.groupRand.IntN(claim.Triples)))
	case "wrong-key":
		d.Redraw()
	}
	return d
}

// jam gives the members of a group different tags that name the same cells, and the same sheet.
func (f factored) jam(choose func(cells int) int) *submission.Draft {
	var cells [table.AllLanes]int
	for lane := range table.Lanes {
		cells[lane] = choose(table.Standard.Width)
	}
	const firstSpareBit = 57 // it and those above it name no cell
	return f.tagged(f.newDraft(), table.Standard.Tag(cells)|gf.Element(f.IndexInGroup)<<firstSpareBit)
}

// split makes two headers over the same dealing and seeds. The victims can open only their packets of the
// second header, and the other servers only their packets of the first.
func (f factored) split(victims []int) (both []*submission.Submission) {
	seeds := f.newDraft()
	for _, forVictims := range []bool{false, true} {
		d, header := *seeds, *seeds.Header
		d.Header = &header
		s := f.finish(f.tagged(&d, gf.Element(rand.Uint64())))
		for i, packet := range s.Packets {
			if slices.Contains(victims, i+1) != forVictims {
				packet[len(packet)-1] ^= 1
			}
		}
		both = append(both, s)
	}
	return both
}

func (factored) rebind(*submission.Draft) {}

// tagged fills a draft with a new, well-formed post under a chosen tag.
func (f factored) tagged(d *submission.Draft, tag gf.Element) *submission.Draft {
	text := table.TextOf(f.post())
	d.Header.Claim = claim.New(claim.OfDraft(d), table.Standard, tag, &text)
	return d
}
