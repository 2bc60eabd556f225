package scenario

import (
	"testing"

	"github.com/lanternwall/lanternwall/drill/workload"
)

// The faults of the drills whose short period has a mark for nobody_shut_out, at the usual period and with no mark.
// The faults follow each other sooner. A cut stands in for a pause. Nobody floods or fills a disk, and all clients are honest.

func TestTreason(t *testing.T) {
	scenario{periods: 5, faults: []fault{
		censor.by(1, 7), lie.by(1, 7).from(2.3), frame.by(1, 7).from(3.3), equivocate.by(1, 7).from(4.3), withhold.by(1, 7).from(5.3),
	}}.play(t)
}

func TestTraitors(t *testing.T) {
	scenario{periods: 5, faults: []fault{
		lie.by(3, 4).during(1.2, 2.2), equivocate.by(3, 4).during(2.2, 3.2), withhold.by(3, 4).during(3.2, 4.2),
		censor.by(3, 4).during(4.2, 5.2), frame.by(3, 4).from(5.2),
	}}.playBoth(t)
}

func TestCrashes(t *testing.T) {
	scenario{periods: 8, faults: []fault{
		kill(1, 2).during(1.4, 1.7),
		cut(4).during(3.5, 4.3), cut(3).during(3.95, 4.3),
		wipe(5).during(5.3, 5.4), cutPeers(6).during(5.9, 6.2),
		oldDisk(7, 6.1).during(8.1, 8.2), wrongClock(workload.ClockSkew, 2).during(8, 8.4),
	}}.playBoth(t)
}

func TestMedley(t *testing.T) {
	faults := []fault{
		wrongClock(workload.ClockSkew, 2).from(1.3), stopped([]int{0}).during(2.5, 3.5),
		cutPeers(2).during(3.2, 3.9), cut(2).during(3.3, 4), kill(2).during(3.5, 4.2), oldDisk(2, 1.6).during(3.6, 4.3), wipe(2).during(3.7, 4.4),
		wipe(5).during(5.2, 5.9), oldDisk(5, 3.3).during(5.3, 6), kill(5).during(5.4, 6.1), cut(5).during(5.6, 6.3), cutPeers(5).during(5.7, 6.4),
	}
	for i, kind := range []treachery{lie, equivocate, withhold, censor, frame} {
		on := 1.1 + 0.75*float64(i)
		faults = append(faults, kind.by(2).from(1.3), kind.by(5).during(on, on+1.1))
	}
	scenario{periods: 6, faults: faults}.play(t)
}

// The server is away for longer than its peers keep blocks, and nothing can go on until it is level.
func TestSleeper(t *testing.T) {
	scenario{posts: []int{10, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 10, 0}, faults: []fault{cut(6).during(1.5, 12.7), kill(3, 7).from(12.5)}}.play(t)
}
