// Package check holds the history of a drill against Lanternwall's five
// promises. It knows nothing of the protocol, and sees only what clients and
// readers saw. Each rule is one method. docs/drill.md describes them all.
package check

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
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

// A rule is one thing that a promise demands of a history.
type rule struct {
	promise, name string
	check         func(*checker)
}

// rules judge every history. None is optional.
var rules = []rule{
	{Drill, "all_was_played", (*checker).allWasPlayed},

	{Sequence, "in_order", (*checker).inOrder},
	{Sequence, "same_for_all", (*checker).sameForAll},
	{Sequence, "five_signers", (*checker).fiveSigners},
	{Sequence, "all_or_nothing", (*checker).allOrNothing},
	{Sequence, "true_date", (*checker).trueDate},
	{Sequence, "eras", (*checker).eras},
	{Sequence, "catches_up", (*checker).catchesUp},
	{Sequence, "fresh_answers", (*checker).freshAnswers},

	{Delivery, "five_receipts", (*checker).fiveReceipts},
	{Delivery, "never_silent", (*checker).neverSilent},
	{Delivery, "saved_is_kept", (*checker).savedIsKept},
	{Delivery, "no_early_word", (*checker).noEarlyWord},
	{Delivery, "no_jam", (*checker).noJam},
	{Delivery, "exactly_once", (*checker).exactlyOnce},
	{Delivery, "texts_add_up", (*checker).textsAddUp},

	{Progress, "two_periods", (*checker).twoPeriods},
	{Progress, "keeps_coming", (*checker).keepsComing},
	{Progress, "no_needless_abort", (*checker).noNeedlessAbort},
	{Progress, "no_thin_round", (*checker).noThinRound},
	{Progress, "nobody_shut_out", (*checker).nobodyShutOut},
	{Progress, "no_starvation", (*checker).noStarvation},
	{Progress, "visits_admitted", (*checker).visitsAdmitted},
	{Progress, "needed_word", (*checker).neededWord},
	{Progress, "stalls", (*checker).stalls},
	{Progress, "no_crash", (*checker).noCrash},

	{Anonymity, "crowd", (*checker).crowd},
	{Anonymity, "true_crowd", (*checker).trueCrowd},
	{Anonymity, "sorted_posts", (*checker).sortedPosts},
	{Anonymity, "patient_retry", (*checker).patientRetry},
	{Anonymity, "one_a_round", (*checker).oneARound},

	{Exclusion, "convicts", (*checker).convicts},
	{Exclusion, "stays_out", (*checker).staysOut},
	{Exclusion, "spares_the_honest", (*checker).sparesTheHonest},

	{Naming, "names_liars", (*checker).namesLiars},
	{Naming, "names_only_liars", (*checker).namesOnlyLiars},
}

const (
	// clockSlack is how far, in seconds, two machines' clocks may differ. It also
	// covers the delay between noting a fault and inflicting it.
	clockSlack = 0.5
	// maxAlike bounds how many violations of one wording are listed.
	maxAlike = 10
)

// A checker is a history, with the lookups that several rules share.
type checker struct {
	*history.Index
	w            *workload.Workload
	measurements []history.Measurement

	absences  workload.Absences
	runRounds []history.Event            // the rounds from period 1 to the end
	posts     []*history.PostEvents      // those that were handed over exactly once, in order
	attacks   map[uint64][]history.Event // by round
	convicted map[uint32]uint64          // for each client, the first round that convicts it

	rule       rule           // the one being applied
	found      map[string]int // that rule's violations, by format
	violations []string
}

// History returns one sentence for each way in which a history, given in order of
// time, breaks a promise. Each has the form "promise: what happened (rule)".
//
// Without the run's measurements, fresh_answers, no_starvation, needed_word, no_crash, true_crowd and the rules of [Naming]
// find nothing, and nobody_shut_out can only estimate how many clients dropped out.
func History(w *workload.Workload, events []history.Event, measurements []history.Measurement) []string {
	index := history.NewIndex(events)
	if index.Start == nil || index.End == nil {
		return []string{Drill + ": the history has no start or no end (all_was_played)"}
	}
	index.Faults = append(index.Faults, overloads(w, index)...)
	c := newChecker(w, index, measurements)
	for _, c.rule = range rules {
		c.found = map[string]int{}
		c.rule.check(c)
		unlisted := 0
		for _, n := range c.found {
			unlisted += max(n-maxAlike, 0)
		}
		if unlisted > 0 {
			c.fail("and %d more like the above", unlisted)
		}
	}
	return c.violations
}

// Breaks reports whether a violation from [History] is one of the named rule.
func Breaks(violation, rule string) bool { return strings.HasSuffix(violation, " ("+rule+")") }

func newChecker(w *workload.Workload, index *history.Index, measurements []history.Measurement) *checker {
	c := &checker{
		Index: index, w: w, measurements: measurements,
		absences:   w.Absences(),
		runRounds:  index.RunRounds(),
		attacks:    map[uint64][]history.Event{},
		convicted:  map[uint32]uint64{},
		violations: []string{},
	}
	for _, post := range inKeyOrder(c.Posts) {
		if len(post.Posted) == 1 {
			c.posts = append(c.posts, post)
		}
	}
	for _, a := range c.Attacks {
		c.attacks[a.Round] = append(c.attacks[a.Round], a)
	}
	for _, r := range slices.Backward(c.Rounds) {
		for _, client := range r.Excluded {
			c.convicted[client] = r.Round
		}
	}
	return c
}

// fail records a violation of the rule that is being applied.
func (c *checker) fail(format string, args ...any) {
	c.found[format]++
	if c.found[format] <= maxAlike {
		what := fmt.Sprintf(format, args...)
		c.violations = append(c.violations, fmt.Sprintf("%s: %s (%s)", c.rule.promise, what, c.rule.name))
	}
}

// quorum reports whether a list names five or more different servers.
func quorum(servers []int) bool {
	distinct := slices.Compact(slices.Sorted(slices.Values(servers)))
	return len(distinct) >= 5 && distinct[0] >= 1 && distinct[len(distinct)-1] <= 7
}

// inRound reports whether any of the events belongs to the round.
func inRound(events []history.Event, round uint64) bool {
	return slices.ContainsFunc(events, func(e history.Event) bool { return e.Round == round })
}

// inKeyOrder iterates over a map so that violations always come in the same order.
func inKeyOrder[K cmp.Ordered, V any](m map[K]V) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for _, key := range slices.Sorted(maps.Keys(m)) {
			if !yield(key, m[key]) {
				return
			}
		}
	}
}
