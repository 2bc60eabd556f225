package check

import (
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
)

// keptAfter is how many rounds a client must miss before its post waits for the owner.
const keptAfter = 20

// neededWord: the drill's operators and owners give their word freely, so nothing may ask for it without cause.
func (c *checker) neededWord() {
	for _, m := range c.measurements {
		if w := m.Resumed; w != nil && !c.hadToWait(*w) {
			c.fail("server %d waited for its operator (%s) at %.1f s of the run, with no need", w.Server, w.Cause, w.Asked-c.Start.T)
		}
		if w := m.Resent; w != nil && c.roundsWaited(w.Post, m.T) < keptAfter {
			c.fail("post %d waited for its owner after only %d rounds", w.Post, c.roundsWaited(w.Post, m.T))
		}
	}
}

// hadToWait reports whether the faults explain a wait. Each takes a fault of the server itself, and of others.
func (c *checker) hadToWait(w history.Resumed) bool {
	ever := func(kinds ...string) []int { return c.ofKind(kinds...).Faulty(c.Start.T, w.Asked+clockSlack) }
	lostDisk, unwell := ever("wipe", "rollback"), c.Faulty(w.Asked-RecoveryGrace, w.Asked+clockSlack)
	others := func(servers []int) (n int) {
		for server := 1; server <= 7; server++ {
			if server != w.Server && slices.Contains(servers, server) {
				n++
			}
		}
		return n
	}
	switch w.Cause {
	case "missing": // under three peers take part
		return slices.Contains(ever(restarting...), w.Server) && others(unwell) > 0 && others(slices.Concat(ever(restarting...), unwell)) > 3
	case "lost": // under three peers have their logs
		return slices.Contains(lostDisk, w.Server) && others(slices.Concat(lostDisk, unwell)) > 3
	case "votes": // the others cannot decide a block
		return slices.Contains(lostDisk, w.Server) && others(unwell) >= maxFaulty
	case "snapshot": // under three peers remember its last block
		return slices.Contains(ever(silencing...), w.Server) && others(slices.Concat(lostDisk, unwell)) > 3
	}
	return false
}

// roundsWaited returns how many rounds had come out by a time, of those that were not yet out a period before a post was written.
// A client cannot tell more exactly which rounds it missed before the post, and which after.
func (c *checker) roundsWaited(post int, until float64) (rounds int) {
	i := slices.IndexFunc(c.posts, func(p *history.PostEvents) bool { return p.Posted[0].Post == post })
	for _, r := range c.runRounds {
		if i >= 0 && c.posts[i].Posted[0].T-c.w.PeriodS < r.T && r.Closed < until+clockSlack {
			rounds++
		}
	}
	return rounds
}
