// Package check holds the history of a drill against Lanternwall's five
// promises. It knows nothing of the protocol, and sees only what clients and
// readers saw. docs/drill.md lists its rules.
package check

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/federation"
)

// The promises, as violations name them.
const (
	Sequence  = "sequence"  // one co-signed output a round, the same for all, in order
	Delivery  = "delivery"  // a saved post is published or its sender told; none is lost, doubled or invented
	Progress  = "progress"  // with five servers, every round finalizes within two periods
	Anonymity = "anonymity" // nothing published narrows down who wrote it
	Exclusion = "exclusion" // disrupters are excluded, and only they
	Naming    = "naming"    // not one of the five: operators are told which servers lie, and of no others
	Drill     = "drill"     // not a promise: the run was not the one asked for, so it shows nothing
)

const (
	// Rejoin is how long, in seconds, a server still counts as faulty after
	// its fault has ended, while it starts and gets level.
	Rejoin = 8
	// clockSlack is how far, in seconds, two machines' clocks may differ.
	clockSlack = 0.5
	// perRule bounds the violations listed for one rule.
	perRule = 10
)

type checker struct {
	*history.Index
	w          *workload.Workload
	violations []string
	broken     map[[2]string]int // by promise and rule
}

// History returns one sentence for each way in which a history, given in order
// of time, breaks a promise. Each begins with the promise's name and a colon.
// Three rules need the run's measures; without those they find nothing.
func History(w *workload.Workload, events []history.Event, measures []history.Measure) []string {
	c := &checker{Index: history.NewIndex(events), w: w, violations: []string{}, broken: map[[2]string]int{}}
	if c.Start == nil || c.End == nil {
		c.fail(Drill, "the history has no start or no end")
		return c.violations
	}
	c.completeness()
	c.sequence()
	c.delivery()
	if w.Tables == federation.Factored {
		c.noJam()
	}
	c.progress()
	c.exits(measures)
	c.access(measures)
	c.anonymity()
	c.exclusion()
	c.naming(measures)
	unlisted := map[string]int{}
	for rule, n := range c.broken {
		unlisted[rule[0]] += max(n-perRule, 0)
	}
	for _, promise := range slices.Sorted(maps.Keys(unlisted)) {
		if n := unlisted[promise]; n > 0 {
			c.fail(promise, "and %d more like the above", n)
		}
	}
	return c.violations
}

func (c *checker) fail(promise, format string, args ...any) {
	rule := [2]string{promise, format}
	if c.broken[rule]++; c.broken[rule] <= perRule {
		c.violations = append(c.violations, promise+": "+fmt.Sprintf(format, args...))
	}
}

// journeys returns the posts that were handed over exactly once, in order.
func (c *checker) journeys() []*history.Journey {
	var all []*history.Journey
	for _, number := range slices.Sorted(maps.Keys(c.Posts)) {
		if j := c.Posts[number]; len(j.Handed) == 1 {
			all = append(all, j)
		}
	}
	return all
}

// completeness makes sure that the whole workload was played, so that a drill
// cannot pass because one of its parts died.
func (c *checker) completeness() {
	planned := 0
	for _, n := range c.w.Posts {
		planned += n
	}
	if handed := len(c.journeys()); handed != planned || len(c.Posts) != planned {
		c.fail(Drill, "%d posts were planned, but %d appear and %d were handed over once", planned, len(c.Posts), handed)
	}
	if c.End.T < c.Start.T+c.w.Length().Seconds() {
		c.fail(Drill, "the run ended before its last period did")
	}
	for _, f := range c.w.Faults {
		on, _ := c.w.Span(f)
		due := c.Start.T + on.Seconds()
		for _, server := range f.Servers {
			played := slices.ContainsFunc(c.Faults, func(s history.Spell) bool {
				return s.Server == server && s.Kind == f.Kind && math.Abs(s.From-due) < c.w.PeriodS
			})
			if !played && on <= c.w.Length() {
				c.fail(Drill, "fault %s of server %d in period %d was not played", f.Kind, server, f.Period)
			}
		}
	}
	opening := slices.DeleteFunc(c.Judged(), func(r history.Event) bool { return r.Why != history.Opening })
	if want := len(c.w.Replacements); len(opening) != 2*want {
		c.fail(Drill, "%d servers were to be replaced, which takes two opening rounds each, and the run has %d", want, len(opening))
	}
	sent := map[string]bool{}
	for _, a := range c.Attacks {
		sent[a.Kind] = true
	}
	for _, a := range c.w.Attacks {
		if from := c.Start.T + c.w.Periods(a.Period-1).Seconds(); !sent[a.Kind] && a.Period <= len(c.w.Posts) && !c.excused(from, c.End.T) {
			c.fail(Drill, "attack %s was not played", a.Kind)
		}
	}
}

// quorum reports whether a list names five or more different servers.
func quorum(servers []int) bool {
	distinct := slices.Compact(slices.Sorted(slices.Values(servers)))
	return len(distinct) >= 5 && distinct[0] >= 1 && distinct[len(distinct)-1] <= 7
}
