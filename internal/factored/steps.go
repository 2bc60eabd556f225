package factored

import (
	"fmt"

	"github.com/lanternwall/lanternwall/internal/factored/audit"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/reveal"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/round"
)

// The steps at which a server adds a share to its feed are numbered. These are the audit's.
const (
	StepCoin = iota
	StepClaims
	StepTests
	firstCheckStep
)

var auditSteps = [firstCheckStep]string{"coin", "claims", "tests"}

// A Part is one of the three steps of a check.
type Part int

const (
	PartCoin Part = iota
	PartBlinded
	PartSketch
	numParts
)

// A Place orders the reveals' steps. The last reveal comes before the slices, so a step's number
// bounds its share for a server that does not know the crowd yet.
type Place int

const (
	PlaceSheet Place = iota
	PlaceSheets
	PlaceSlice // the first; the others follow
)

// PlaceOf returns the place of a reveal, in a round whose widening has so many slices.
func PlaceOf(reveal, slices int) Place {
	switch reveal {
	case 0:
		return PlaceSheet
	case slices + 1:
		return PlaceSheets
	}
	return PlaceSlice + Place(reveal-1)
}

func (p Place) String() string { return [...]string{"sheet", "sheets", "slice"}[min(p, PlaceSlice)] }

// CheckStep returns the step of one part of check k.
func CheckStep(place Place, k int, part Part) int {
	return firstCheckStep + (int(place)*tally.Checks+k-tally.FirstCheck)*int(numParts) + int(part)
}

// ParseStep is the inverse of [CheckStep]. It reports false for a step of the audit.
func ParseStep(step int) (place Place, k int, part Part, ok bool) {
	check := (step - firstCheckStep) / int(numParts)
	return Place(check / tally.Checks), tally.FirstCheck + check%tally.Checks, Part(step-firstCheckStep) % numParts, step >= firstCheckStep
}

// StepName returns a name such as "sheet_check5_coin". All slices have the same names.
func StepName(step int) string {
	place, k, part, ok := ParseStep(step)
	if !ok {
		return auditSteps[step]
	}
	return fmt.Sprintf("%v_check%d_%s", place, k, [numParts]string{"coin", "factors", "sketch"}[part])
}

func numSlices(shape *table.Shape, participants int) int {
	return (participants + shape.Slice - 1) / shape.Slice
}

// maxShare returns the longest share of a step in a round of so many clients, or zero if it has no such step.
func maxShare(shape *table.Shape, step, clients int) int {
	place, _, part, ok := ParseStep(step)
	if !ok {
		return [...]int{StepCoin: tally.CoinSize, StepClaims: clients * audit.ClaimsSize, StepTests: clients * gf.ElementSize}[step]
	}
	blinded := clients * reveal.FactorsSize
	if place >= PlaceSlice {
		if int(place-PlaceSlice) >= numSlices(shape, clients) {
			return 0
		}
		blinded = min(clients, shape.Slice) * 2 * reveal.FactorsSize
	}
	return [...]int{PartCoin: tally.CoinSize, PartBlinded: blinded, PartSketch: gf.ElementSize}[part]
}

// opener returns what opens a step whose shares have size bytes. Once five agree, it sets secrets.
func opener(size int, secrets *[]byte) func(round.Shares) round.ShareVerifier {
	return func(shares round.Shares) round.ShareVerifier {
		opened, ok := share.Open(share.Shares(shares), size)
		if !ok {
			return nil
		}
		*secrets = opened.Secrets
		return opened.Agrees
	}
}
