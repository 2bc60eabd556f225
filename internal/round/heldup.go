package round

import (
	"fmt"
	"maps"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
)

// A server cannot tell who waits in its fronts' queues, and any stranger can fill them. But those who come out
// show their keys. If many are members, and they come out too late for the round, more are behind them.
// See "Held-up members" in docs/protocol/round.md.

const (
	// The members who were held up must be more than leastHeldUp, and more than the crowd divided by heldUpShare.
	// So many can abort every round by pretending. A server sees only some of the honest ones, since they call up to three.
	leastHeldUp = 4096
	heldUpShare = 8
	// Those who came out in this round's time, and still missed it, must be more than the crowd divided by leftOutShare.
	leftOutShare = 32
)

func showsQueue(crowd, heldUp, leftOut int) bool {
	return heldUp > max(crowd/heldUpShare, leastHeldUp) && leftOut > crowd/leftOutShare
}

// NoteHeldUp says that these members have just got a connection, after a front had kept them waiting.
func (mgr *Manager) NoteHeldUp(members ...uint32) {
	if h := mgr.h; !h.Federation.Long() {
		h.Locked(func() {
			for _, member := range members {
				h.heldUpAt[member] = h.Now()
			}
		})
	}
}

// membersLeftOut returns what shows that queues have kept members out of the round, or "" if nothing does.
// A member that is only pending in a peer's roster counts as left out, since a liar can name anyone.
func (c *closing) membersLeftOut() string {
	r := c.r
	maps.DeleteFunc(r.heldUpAt, func(_ uint32, at time.Time) bool { return r.Since(at) > returnPeriods*r.Federation.Pace() })
	if len(r.heldUpAt) == 0 {
		return ""
	}
	var latest []uint32
	for member, at := range r.heldUpAt {
		if at.After(c.deadline.Add(-r.Federation.Pace())) && !r.entry.taken[member] {
			latest = append(latest, member)
		}
	}
	var leftOut int
	var byNewsroom map[string]int // in case they only pretend
	r.Log.View(func(l *ledger.Ledger) { leftOut, byNewsroom = l.CountWanted(r.Number, latest) })
	if !showsQueue(r.crowd(), len(r.heldUpAt), leftOut) {
		return ""
	}
	return fmt.Sprintf("%d members had to wait for a connection, and %d of them missed the round (by newsroom: %v)",
		len(r.heldUpAt), leftOut, byNewsroom)
}
