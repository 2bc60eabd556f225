package check

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
)

// allWasPlayed: the whole workload was played, so that a drill cannot pass because
// one of its parts died.
func (c *checker) allWasPlayed() {
	planned := 0
	for _, n := range c.w.Posts {
		planned += n
	}
	if len(c.posts) != planned || len(c.Posts) != planned {
		c.fail("%d posts were planned, but %d appear and %d were handed over once", planned, len(c.Posts), len(c.posts))
	}
	if c.End.T < c.Start.T+c.w.Length().Seconds() {
		c.fail("the run ended before its last period did")
	}
	if c.Start.Round+uint64(len(c.runRounds)) <= c.End.Round {
		c.fail("the readers did not see every round of the run")
	}
	if want, got := len(c.w.Replacements), len(c.openingRounds()); got != 2*want {
		c.fail("%d servers were to be replaced, which takes two opening rounds each, and the run has %d", want, got)
	}
	c.faultsWerePlayed()
	c.attacksWerePlayed()
	c.frontsWerePlayed()
}

// frontsWerePlayed demands, of each server that was measured, the figures of its fronts.
func (c *checker) frontsWerePlayed() {
	measured := map[[2]int]bool{}
	for _, m := range c.measurements {
		if m.Server != nil {
			measured[[2]int{m.Server.Number, m.Server.Front}] = true
		}
	}
	for server := 1; server <= 7; server++ {
		for front := 1; front <= c.w.FrontsPerServer(); front++ {
			if measured[[2]int{server, 0}] && !measured[[2]int{server, front}] {
				c.fail("front %d of server %d was not measured", front, server)
			}
		}
	}
}

// faultsWerePlayed matches each planned fault with a recorded one. A fault that is
// planned for the drain is demanded only if the run lasted that long.
func (c *checker) faultsWerePlayed() {
	planned := slices.Clone(c.w.Faults)
	begins := func(f workload.Fault) float64 {
		on, _ := c.w.Span(f)
		return c.Start.T + on.Seconds()
	}
	slices.SortStableFunc(planned, func(a, b workload.Fault) int { return cmp.Compare(begins(a), begins(b)) })
	horizon := max(c.Start.T+c.w.Length().Seconds(), c.End.T-c.w.PeriodS)
	unmatched := slices.Clone(c.Faults)
	for _, f := range planned {
		for _, server := range slices.Compact(slices.Sorted(slices.Values(f.Servers))) {
			i := slices.IndexFunc(unmatched, func(played history.FaultSpan) bool {
				return played.Server == server && played.Kind == f.Kind && math.Abs(played.From-begins(f)) < c.w.PeriodS
			})
			if i >= 0 {
				unmatched = slices.Delete(unmatched, i, i+1)
			} else if begins(f) <= horizon {
				c.fail("fault %s of server %d in period %d was not played", f.Kind, server, f.Period)
			}
		}
	}
}

// attacksWerePlayed demands every attacker that had a round to attack.
func (c *checker) attacksWerePlayed() {
	planned := map[string]int{} // by kind
	for _, a := range c.w.Attacks {
		if slices.ContainsFunc(c.runRounds, func(r history.Event) bool {
			return r.Why != history.Opening && c.attacking(a, r) && c.withinFaultLimit(r)
		}) {
			planned[a.Kind] += a.Clients
		}
	}
	kinds := map[uint32]string{} // by attacker
	for _, a := range c.Attacks {
		kinds[a.Client] = a.Kind
	}
	played := map[string]int{}
	for _, kind := range kinds {
		played[kind]++
	}
	for kind, want := range inKeyOrder(planned) {
		if played[kind] < want {
			c.fail("attack %s was not played by %d of its %d clients", kind, want-played[kind], want)
		}
	}
}
