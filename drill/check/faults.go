package check

import (
	"math"
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
)

// This file is the fault model: when the promises about time are made, and when not.
// The limit is maxFaulty faulty servers. An outage is a moment at which more are faulty.

const (
	maxFaulty = 2
	// RecoveryGrace is how long, in seconds, a server still counts as faulty after
	// its fault has ended, while it starts and catches up.
	RecoveryGrace = 8
)

// recovery is how long, in seconds, the federation has to get going again
// once five servers are back.
func (c *checker) recovery() float64 { return max(2*c.w.PeriodS, 10) }

// outage reports whether there was an outage at some moment between two times.
func (c *checker) outage(from, to float64) bool {
	// The number of faulty servers peaks when a fault begins.
	return slices.ContainsFunc(c.Faults, func(f history.FaultSpan) bool {
		at := max(f.From, from)
		return at <= to && len(c.Faulty(at, at)) > maxFaulty
	})
}

// tooFewWell reports whether, at some moment between two times, more than maxFaulty servers
// were faulty or still had time to catch up.
func (c *checker) tooFewWell(from, to float64) bool {
	return slices.ContainsFunc(c.Faults, func(f history.FaultSpan) bool {
		at := max(f.From, from)
		return at <= to && len(c.Faulty(at-RecoveryGrace, at)) > maxFaulty
	})
}

// excused reports whether, at some moment between two times, too few servers were well, or the
// federation was still recovering from an outage. Only a real outage earns time to recover.
func (c *checker) excused(from, to float64) bool {
	return c.tooFewWell(from, to) || c.outage(from-c.recovery(), to)
}

// excusesEnd returns every time at which an excuse may have just run out.
func (c *checker) excusesEnd() (times []float64) {
	for _, f := range c.Faults {
		times = append(times, f.To+RecoveryGrace+0.001, f.To+c.recovery()+0.001)
	}
	return times
}

// overdue reports whether, between two times, so many periods passed with no excuse.
func (c *checker) overdue(from, to, periods float64) bool {
	return slices.ContainsFunc(append(c.excusesEnd(), from), func(start float64) bool {
		end := start + periods*c.w.PeriodS
		return from <= start && end < to && !c.excused(start, end)
	})
}

// sendersCutOff reports whether an outage between the last round and the end of the
// run may have kept senders from hearing of their posts. One that was over by that round did not.
func (c *checker) sendersCutOff() bool {
	since := c.End.T - c.recovery()
	if len(c.Rounds) > 0 {
		since = max(since, c.Rounds[len(c.Rounds)-1].T)
	}
	return c.outage(since, c.End.T) || slices.ContainsFunc(c.Faults, func(f history.FaultSpan) bool {
		return since <= f.From && f.From <= c.End.T && c.tooFewWell(f.From, f.From)
	})
}

// cutShort reports whether an outage kept the run from finishing its posts.
func (c *checker) cutShort() bool {
	drainOver := c.End.T >= c.periodBegins(len(c.w.Posts)+c.w.Drain+1)
	return c.sendersCutOff() || drainOver && c.excused(c.End.T, c.End.T)
}

// noTimeToHear reports whether the outage that ended the run came too soon after a round for its
// senders to hear of it. A client that churn has stopped is away for up to three periods.
func (c *checker) noTimeToHear(round uint64) bool {
	r, seen := c.Round(round)
	wait := c.recovery()
	if c.w.Churn > 0 {
		wait += 3 * c.w.PeriodS
	}
	return c.afterTheEnd(round) || c.sendersCutOff() && (!seen || c.excused(r.T, r.T+wait))
}

// afterTheEnd reports whether an outage put a round off until the readers had stopped.
func (c *checker) afterTheEnd(round uint64) bool { return round > c.End.Round && c.cutShort() }

// deadline returns when a round was to close. An opening round has no terms, and so only a close.
func deadline(r history.Event) float64 {
	if r.Why == history.Opening {
		return r.Closed
	}
	return r.Deadline
}

// windowStart returns when a round's window opened.
func (c *checker) windowStart(r history.Event) float64 { return deadline(r) - c.w.PeriodS }

// due returns when a round must be out.
func (c *checker) due(r history.Event) float64 { return deadline(r) + 2*c.w.PeriodS }

// withinFaultLimit reports whether the promises about time cover a round. An outage that
// begins when the round is already overdue excuses nothing.
func (c *checker) withinFaultLimit(r history.Event) bool {
	return !c.excused(c.windowStart(r), min(r.T, c.due(r)))
}

// faultless reports whether all seven servers were well, from a round's window until it was out.
func (c *checker) faultless(r history.Event) bool {
	return len(c.Faulty(c.windowStart(r)-RecoveryGrace, r.T)) == 0
}

// quorumNeededLiar reports whether, at one moment while a round filled, there was an outage and a
// server was hostile. A quorum then needs that server, so it can keep out any client.
func (c *checker) quorumNeededLiar(r history.Event) bool {
	hostile := c.ofKind(workload.Hostile...)
	for _, begun := range c.Faults {
		at := max(begun.From, c.windowStart(r))
		if at < r.Closed && len(c.Faulty(at-RecoveryGrace, at)) > maxFaulty && len(hostile.Faulty(at, at)) > 0 {
			return true
		}
	}
	return false
}

// ofKind returns an index that holds only the faults of the given kinds.
func (c *checker) ofKind(kinds ...string) *history.Index {
	other := func(f history.FaultSpan) bool { return !slices.Contains(kinds, f.Kind) }
	return &history.Index{Faults: slices.DeleteFunc(slices.Clone(c.Faults), other)}
}

// noQuorum reports whether, all the time between two moments, more than maxFaulty
// servers had a fault of one of the given kinds.
func (c *checker) noQuorum(from, to float64, kinds []string) bool {
	from, to = min(from, to)-clockSlack, to+clockSlack
	down := c.ofKind(kinds...)
	moments := []float64{from} // the number of faulty servers drops only when a fault ends
	for i, f := range down.Faults {
		end := min(f.To, c.replaced(f.Server))
		down.Faults[i].To = end
		if from < end && end <= to {
			moments = append(moments, end)
		}
	}
	return !slices.ContainsFunc(moments, func(at float64) bool { return len(down.Faulty(at, at)) <= maxFaulty })
}

// replaced returns the earliest time at which a server can have been replaced, or infinity.
// Faults affect only the founders, so from then on they do not keep that server down.
func (c *checker) replaced(server int) float64 {
	for _, replacement := range c.w.Replacements {
		for _, r := range c.runRounds {
			if replacement.Server == server && r.Why == history.Opening && r.T > c.periodBegins(replacement.Period) {
				return r.Closed
			}
		}
	}
	return math.Inf(1)
}

// periodBegins returns when a period of the workload begins.
func (c *checker) periodBegins(period int) float64 {
	return c.Start.T + c.w.Periods(period-1).Seconds()
}

// attacking reports whether an attack has begun by a round. That goes by the clock,
// because in an outage periods pass and rounds do not.
func (c *checker) attacking(a workload.Attack, r history.Event) bool {
	return deadline(r) > c.periodBegins(a.Period)+c.w.PeriodS/2 // deadlines are whole periods from the start
}

// beforeClose reports whether an event came before its round had closed. A round
// is dated by the servers' clocks, so more than maxFaulty that run ahead can date it late.
func (c *checker) beforeClose(e, r history.Event) bool {
	closed, ahead := r.Closed, workload.ClockSkew.Seconds()
	if len(c.ofKind("skew").Faulty(e.T-ahead, e.T)) > maxFaulty {
		closed -= ahead
	}
	return e.T < closed-clockSlack
}
