package check

import (
	"maps"
	"reflect"
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/federation"
)

// sequence: every reader sees the same co-signed rounds, in order, with no gap.
func (c *checker) sequence() {
	for _, server := range slices.Sorted(maps.Keys(c.Readers)) {
		next := uint64(0)
		for _, r := range c.Readers[server] {
			if r.Round != next {
				c.fail(Sequence, "the reader of server %d saw round %d when round %d was next", server, r.Round, next)
			}
			next = r.Round + 1
			if !quorum(r.Signers) {
				c.fail(Sequence, "round %d from server %d is signed only by %v", r.Round, server, r.Signers)
			}
			if first, _ := c.Round(r.Round); !reflect.DeepEqual(content(r), content(first)) {
				c.fail(Sequence, "servers %d and %d differ on round %d", first.Server, server, r.Round)
			}
			if r.Status != history.Published && len(r.Posts) > 0 {
				c.fail(Sequence, "round %d from server %d aborted, yet has posts", r.Round, server)
			}
		}
	}
	for server := 1; server <= 7; server++ {
		seen := c.Readers[server]
		level := len(seen) > 0 && seen[len(seen)-1].Round >= c.End.Round
		if !level && !slices.Contains(c.Faulty(c.End.T-c.recovery(), c.End.T), server) {
			c.fail(Sequence, "server %d is well, but never served round %d", server, c.End.Round)
		}
	}
}

// content is a round without what may differ from one reader to another.
func content(r history.Event) history.Event {
	r.T, r.Server, r.Signers = 0, 0, nil
	return r
}

// recovery is how long, in seconds, the federation has to get going again
// once five servers are back.
func (c *checker) recovery() float64 { return max(2*c.w.PeriodS, 10) }

// excused reports whether, at some moment between two times, more than two
// servers were faulty or the federation was still recovering from that.
func (c *checker) excused(from, to float64) bool {
	from -= c.recovery()
	// The faulty servers are most at a moment when a fault begins.
	for _, s := range c.Faults {
		at := max(s.From, from)
		if at > to {
			continue
		}
		if len(c.Faulty(at, at)) > 2 || s.From >= from && len(c.Faulty(at-Rejoin, at)) > 2 {
			return true
		}
	}
	return false
}

// opened returns when a round's window opened.
func (c *checker) opened(r history.Event) float64 { return min(r.Deadline, r.Closed) - c.w.PeriodS }

// progress: within the budget, rounds keep coming, finalize within two periods,
// and abort only for being overfull.
func (c *checker) progress() {
	last := c.Start.T
	for _, r := range c.Judged() {
		c.stall(last, r.T)
		last = r.T
		// No outage excuses this: such a round must be aborted. Only a hostile server among
		// more than two faulty ones does, for it can then keep out whom it likes.
		if r.Status == history.Published && float64(r.Participants) < 0.75*c.present() && !c.atTheMercyOfLiars(r) {
			c.fail(Progress, "round %d was published with only %d participants", r.Round, r.Participants)
		}
		if c.excused(c.opened(r), r.T) {
			continue
		}
		if took := r.T - r.Closed; took > 2*c.w.PeriodS {
			c.fail(Progress, "round %d took %.1f s from its close to be co-signed", r.Round, took)
		}
		switch {
		case r.Status == history.Published:
		case r.Why == history.Overfull && c.overfull(r):
		case r.Why == history.Opening: // completeness counts them
		case r.Why == history.TooFew && c.thinCrowd():
		default:
			c.fail(Progress, "round %d aborted (%s) with %d participants and %d posts", r.Round, r.Why, r.Participants, r.Count)
		}
	}
	c.stall(last, c.End.T)
}

// atTheMercyOfLiars reports whether, at one moment while a round filled, a server was hostile
// and five were not well. The faulty are most when the round opens or a fault begins.
func (c *checker) atTheMercyOfLiars(r history.Event) bool {
	return slices.ContainsFunc(c.Faults, func(begun history.Spell) bool {
		at := max(begun.From, c.opened(r))
		return at < r.Closed && len(c.Faulty(at-Rejoin, at)) > 2 && slices.ContainsFunc(c.Faults, func(s history.Spell) bool {
			return slices.Contains(workload.Hostile, s.Kind) && s.From <= at && at < s.To
		})
	})
}

// overfull reports whether a round had more posts than its table must carry.
func (c *checker) overfull(r history.Event) bool {
	if c.w.Tables == federation.Factored {
		return c.overLimit(r)
	}
	return 10*r.Count > 14*r.Capacity
}

// stall complains if, between two times with no round, three periods passed
// unexcused: one for a round to fill and two to finalize it.
func (c *checker) stall(from, to float64) {
	most := 3 * c.w.PeriodS
	for at := from; at+most < to; at += c.w.PeriodS / 10 {
		if !c.excused(at, at+most) {
			c.fail(Progress, "no round came out between %.1f s and %.1f s of the run", from-c.Start.T, to-c.Start.T)
			return
		}
	}
}

// present returns how many clients the workload leaves for a round: one that stops
// misses up to four.
func (c *checker) present() float64 {
	return float64(c.w.Clients) * (1 - c.w.Dropout) * max(1-4*c.w.Churn, 0)
}

// thinCrowd reports whether the workload itself may leave too few clients for a round.
func (c *checker) thinCrowd() bool {
	return 0.9*c.present() < float64(c.w.MinCrowd) && (c.w.Dropout > 0 || c.w.Churn > 0)
}

// exits: no server ends by itself, unless its disk is full. It may be found gone
// up to a second after the write that failed.
func (c *checker) exits(measures []history.Measure) {
	for _, m := range measures {
		if m.Exit != nil && !slices.ContainsFunc(c.Faults, func(s history.Spell) bool {
			return s.Server == m.Exit.Server && s.Kind == "full-disk" && s.From <= m.T && m.T < s.To+1
		}) {
			c.fail(Progress, "server %d ended by itself (%s)", m.Exit.Server, m.Exit.How)
		}
	}
}

// access: a client that keeps trying is back within three rounds, whatever two
// servers do to it, and at a period of 30 s a censor costs it no round at all.
func (c *checker) access(measures []history.Measure) {
	missed := map[uint64][]int{}
	for _, m := range measures {
		if m.Uploads != nil {
			missed[m.Uploads.Round] = append(missed[m.Uploads.Round], m.Uploads.Missed...)
		}
	}
	var streaks map[int]int
	for _, r := range c.Judged() {
		if r.Why == history.Opening {
			continue // a streak runs on across a change of era
		}
		before := streaks
		if streaks = map[int]int{}; c.excused(c.opened(r), r.T) {
			continue
		}
		censored := slices.ContainsFunc(c.Faults, func(s history.Spell) bool {
			return s.Kind == "censor" && s.From < r.Closed && c.opened(r) < s.To
		})
		for _, client := range slices.Sorted(slices.Values(missed[r.Round])) {
			if streaks[client] = before[client] + 1; streaks[client] == 4 {
				c.fail(Progress, "the client of index %d was left out of four rounds in a row, up to round %d", client, r.Round)
			}
			if censored && c.w.PeriodS >= 30 {
				c.fail(Progress, "the client of index %d was left out of round %d while a server censored", client, r.Round)
			}
		}
	}
}
