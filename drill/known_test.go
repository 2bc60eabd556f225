package drill_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/drill/check"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
)

func keptOut(t *testing.T) { knownbug.MarkShown(t, "short-period") }

// A mark says that a known bug breaks one rule of the checker in one drill. A drill runs in real
// time, so the bug may show only now and then. Every other rule stays in force.
type mark struct {
	rule string
	only string // words that the violation must have
	bug  func(*testing.T)
}

// marks are by the drill's name.
var marks = map[string]mark{
	// Two servers censor or flood, at a period under 10 s.
	"treason":        {"nobody_shut_out", check.Unreached, keptOut},
	"traitors":       {"nobody_shut_out", check.Unreached, keptOut},
	"traitors-whole": {"nobody_shut_out", check.Unreached, keptOut},
	"medley":         {"nobody_shut_out", check.Unreached, keptOut},
	"floods":         {"nobody_shut_out", check.Unreached, keptOut},
	"exhaust":        {"nobody_shut_out", check.Unreached, keptOut},

	// Two servers lie in widened rounds, at a period of 10 s. Every client then dials two more servers at once.
	"surge":    {"nobody_shut_out", check.Stranded, keptOut},
	"widening": {"nobody_shut_out", check.Stranded, keptOut},

	// Servers are paused or cut off, at such a period. A silent server costs a client as much time as a censor does.
	"sleeper":       {"nobody_shut_out", check.Unreached, keptOut},
	"crashes":       {"nobody_shut_out", check.Unreached, keptOut},
	"crashes-whole": {"nobody_shut_out", check.Unreached, keptOut},

	// Servers with little CPU to spare work off the backlog of a restart.
	"starve-restart": {"nobody_shut_out", "", func(t *testing.T) { knownbug.MarkShown(t, "thin-after-restart") }},
}

// judge fails a drill for each violation, unless the drill has a mark for that rule.
func judge(t *testing.T, drill string, violations []string) {
	known, others := sortOut(drill, violations)
	for _, violation := range others {
		t.Error(violation)
	}
	if m := marks[drill]; len(known) > 0 {
		t.Run(m.rule, func(t *testing.T) {
			t.Log(strings.Join(known, "\n"))
			m.bug(t)
			t.Fail()
		})
	}
}

func sortOut(drill string, violations []string) (known, others []string) {
	for _, violation := range violations {
		if m, marked := marks[drill]; marked && strings.Contains(violation, m.only) && check.Breaks(violation, m.rule) {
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
		violations := []string{"progress: " + check.Stranded + " (" + m.rule + ")", "progress: b (no_thin_round)"}
		if known, _ := sortOut(drill, []string{"progress: a (" + m.rule + ")"}); len(known) > 0 != (drill == "starve-restart") {
			t.Errorf("of a violation with another cause, the mark of %s covers %q", drill, known)
		}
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
