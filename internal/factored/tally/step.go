package tally

import (
	"fmt"

	"github.com/lanternwall/lanternwall/internal/factored/audit"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/reveal"
	"github.com/lanternwall/lanternwall/internal/factored/table"
)

// The steps at which a server sends something are numbered. These are the audit's. Then
// come, for each payload, its product share and the three steps of each of its checks.
const (
	StepCoin = iota
	StepClaims
	StepTests
	auditSteps
)

// ProductShareStep returns the step at which a server sends its product share.
func (p Payload) ProductShareStep() int { return auditSteps + int(p)*(1+3*Checks) }

// CheckSteps returns the steps of check k.
func (p Payload) CheckSteps(k int) (coin, blinded, sketch int) {
	first := p.ProductShareStep() + 1 + 3*(k-FirstCheck)
	return first, first + 1, first + 2
}

// A Step says what is sent at one step.
type Step struct {
	Name             string
	Fixed, PerClient int // the most bytes
}

// Steps returns the steps of a round, in order.
func Steps(w table.Width) []Step {
	const coin = len(claim.Coin{})
	steps := []Step{
		StepCoin:   {"coin", coin, 0},
		StepClaims: {"claims", 0, audit.ClaimsSize},
		StepTests:  {"tests", 0, gf.ElementSize},
	}
	for p, name := range []string{Tags: "tags", Texts: "texts"} {
		steps = append(steps, Step{name, Payload(p).Size() * w.Cells(), 0})
		for k := FirstCheck; k <= LastCheck; k++ {
			check := fmt.Sprintf("%s_check%d_", name, k)
			steps = append(steps,
				Step{check + "coin", coin, 0},
				Step{check + "factors", 0, reveal.FactorsSize},
				Step{check + "fingerprint", gf.ElementSize, 0}, // the sketch
			)
		}
	}
	return steps
}
