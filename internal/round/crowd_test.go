package round

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/record"
)

func TestTheLeastCrowd(t *testing.T) {
	rounds := func(outcome record.Outcome, crowds ...int) (all []record.Summary) {
		for _, crowd := range crowds {
			all = append(all, record.Summary{Outcome: outcome, Participants: crowd})
		}
		return all
	}
	usual := rounds(record.Published, 1000)
	after := func(more ...[]record.Summary) []record.Summary { return slices.Concat(usual, slices.Concat(more...)) }
	for name, c := range map[string]struct {
		before []record.Summary
		want   int
	}{
		"the first round":              {rounds(record.Opening, 0, 0), 0},
		"a steady crowd":               {usual, 750},
		"a small crowd":                {rounds(record.Published, 40), 20},
		"a brief surge":                {after(rounds(record.Published, 4000, 4000, 4000, 4000)), 750},
		"growth":                       {after(rounds(record.Published, 4000, 4000, 4000, 4000, 4000)), 3000},
		"convictions in a full table":  {after(rounds(record.Overfull, 600)), 450},
		"an outage":                    {after(rounds(record.Stalled, 0, 0, 0), rounds(record.TooFew, 9, 9, 9)), 750},
		"two rounds that it has ended": {after(rounds(record.TooFew, 500, 500)), 750},
		"three, with others between":   {after(rounds(record.TooFew, 500, 500), usual, rounds(record.TooFew, 500), usual), 0},
	} {
		if got := leastCrowd(c.before, 10); got != c.want {
			t.Errorf("%s: it is %d, want %d", name, got, c.want)
		}
	}
}

// Whoever has thinned the crowd by steps can give it back, and then take it away at once.
func TestOneThinRoundInFiveDoesNotExcuseTheNext(t *testing.T) {
	knownbug.Mark(t, "thin-by-steps")
	var before []record.Summary
	for _, crowd := range []int{120, 93, 72, 54, 36, 120, 120, 120, 120} {
		before = append(before, record.Summary{Outcome: record.Published, Participants: crowd})
	}
	if least := leastCrowd(before, 20); least <= 36 {
		t.Errorf("after four rounds of 120 and no abort, a round of %d is opened", least)
	}
}
