package server

import (
	"math"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
)

// A server whose link is full lacks admitted submissions because they are still in
// its peers' queues. Repairing them would move three times the bytes over that same
// link, and make more of them late. So it must tell late from withheld.

// intake remembers the last forward that came late from each peer: that had waited
// in the peer's queue, or whose client was admitted already.
type intake struct {
	mu   sync.Mutex
	last [federation.Size]lateForward
}

type lateForward struct {
	round uint64
	came  time.Time
}

func (in *intake) late(from int, round uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.last[from-1] = lateForward{round, time.Now()}
}

// lagging counts the peers that are still working through a queue, and have not
// got past a round.
func (in *intake) lagging(round uint64) (peers int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, f := range in.last {
		if f.round <= round && time.Since(f.came) < maxBacklog {
			peers++
		}
	}
	return peers
}

// full reports whether more peers lag than could be pretending to.
func (in *intake) full() bool { return in.lagging(math.MaxUint64) > federation.Faulty }

// forwardsComing reports whether to go on waiting for submissions that were admitted
// at some time, and not repair them. Two peers can only pretend for a moment. With
// a third, whose own link may be to blame, they still leave time for the round.
func (r *round) forwardsComing(admitted time.Time) bool {
	period, lagging := r.s.fed.Period, r.s.intake.lagging(r.number)
	r.mu.Lock()
	closed := r.closedAt
	r.mu.Unlock()
	if lagging > federation.Faulty || r.s.logSilent() { // see yieldToLog
		return closed.IsZero() || time.Since(closed) < period/2
	}
	return lagging > 0 && closed.IsZero() && time.Since(admitted) < period/10
}
