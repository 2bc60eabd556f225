package check

import (
	"math"
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
)

// usualPeriod is the shortest period, in seconds, that gives a client time to try three servers.
const usualPeriod = 30

// twoPeriods: a round is out within two periods, at every server that is well. The time
// runs from the deadline, so that a late close counts too. After an excuse it starts again.
func (c *checker) twoPeriods() {
	for _, r := range c.runRounds {
		if c.withinFaultLimit(r) && r.T > c.due(r) || c.overdue(deadline(r), r.T, 2) {
			c.fail("round %d took %.1f s from its deadline to be co-signed", r.Round, r.T-deadline(r))
		}
		if c.excused(c.windowStart(r), c.due(r)) {
			continue
		}
		faulty := c.Faulty(c.windowStart(r)-RecoveryGrace, c.due(r))
		inTime := func(seen history.Event) bool { return seen.Round == r.Round && seen.T <= c.due(r) }
		for server := 1; server <= 7; server++ {
			if !slices.Contains(faulty, server) && !slices.ContainsFunc(c.Readers[server], inTime) {
				c.fail("server %d was well, and had not served round %d within two periods", server, r.Round)
			}
		}
	}
}

// keepsComing: three periods never pass without a round: one for it to fill, and two to finalize it.
func (c *checker) keepsComing() {
	last := c.Start.T
	for _, next := range append(slices.Clone(c.runRounds), *c.End) {
		if c.overdue(last, next.T, 3) {
			c.fail("no round came out between %.1f s and %.1f s of the run", last-c.Start.T, next.T-c.Start.T)
		}
		last = next.T
	}
}

// noNeedlessAbort: a round aborts only if the workload thinned its crowd.
func (c *checker) noNeedlessAbort() {
	for _, r := range c.runRounds {
		switch {
		case r.Status == history.Published || !c.withinFaultLimit(r):
		case r.Why == history.Opening: // eras judges these
		case r.Why == history.Stalled && c.lackedFiveVouchers(r):
		case r.Why == history.TooFew && c.thinnedByWorkload(r):
		default:
			c.fail("round %d aborted (%s) with %d participants and %d posts", r.Round, r.Why, r.Participants, r.Count)
		}
	}
}

// present returns the share of the clients that dropouts and churn leave for a round, if a client
// that stops misses so many rounds. That is at most three on average, and never more than four.
func (c *checker) present(roundsMissed float64) float64 {
	return (1 - c.w.Dropout) * max(1-roundsMissed*c.w.Churn, 0)
}

// binomial returns the number of successes in n trials of chance p that is so many
// standard deviations from the mean.
func binomial(n int, p, deviations float64) float64 {
	mean := float64(n) * p
	return mean + deviations*math.Sqrt(mean*(1-p))
}

// thinnedByWorkload reports whether dropouts and churn can explain a round with too few participants.
func (c *checker) thinnedByWorkload(r history.Event) bool {
	nearMinimum := (c.present(4) < 1 || c.arrived(r) < c.w.Clients) && 0.9*c.present(4)*float64(c.arrived(r)) < float64(c.w.MinCrowd)
	fewest := binomial(c.arrived(r), c.present(3), -4)
	return nearMinimum && fewest <= float64(r.Participants) && r.Participants < c.w.MinCrowd
}

// wholeRounds returns the rounds that must have every client that kept trying. An outage is no
// excuse, because the round could have aborted instead.
func (c *checker) wholeRounds() []history.Event {
	return slices.DeleteFunc(slices.Clone(c.runRounds), func(r history.Event) bool {
		return r.Status != history.Published || c.quorumNeededLiar(r)
	})
}

// noThinRound: a published round never lacks a quarter of its clients. nobodyShutOut demands more.
// This is a rule of its own so that it stays in force where a known bug breaks that one.
func (c *checker) noThinRound() {
	for _, r := range c.wholeRounds() {
		few := float64(r.Participants) < 0.75*c.present(4)*float64(c.arrived(r))
		if few || c.expected(r)-r.Participants > c.arrived(r)/4 {
			c.fail("round %d was published with only %d participants", r.Round, r.Participants)
		}
	}
}

