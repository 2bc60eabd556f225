package round

import (
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A round may be opened only if five servers vouch that they could take uploads. They tell each other
// in their feeds, and each then tells the log what it has heard. See "Closing" in docs/protocol/round.md.

const (
	// lateWake is how late a timer must fire to show that the server is short of processor time.
	lateWake = time.Second
	// returnPeriods is how long clients may take to connect again after a server's trouble, and roots to be repaired.
	returnPeriods = 3
)

// A tally has the servers that have spoken for one part of a round's time, and whether each vouched.
type tally map[int]bool

func (t tally) vouchers() (n int) {
	for _, able := range t {
		if able {
			n++
		}
	}
	return n
}

// carried reports whether five servers have vouched.
func (t tally) carried() bool { return t.vouchers() >= federation.Quorum }

// failed reports whether three servers have declined to vouch.
func (t tally) failed() bool { return len(t)-t.vouchers() > federation.Faulty }

// hear takes in a Vouch. A server that has restarted has forgotten that it vouched. What it said still holds.
func (c *closing) hear(from int, m *wire.Vouch) {
	t := c.vouched
	if m.ToTheEnd {
		t = c.vouchedToEnd
	}
	t[from] = t[from] || m.Able
	c.r.Changed.Broadcast()
}

func (c *closing) vouch(m *wire.Vouch) {
	c.hear(c.r.Self, m)
	c.r.appendToFeed(m)
}

// watchUploads waits for a block in the last quarter of the round's time. It returns what kept this
// server from taking uploads in the middle half, in which clients send, or "" if nothing did.
func (c *closing) watchUploads() (trouble string) {
	r, period := c.r, c.r.Federation.Pace()
	termsInTime := r.timeLeft() >= period/2
	r.timeUntilLeft(period*3/4, func(time.Duration) bool { return false })
	c.lost = r.timeUntilLeft(period/4, func(took time.Duration) bool { return r.declining || r.keepsClientsOut() || took > lateWake })
	now := r.Now()
	r.Until(r.Undecided, &r.hostChanged, func() bool { return r.healthyAtBlockSince(now) })
	if !termsInTime || c.lost > r.longestBreak() {
		r.troubleAt = r.Now()
	}
	switch {
	case !r.canUnseal(r.Number, r.Terms):
		return "it lacks the round's sealing key"
	case !termsInTime:
		return "it had the round's terms too late"
	case c.cutShort():
		return "its clock was set forward"
	case r.timeLeft()+r.Since(r.healthySpan().since) < period*3/4:
		return "it was down, behind or unable to write, or the log stood still"
	case r.entry.heldBack:
		return "too many of the uploads that it took were not admitted"
	case c.lost > r.longestBreak():
		return "it turned clients away, or was short of processor time"
	case r.clientsStillReturning():
		return "its clients were still connecting again"
	case r.isRepairingStanding():
		return "it was still repairing its clients' roots"
	}
	return ""
}

// isRepairingStanding reports whether the server has lately caught up, and still lacks dealings that stood then.
func (h *Host) isRepairingStanding() bool {
	return h.repairs.lackedSinceStart && h.Since(h.repairs.caughtUpAt) < returnPeriods*h.Federation.Pace()
}

// keepsClientsOut reports whether uploads may fail, though the server does not say that it is stalled.
func (r *Round) keepsClientsOut() bool { return r.frontsDown || r.entry.isFull() }

// cutShort reports whether setting the clock has brought the deadline forward. Clients still go by the old time.
func (c *closing) cutShort() bool {
	return c.deadline.Sub(c.r.Now())-c.r.timeLeft() > c.r.longestBreak()
}

// clientsStillReturning reports whether handshakes are queueing, soon after trouble that may have cut
// clients off. At other times a queue counts for nothing, because any stranger can make one.
func (h *Host) clientsStillReturning() bool {
	limit := returnPeriods * h.Federation.Pace()
	return h.Since(h.lateHandshakeAt) < lateWake && (h.Since(h.healthySpan().since) < limit || h.Since(h.troubleAt) < limit)
}

// crowding returns, at the deadline, what may have kept a few clients out, or "" if nothing did. Members and strangers
// can cause that, so it counts only beside a slow log. That sends the whole crowd to more servers, and a censor's
// victim could be lost among them.
func (c *closing) crowding() string {
	r := c.r
	lately := c.deadline.Add(-max(r.Federation.Pace()/8, lateWake))
	switch {
	case r.declining || r.keepsClientsOut() || r.turnedAwayAt.After(c.sendingFrom()):
		return "it turned clients away, or a front was unwell"
	case r.lateHandshakeAt.After(lately) || r.lateSpareAt.After(lately):
		return "callers had to queue"
	}
	return ""
}

// logWasSlow reports whether the log has been slow since clients began to send.
func (c *closing) logWasSlow() bool { return c.r.isSlow() || c.r.slowAt.After(c.sendingFrom()) }

// sendingFrom returns when clients begin to send.
func (c *closing) sendingFrom() time.Time { return c.deadline.Add(-c.r.Federation.Pace() * 3 / 4) }

func (r *Round) timeLeft() time.Duration { return r.Terms.Deadline.Sub(r.Clock()) }

// timeUntilLeft sleeps until d is left before the deadline, and adds up the ticks that count. It polls the
// clock, because the clock may be set meanwhile.
func (r *Round) timeUntilLeft(d time.Duration, counts func(tick time.Duration) bool) (sum time.Duration) {
	for last := r.Now(); r.timeLeft() > d && r.Sleep(r.Undecided, min(r.timeLeft()-d, Tick)); last = r.Now() {
		if took := r.Since(last); counts(took) {
			sum += took
		}
	}
	return sum
}
