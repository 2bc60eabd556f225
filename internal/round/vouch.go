package round

import (
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Admission takes five servers, and a client has only three tries. So a round may be opened only if
// five servers vouch that they could take uploads. They tell each other in their feeds, and each
// then tells the log what it has heard. See "Closing" in docs/protocol.md.

// lateWake is how late a timer must fire to show that the server is short of processor time.
const lateWake = time.Second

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

// tallyOf returns the tally for the whole of the round's time, or for its middle half.
func (r *Round) tallyOf(toTheEnd bool) tally {
	if toTheEnd {
		return r.vouchedToEnd
	}
	return r.vouched
}

func (r *Round) vouch(m *wire.Vouch) {
	r.tallyOf(m.ToTheEnd)[r.Self] = m.Able
	r.appendToFeed(m)
}

// watchUploads waits for a block in the last quarter of the round's time. It returns what kept this
// server from taking uploads in the middle half, in which clients send, or "" if nothing did.
// due is the deadline, as the clock had it when the round began here.
func (r *Round) watchUploads(due time.Time) (trouble string) {
	period := r.Federation.Period
	termsInTime := r.timeLeft() >= period/2
	r.sleepUntilLeft(period * 3 / 4)
	var lost time.Duration
	for last := r.Now(); r.timeLeft() > period/4 && r.Sleep(r.Undecided, min(r.timeLeft()-period/4, Tick)); last = r.Now() {
		if took := r.Since(last); r.declining || took > lateWake {
			lost += took
		}
	}
	now := r.Now()
	r.Until(r.Undecided, &r.hostChanged, func() bool { return !r.healthyUntil.Before(now) })
	if !termsInTime || lost > r.longestBreak() {
		r.troubleAt = r.Now()
	}
	switch {
	case !r.canUnseal(r.Terms):
		return "it lacks the round's sealing key"
	case !termsInTime:
		return "it had the round's terms too late"
	case r.cutShort(due):
		return "its clock was set forward"
	case r.timeLeft()+r.Since(r.healthySince) < period*3/4:
		return "it was down, behind or unable to write, or the log stood still"
	case lost > r.longestBreak():
		return "it turned clients away, or was short of processor time"
	case r.clientsStillReturning():
		return "its clients were still connecting again"
	case r.lostUploads():
		return "it could not pass uploads on to four peers"
	}
	return ""
}

// cutShort reports whether setting the clock has brought the deadline forward. Clients still go by the old time.
func (r *Round) cutShort(due time.Time) bool {
	return due.Sub(r.Now())-r.timeLeft() > r.longestBreak()
}

// lostUploads reports whether a client that uploaded here is still not admitted, and forwards to
// three peers were lost in the round's time. The log can run on over links that lose forwards.
func (r *Round) lostUploads() bool {
	for client, isClient := range r.forwarded {
		if isClient && !r.IsAdmitted(client) {
			return len(r.lostTo()) > federation.Faulty
		}
	}
	return false
}

// lostTo returns the peers to which forwards were lost in the round's time, and not made good by its deadline.
func (r *Round) lostTo() []int {
	peers := slices.Concat(r.lostAtDeadline, r.Peers.LostTo(r.Federation.Period-r.timeLeft()))
	slices.Sort(peers)
	return slices.Compact(peers)
}

// everyoneGotIn reports whether five servers could take uploads for as long as that mattered.
// The last quarter does not matter if this server was there, and no upload is waiting to be admitted.
func (r *Round) everyoneGotIn() bool {
	return r.vouched.carried() && (r.vouchedToEnd.carried() || r.nobodyWaits())
}

// nobodyWaits reports whether this server was there to the end, and saw no upload go unadmitted.
func (r *Round) nobodyWaits() bool { return r.vouchedToEnd[r.Self] && !r.holdsUnadmitted() }

// vouchersHaveSpoken reports whether all that vouched for the middle half have spoken for the end too.
func (r *Round) vouchersHaveSpoken() bool {
	for server, able := range r.vouched {
		if _, spoken := r.vouchedToEnd[server]; able && !spoken {
			return false
		}
	}
	return true
}

// absent names the servers that have not vouched to the end, or have missed forwards and may not know it.
func (r *Round) absent() ledger.Absent {
	e, lostTo := ledger.Absent{Round: r.Number}, r.lostTo()
	for server := 1; server <= federation.Size; server++ {
		if !r.vouchedToEnd[server] || slices.Contains(lostTo, server) {
			e.Servers |= 1 << (server - 1)
		}
	}
	return e
}

func (r *Round) holdsUnadmitted() bool {
	for client := range r.held {
		if !r.IsAdmitted(client) {
			return true
		}
	}
	return false
}