// nobodyShutOut: a published round has every client that kept trying, at any period. If no server
// was faulty, each of them also has its receipt. A faulty one can admit a client and not say so.
func (c *checker) nobodyShutOut() {
	for _, r := range c.wholeRounds() {
		uploads, _ := c.uploads(r.Round)
		starved := c.starvedOut(r)
		if n := c.expected(r) - starved - r.Participants; n > max(c.unreached(r)-starved, c.stranded(r)) {
			c.fail("round %d was published without %d clients that kept trying", r.Round, n)
		} else if n > c.stranded(r) {
			c.fail("round %d was published without %d clients that "+Unreached, r.Round, n)
		} else if n > 0 {
			c.fail("round %d was published without %d clients that "+Stranded, r.Round, n)
		} else if n := len(uploads.Missed) - starved; n > 0 && c.faultless(r) && !c.excused(c.windowStart(r), r.T) {
			c.fail("round %d gave no receipt to %d clients that kept trying, with no server faulty", r.Round, n)
		}
	}
}

// expected returns how many clients, at least, kept trying to take part in a round, attackers included.
func (c *checker) expected(r history.Event) int {
	n := c.keptTrying(r)
	for _, a := range c.w.Attacks {
		// Until it attacks, an attacker is honest. But it tries only three times, so an outage can stop it.
		if !c.attacking(a, r) && c.withinFaultLimit(r) {
			n += a.Clients
		}
	}
	admitted := map[uint32]bool{}
	for _, a := range c.attacks[r.Round] {
		if a.Admitted && !slices.Contains(r.Excluded, a.Client) {
			admitted[a.Client] = true
		}
	}
	return n + len(admitted)
}

func (c *checker) uploads(round uint64) (sum history.Uploads, measured bool) {
	return history.SumUploads(c.measurements, round)
}

// noStarvation: a client that keeps trying gets a receipt within four rounds, whatever two
// servers do to it. At the usual period a censor costs it no round at all.
func (c *checker) noStarvation() {
	var streaks map[int]int // by client: how many rounds in a row it has missed
	for _, r := range c.runRounds {
		if r.Why == history.Opening {
			continue // a streak runs on across a change of era
		}
		before := streaks
		streaks = map[int]int{}
		if !c.withinFaultLimit(r) {
			continue
		}
		censored := slices.ContainsFunc(c.Faults, func(f history.FaultSpan) bool {
			return f.Kind == "censor" && f.From < r.Closed && c.windowStart(r) < f.To
		})
		uploads, _ := c.uploads(r.Round)
		for _, client := range slices.Sorted(slices.Values(uploads.Missed)) {
			streaks[client] = before[client] + 1
			if streaks[client] == 4 {
				c.fail("the client of index %d was left out of four rounds in a row, up to round %d", client, r.Round)
			}
			if censored && c.w.PeriodS >= usualPeriod {
				c.fail("the client of index %d was left out of round %d while a server censored", client, r.Round)
			}
		}
	}
}

var (
	// silencing are the faults in which a server takes no part in the log.
	silencing = []string{"kill", "pause", "cut", "cut-peers", "wipe", "rollback", "power", "upgrade"}
	// unableToSave are the faults in which a server can give no receipt.
	unableToSave = append([]string{"full-disk"}, silencing...)
)

// stalls: while three servers are down, no round closes and comes out, and no new post is saved.
func (c *checker) stalls() {
	for _, r := range c.runRounds {
		if c.noQuorum(deadline(r), r.T, silencing) {
			c.fail("round %d closed and came out with three servers down", r.Round)
		}
	}
	for _, post := range c.posts {
		for _, s := range post.Saved {
			if c.noQuorum(post.Posted[0].T, s.T, unableToSave) {
				c.fail("post %d was written and saved with three servers down", s.Post)
			}
		}
	}
}

// restarting are the faults at whose end a server starts again.
var restarting = []string{"kill", "wipe", "rollback", "power", "upgrade"}

// noCrash: no server ends by itself. A running server outlives a full disk, but none can start on one.
func (c *checker) noCrash() {
	for _, m := range c.measurements {
		if m.Exit != nil && m.Exit.Front > 0 {
			c.fail("front %d of server %d ended by itself (%s)", m.Exit.Front, m.Exit.Server, m.Exit.How)
		} else if m.Exit != nil && !c.startedOnFullDisk(m.Exit.Server, m.T) {
			c.fail("server %d ended by itself (%s)", m.Exit.Server, m.Exit.How)
		}
	}
}

// startedOnFullDisk reports whether a server had to start on a disk that was still full at a time.
// The keeper may notice an exit up to a second after the write that failed.
func (c *checker) startedOnFullDisk(server int, at float64) bool {
	return slices.ContainsFunc(c.ofKind("full-disk").Faults, func(full history.FaultSpan) bool {
		return full.Server == server && full.From <= at && at < full.To+1 &&
			slices.ContainsFunc(c.ofKind(restarting...).Faults, func(down history.FaultSpan) bool {
				return down.Server == server && full.From-RecoveryGrace < down.To && down.To < min(full.To, at+clockSlack)
			})
	})
}
