package round

import (
	"fmt"
	"maps"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
)

// A server cannot tell who waits in its fronts' queues, and any stranger can fill them. But those who come out
// show their keys, and the front knows how much of its time each used. If members have kept it busy for long, and come
// out too late for the round, more are behind them. See "Held-up members" in docs/protocol/round.md.

const (
	// The members who were held up must be more than the crowd divided by heldUpShare.
	// A server sees only some of the honest ones, since they call up to three.
	heldUpShare = 8
	// Those who came out in this round's time, and still missed it, must be more than the crowd divided by leftOutShare.
	leftOutShare = 32
	// longestTurn is the most that one member's turn counts for. Strangers can leave a port little processor
	// time, and that must not let a few members abort a round. So it takes 750 at the usual period.
	longestTurn = 10 * time.Millisecond
)

// HeldUp is a member that has just got a connection, after a front had kept it waiting.
type HeldUp struct {
	Member uint32
	Turn   time.Duration // the part of the port's time that it used
}

// A lateArrival is the last time that a member was held up.
type lateArrival struct {
	at   time.Time
	turn time.Duration
}

func showsQueue(crowd, heldUp, leftOut int) bool {
	return heldUp > crowd/heldUpShare && leftOut > crowd/leftOutShare
}

// NoteHeldUp takes in what a front has reported.
func (mgr *Manager) NoteHeldUp(members ...HeldUp) {
	h := mgr.h
	h.Locked(func() {
		for _, m := range members {
			h.heldUp[m.Member] = lateArrival{h.Now(), min(m.Turn, longestTurn)}
		}
	})
}

// membersFillPorts reports whether held-up members have used a long break of the ports' time, since a period before end.
// Each counts once. So only as many can bring that about as the ports really serve in that time.
func (h *Host) membersFillPorts(end time.Time) bool {
	period := h.Federation.Pace()
	maps.DeleteFunc(h.heldUp, func(_ uint32, a lateArrival) bool { return h.Since(a.at) > returnPeriods*period })
	var used time.Duration
	for _, a := range h.heldUp {
		if a.at.After(end.Add(-period)) {
			used += a.turn
		}
	}
	return used > h.longestBreak()
}

// membersLeftOut returns what shows that queues have kept members out of the round, or "" if nothing does.
// A member that is only pending in a peer's roster counts as left out, since a liar can name anyone.
func (c *closing) membersLeftOut() string {
	r := c.r
	if r.Federation.Long() || !r.membersFillPorts(c.deadline) { // a long round loses served time instead
		return ""
	}
	var latest []uint32
	for member, a := range r.heldUp {
		if a.at.After(c.deadline.Add(-r.Federation.Pace())) && !r.entry.taken[member] {
			latest = append(latest, member)
		}
	}
	var leftOut int
	var byNewsroom map[string]int // in case they flood on purpose
	r.Log.View(func(l *ledger.Ledger) { leftOut, byNewsroom = l.CountWanted(r.Number, latest) })
	if !showsQueue(r.crowd(), len(r.heldUp), leftOut) {
		return ""
	}
	return fmt.Sprintf("%d members had to wait for a connection, and %d of them missed the round (by newsroom: %v)",
		len(r.heldUp), leftOut, byNewsroom)
}
