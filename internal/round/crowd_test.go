package round

import (
	"slices"
	"testing"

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
		"convictions since":            {after(usual, usual, usual, usual, []record.Summary{{Outcome: record.Published, Participants: 600, Convicted: 400}}), 450},
		"convictions before":           {slices.Concat([]record.Summary{{Outcome: record.TooFew, Convicted: 400}}, usual), 750},
		"a long outage":                {after(slices.Repeat(rounds(record.Stalled, 0), 100)), 750},
		"three aborts, long ago":       {after(rounds(record.TooFew, 500, 500, 500), slices.Repeat(rounds(record.Stalled, 0), 18)), 750},
		"an outage":                    {after(rounds(record.Stalled, 0, 0, 0), rounds(record.TooFew, 9, 9, 9)), 750},
		"two rounds that it has ended": {after(rounds(record.TooFew, 500, 500)), 750},
		"three, with others between":   {after(rounds(record.TooFew, 500, 500), usual, rounds(record.TooFew, 500), usual), 0},
	} {
		if got := leastCrowd(c.before, 10, maxFallen); got != c.want {
			t.Errorf("%s: it is %d, want %d", name, got, c.want)
		}
	}
}

// Whoever has thinned the crowd by steps can give it back, and then take it away at once.
func TestOneThinRoundInFiveDoesNotExcuseTheNext(t *testing.T) {
	var before []record.Summary
	for _, crowd := range []int{120, 93, 72, 54, 36, 120, 120, 120, 120} {
		before = append(before, record.Summary{Outcome: record.Published, Participants: crowd})
	}
	if least := leastCrowd(before, 20, maxFallen); least <= 36 {
		t.Errorf("after four rounds of 120 and no abort, a round of %d is opened", least)
	}
}

// published returns the crowds that the rule lets through, of those that come one after another to a bulletin of 1,000.
func published(crowds []int) (opened []int) {
	before := slices.Repeat([]record.Summary{{Outcome: record.Published, Participants: 1000}}, 30)
	for _, crowd := range crowds {
		outcome := record.TooFew
		if crowd >= leastCrowd(before, 10, maxFallen) {
			outcome, opened = record.Published, append(opened, crowd)
		}
		before = append(before, record.Summary{Outcome: outcome, Participants: crowd})
	}
	return opened
}

func TestStepsDoNotLowerTheUsualCrowd(t *testing.T) {
	if got := published([]int{750, 563, 423}); !slices.Equal(got, []int{750}) {
		t.Errorf("rounds of %v are opened", got)
	}
	crowds := append(slices.Repeat([]int{1000, 750, 750}, 30), 749)
	if got := published(crowds); slices.Contains(got, 749) {
		t.Error("two thin rounds in three have lowered it")
	}
}

func TestACrowdThatHasShrunkLosesThreeRoundsOnce(t *testing.T) {
	if got := published(slices.Repeat([]int{100}, 100)); len(got) != 97 {
		t.Errorf("%d rounds of 100 are opened", len(got))
	}
}

func TestMembersWhoComeAndGoAbortThreeRoundsIn21(t *testing.T) {
	for stay := 1; stay < 10; stay++ {
		crowds := slices.Repeat(append(slices.Repeat([]int{1000}, stay), 100, 100), 100)[:210]
		if got := published(crowds); len(got) < 180 {
			t.Errorf("they stay for %d rounds, and %d of 210 are opened", stay, len(got))
		}
	}
}

// A weekend may use up the one abort that rounds of a day allow. The network must not then be free to thin the crowd.
func TestTrapAfterALongRoundHasFallenHalfTheCrowdIsStillNeeded(t *testing.T) {
	before := slices.Repeat([]record.Summary{{Outcome: record.Published, Participants: 1000}}, 10)
	for _, want := range []int{750, 500, 500, 0} {
		if got := leastCrowd(before, 10, 1); got != want {
			t.Errorf("after %d aborts it takes %d clients, want %d", len(before)-10, got, want)
		}
		before = append(before, record.Summary{Outcome: record.TooFew, Participants: 400})
	}
}
