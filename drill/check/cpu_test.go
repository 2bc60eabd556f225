package check

import (
	"testing"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
)

// Period 4 is round 5.
func TestOverloadExcusesAbortsForAWhileAndNoThinRound(t *testing.T) {
	stall := abort(history.Stalled, 0)
	without := func(n int) func(*history.Event) { return func(e *history.Event) { e.Participants -= n } }
	for name, c := range map[string]struct {
		limits  workload.CPU
		newKeys bool
		round   uint64
		change  func(*history.Event)
		allowed bool
	}{
		"an abort with enough CPU":           {workload.CPU{Servers: 1.5}, false, 5, stall, false},
		"an abort in a squeeze":              {workload.CPU{Servers: 1}, false, 5, stall, true},
		"an abort just after it":             {workload.CPU{Servers: 1}, false, 7, stall, true},
		"an abort three periods after it":    {workload.CPU{Servers: 1}, false, 8, stall, false},
		"one left out in a squeeze":          {workload.CPU{Servers: 1}, false, 5, without(1), false},
		"an abort at new keys":               {workload.CPU{Servers: 1.5}, true, 5, stall, true},
		"an abort two rounds after new keys": {workload.CPU{Servers: 1.5}, true, 7, stall, false},
		"new keys without a limit":           {workload.CPU{}, true, 5, stall, false},
		"one left out at new keys":           {workload.CPU{Servers: 1.5}, true, 5, without(1), false},
		"a starved client is left out":       {workload.CPU{Clients: 1}, false, 5, without(1), false},
		"one is left out later":              {workload.CPU{Clients: 1}, false, 7, without(1), false},
		"a third of them are left out":       {workload.CPU{Clients: 1}, false, 5, without(3), false},
	} {
		s := valid()
		c.limits.Period = 4
		s.w.Posts, s.w.CPU = []int{2, 0, 0, 0, 0}, []workload.CPU{c.limits, {Period: 5}}
		s.round(5, func(e *history.Event) { e.NewKeys = c.newKeys })
		s.round(c.round, c.change)
		if got := s.check(); (len(got) == 0) != c.allowed {
			t.Errorf("%s: got %q", name, got)
		}
	}
}
