package check

import (
	"testing"

	"github.com/lanternwall/lanternwall/drill/history"
)

func TestARoundMayStallOnlyIfThreeServersCouldNotVouch(t *testing.T) {
	for name, c := range map[string]struct {
		kind, why string
		from, to  float64
		allowed   bool
	}{
		"a third restarted in its time": {"kill", history.Stalled, 57, 58, true},
		"a third has no key for it":     {"wipe", history.Stalled, 41, 42, true},
		"a third restarted before":      {"kill", history.Stalled, 41, 42, false},
		"a third has a key again":       {"wipe", history.Stalled, 25, 26, false},
		"the reason is false":           {"wipe", history.TooFew, 41, 42, false},
	} {
		s := valid()
		s.fault(c.kind, c.from, c.to, 3)
		s.fault("kill", 67, 69, 1, 2)
		s.round(7, abort(c.why, 0))
		if got := s.check(); (len(got) == 0) != c.allowed {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func TestARoundWhoseCrowdFellNeedConvictNobody(t *testing.T) {
	s := valid()
	s.fault("kill", 27, 28, 1, 2, 3)
	s.round(3, abort(history.TooFew, 0))
	s.round(3, func(e *history.Event) { e.Excluded, e.Participants = nil, 6 })
	s.round(4, func(e *history.Event) { e.Excluded = []uint32{attacker} })
	if got := s.check(); len(got) > 0 {
		t.Errorf("got %q", got)
	}
}
