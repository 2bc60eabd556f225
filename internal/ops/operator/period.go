package operator

import (
	"fmt"

	"github.com/lanternwall/lanternwall/federation"
)

// PeriodHelp is for the flags that set the period. See "Choose a period" in docs/operators/setup.md.
const PeriodHelp = "the time between rounds: 30s for thousands who stay connected, up to 24h for a small crowd or one on phones"

// periodAdvice says whom a federation's period suits, and what it costs.
func periodAdvice(f *federation.Federation) string {
	if !f.Long() {
		return "That suits thousands who stay connected. It hides people on phones badly: for them, or for a crowd of under 1,000, choose --period 24h."
	}
	return fmt.Sprintf("That suits members who drop by once in every %v. A post takes one to two rounds to come out, "+
		"and two lying servers with a third that is seized expose the round under way, and up to three after it.", f.Period)
}
