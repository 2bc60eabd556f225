package check

import (
	"maps"
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
)

const signedTwice = "signed-twice-or-lost-disk"

// naming: a server that has not been hostile is never named as a liar, whatever
// else befalls it or its clients do, but for signing twice after it lost its disk.
// One that lies through the end of a round is named, for its shares, by every
// server that is well. So is one that obstructs for long, for signing twice.
func (c *checker) naming(measures []history.Measure) {
	caught := map[int][]int{}  // by accuser: those named for their shares
	twice := map[[2]int]bool{} // by accuser and accused
	for _, m := range measures {
		if m.Server == nil {
			continue
		}
		accuser := m.Server.Number
		liars := caught[accuser]
		for _, lie := range m.Server.Named {
			if lie.About == "share" {
				liars = append(liars, lie.Server)
			}
			causes := workload.Hostile
			if lie.About == signedTwice {
				twice[[2]int{accuser, lie.Server}] = true
				causes = []string{"obstruct", "bloat", "wipe", "rollback"}
			}
			if !slices.ContainsFunc(c.Faults, func(s history.Spell) bool {
				return s.Server == lie.Server && s.From < m.T+clockSlack && slices.Contains(causes, s.Kind)
			}) {
				c.fail(Naming, "server %d named server %d, which was honest, for its %s", accuser, lie.Server, lie.About)
			}
		}
		caught[accuser] = liars
	}
	for _, spell := range c.Faults {
		for _, accuser := range slices.Sorted(maps.Keys(caught)) {
			if c.sawObstruct(spell, accuser) && !twice[[2]int{accuser, spell.Server}] {
				c.fail(Naming, "server %d did not name server %d, which obstructed from %.1f s of the run", accuser, spell.Server, spell.From-c.Start.T)
			}
			heard := spell.Kind == "lie" && slices.ContainsFunc(c.Judged(), func(r history.Event) bool { return c.overheard(spell, accuser, r) })
			if heard && !slices.Contains(caught[accuser], spell.Server) {
				c.fail(Naming, "server %d did not name server %d, which lied from %.1f s of the run", accuser, spell.Server, spell.From-c.Start.T)
			}
		}
	}
}

// sawObstruct reports whether the accuser must have seen a server sign twice: it
// obstructed for 30 s, which is several turns as proposer, and both were well.
func (c *checker) sawObstruct(spell history.Spell, accuser int) bool {
	from, to := spell.From-Rejoin, spell.From+30
	return spell.Kind == "obstruct" && accuser != spell.Server && to < min(spell.To, c.End.T) &&
		!slices.ContainsFunc(c.Faults, func(s history.Spell) bool {
			return from < s.To && s.From < to && (s.Server == accuser || s.Server == spell.Server && s != spell)
		})
}

// overheard reports whether a liar's shares of a round must have reached the
// accuser: nothing else was wrong with either, and the run went on long enough
// to tell.
func (c *checker) overheard(lie history.Spell, accuser int, r history.Event) bool {
	from, to := c.opened(r)-Rejoin, r.T+c.w.PeriodS/2
	return r.Status == history.Published && lie.From < r.Closed-clockSlack && r.T < lie.To && to < c.End.T &&
		!slices.ContainsFunc(c.Faults, func(s history.Spell) bool {
			return from < s.To && (s.Server == accuser && s.From < to || s.Server == lie.Server && s != lie && s.From < r.T)
		})
}
