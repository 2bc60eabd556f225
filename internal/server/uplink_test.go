package server

import (
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/federation"
)

func TestUplinkSlowsOnlyWhenItStarvesTheLog(t *testing.T) {
	for _, mbit := range []int{0, 1600} {
		u := newUplink(mbit)
		run := func(ticks int, wanted rate.Limit, silent bool) rate.Limit {
			for range ticks {
				u.sent.Add(int64(float64(min(wanted, u.pace.Limit())) * tick.Seconds()))
				u.steer(silent)
			}
			return u.pace.Limit()
		}
		if pace := run(100, 0, true); pace != u.most {
			t.Errorf("an outage while idle left a pace of %g", pace)
		}
		if pace := run(100, 150e6, false); pace != u.most {
			t.Errorf("a running log left a pace of %g", pace)
		}
		if pace := run(10, 150e6, true); pace > 75e6 {
			t.Errorf("a second of silence left a pace of %g", pace)
		}
		if pace := run(1000, 150e6, true); pace != slowestPace {
			t.Errorf("a long silence left a pace of %g, at which repairs must go on", pace)
		}
		if pace := run(100, 150e6, false); pace < 200e6 || pace > u.most {
			t.Errorf("ten seconds after it, the pace is %g", pace)
		}
	}
}

func TestGapFromAbsentProposersIsNoSilence(t *testing.T) {
	s := &server{fed: &federation.Federation{Period: 30 * time.Minute}, chain: &chain{}}
	for gap, want := range map[time.Duration]bool{3 * time.Minute: false, 6 * time.Minute: true} {
		if s.chain.lastBlock = time.Now().Add(-gap); s.logSilent() != want {
			t.Errorf("after %v without a block, silent is %v", gap, !want)
		}
	}
}
