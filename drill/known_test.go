package drill_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/drill/check"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
)

func keptOut(t *testing.T)     { knownbug.MarkShown(t, "short-period") }
func slowClients(t *testing.T) { knownbug.MarkShown(t, "slow-clients") }

// A mark says that a known bug breaks one rule of the checker in one drill. A drill runs in real
// time, so the bug may show only now and then. Every other rule stays in force.
type mark struct {
	rule string
	bug  func(*testing.T)
}

// marks are by the drill's name.
var marks = map[string]mark{
	// Two servers censor or flood, at a period under 10 s.
	"treason":        {"nobody_shut_out", keptOut},
	"traitors":       {"nobody_shut_out", keptOut},
	"traitors-whole": {"nobody_shut_out", keptOut},
	"medley":         {"nobody_shut_out", keptOut},
	"floods":         {"nobody_shut_out", keptOut},
	"exhaust":        {"nobody_shut_out", keptOut},

	// Servers are paused or cut off, at such a period. A silent server costs a client as much time as a censor does.
	"sleeper":       {"nobody_shut_out", keptOut},
	"crashes":       {"nobody_shut_out", keptOut},
	"crashes-whole": {"nobody_shut_out", keptOut},

	// Thousands of clients share the cores with the servers, and can be short of them when keys change.
	"starved":        {"nobody_shut_out", slowClients},
	"starve":         {"nobody_shut_out", slowClients},
	"starve-restart": {"nobody_shut_out", slowClients},
	"surge":          {"nobody_shut_out", slowClients},
	"everyone":       {"nobody_shut_out", slowClients},
	"bench":          {"nobody_shut_out", slowClients},
	"overfull":       {"nobody_shut_out", slowClients},
	"overfull-whole": {"nobody_shut_out", slowClients},
	"quiet":          {"nobody_shut_out", slowClients},
	"quiet-whole":    {"nobody_shut_out", slowClients},
}

// Servers with little CPU to spare need over three periods to come back. [comesBack] bounds that.
var slowRecovery = []mark{{"keeps_coming", recoversSlowly}, {"two_periods", recoversSlowly}}

func recoversSlowly(t *testing.T) { knownbug.MarkShown(t, "slow-recovery") }

// Two servers that obstruct the log can now and then silence it for so long that a round stalls.
var longSilence = mark{"no_needless_abort", func(t *testing.T) { knownbug.MarkShown(t, "long-silence") }}

func marksOf(drill string) (all []mark) {
	if m, marked := marks[drill]; marked {
		all = append(all, m)
	}
	if slices.Contains([]string{"starved", "starve", "starve-restart"}, drill) {
		all = append(all, slowRecovery...)
	}
	if drill == "deadlock" {
		all = append(all, longSilence)
	}
	return all
}

// judge fails a drill for each violation, unless the drill has a mark for that rule.
func judge(t *testing.T, drill string, violations []string) {
	known, others := sortOut(drill, violations)
	for _, violation := range others {
		t.Error(violation)
	}
	for _, m := range marksOf(drill) {
		if shown := slices.DeleteFunc(slices.Clone(known), func(v string) bool { return !check.Breaks(v, m.rule) }); len(shown) > 0 {
			t.Run(m.rule, func(t *testing.T) {
				t.Log(strings.Join(shown, "\n"))
				m.bug(t)
				t.Fail()
			})
		}
	}
}

func sortOut(drill string, violations []string) (known, others []string) {
	stalls := 0
	for _, violation := range violations {
		marked := slices.ContainsFunc(marksOf(drill), func(m mark) bool { return check.Breaks(violation, m.rule) })
		if check.Breaks(violation, longSilence.rule) { // that mark is for one stalled round, and no other abort
			stalls++
			marked = marked && stalls == 1 && strings.Contains(violation, "aborted (stalled)")
		}
		if marked {
			known = append(known, violation)
		} else {
			others = append(others, violation)
		}
	}
	return known, others
}

// Two liars slow the log until the terms of later rounds are out too late.
func TestSprint(t *testing.T) {
	wanted(t, "sprint")
	knownbug.MarkSometimes(t, "short-period")
	playOne(t, "sprint", "workloads/load/sprint.json", federation.Factored, nil)
}

func TestAMarkCoversOneRuleOfOneDrill(t *testing.T) {
	for drill, m := range marks {
		violations := []string{"progress: a (" + m.rule + ")", "progress: b (no_thin_round)"}
		if known, others := sortOut(drill, violations); !slices.Equal(known, violations[:1]) || !slices.Equal(others, violations[1:]) {
			t.Errorf("the mark of %s covers %q", drill, known)
		}
		if known, _ := sortOut("another", violations); len(known) > 0 {
			t.Errorf("the mark of %s covers %q in another drill", drill, known)
		}
		if name := strings.TrimSuffix(drill, "-whole"); !slices.Contains(playedByCI(), name) {
			t.Errorf("%s has a mark, and is no drill of CI's", drill)
		}
	}
}

func TestTheMarkOfDeadlockCoversOneStalledRound(t *testing.T) {
	const stalled, gaveUp = "progress: round 1 aborted (stalled) (no_needless_abort)", "progress: round 2 aborted (gave_up) (no_needless_abort)"
	for _, test := range []struct {
		drill      string
		violations []string
		known      int
	}{{"deadlock", []string{stalled, stalled}, 1}, {"deadlock", []string{gaveUp}, 0}, {"traitors", []string{stalled}, 0}} {
		if known, _ := sortOut(test.drill, test.violations); len(known) != test.known {
			t.Errorf("in %s, the mark covers %q of %q", test.drill, known, test.violations)
		}
	}
}
