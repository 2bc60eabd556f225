package quota

import (
	"testing"
	"time"
)

// The process uses a fifth of a core for ten seconds, and then wants two cores.
func TestAProcessGetsItsMultipleOfItsSteadyUse(t *testing.T) {
	m, at := meter{steadyFor: 10 * time.Second}, time.Duration(0)
	play := func(wants, multiple float64) (cores float64) {
		over := false
		for end := at + 10*time.Second; at < end; {
			at += interval
			var used time.Duration
			if !over {
				used = time.Duration(wants * float64(interval))
			}
			cores += used.Seconds() / 10
			over = m.advance(at, used, multiple)
		}
		return cores
	}
	for _, step := range []struct{ wants, multiple, gets float64 }{
		{0.2, 0, 0.2}, {2, 1.5, 0.3}, {0, 1.5, 0}, {2, 0.5, 0.1}, {2, 0, 2},
	} {
		if got := play(step.wants, step.multiple); got < step.gets-0.005 || got > step.gets+0.005 {
			t.Errorf("%+v: got %.3f cores", step, got)
		}
	}
}
