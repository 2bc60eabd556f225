package whole

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Fragments share the network with the log, and on a link that is too thin they starve the log.
// Then everything is delivered and nobody is admitted. So when the log stalls, an entry holds fragments
// back until the next block, and then sends them at a lower rate.
// While blocks keep coming, none of this has any effect.

const (
	minRate  = 5e6 // bytes a second
	rateStep = 3e6 // added each tick while the log runs
)

// An uplink limits the rate of the fragments that a server sends, by the byte.
type uplink struct {
	limiter *rate.Limiter
	maxRate rate.Limit                      // as the operator has set it
	slots   [federation.Size]task.Semaphore // for the fragments to each peer

	lastAdjusted time.Time
	bytesSent    int        // since lastAdjusted
	recentRate   rate.Limit // over about the last ten ticks
}

func newUplink(mbit int) *uplink {
	const burst = 1 << 20 // more than the largest fragment
	u := &uplink{maxRate: rate.Inf}
	if mbit > 0 {
		u.maxRate = rate.Limit(mbit) * 1e6 / 8
	}
	u.limiter = rate.NewLimiter(u.maxRate, burst)
	for i := range u.slots {
		u.slots[i].Free = 16
	}
	return u
}

// adjust sets the rate for the next tick. An uplink that was idle is not to blame.
func (u *uplink) adjust(now time.Time, logStalled bool) {
	u.recentRate = 0.9*u.recentRate + 0.1*rate.Limit(float64(u.bytesSent)/round.Tick.Seconds())
	u.lastAdjusted, u.bytesSent = now, 0
	limit := u.limiter.Limit()
	if !logStalled {
		limit += rateStep
	} else if u.recentRate > minRate {
		limit = max(min(0.9*limit, u.recentRate), minRate)
	}
	u.limiter.SetLimitAt(now, min(limit, u.maxRate))
}

// adjustUplink adjusts the rate, unless another round has done so in this tick.
func (w *wholeTable) adjustUplink() {
	if w.r.Since(w.uplink.lastAdjusted) >= round.Tick {
		w.uplink.adjust(w.r.Now(), w.r.LogStalled())
	}
}

// send sends a fragment or a sum, within the peer's budget.
func (w *wholeTable) send(to int, conn wire.Sender, m *wire.Fragment) error {
	// An honest peer pulls each fragment once and repairs it once, unless a connection breaks.
	if w.sent[to-1]++; w.sent[to-1] > 2*(len(w.invited)+len(w.admitted)) {
		w.r.WaitToResend(w.r.Alive, to, len(m.Bytes))
	}
	return w.sendPaced(to, conn, m)
}

// sendPaced keeps to the uplink's rate. No peer gets more than its fair part of that, however many requests it makes.
func (w *wholeTable) sendPaced(to int, conn wire.Sender, m *wire.Fragment) error {
	u, ctx := w.uplink, w.r.Alive
	if w.r.Acquire(ctx, &u.slots[to-1]) {
		u.bytesSent += len(m.Bytes)
		if delay := u.limiter.ReserveN(w.r.Now(), len(m.Bytes)).DelayFrom(w.r.Now()); delay > 0 {
			w.r.Sleep(ctx, delay)
		}
		u.slots[to-1].Release()
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return w.r.Send(conn, m)
}
