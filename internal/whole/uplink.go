package whole

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/task"
)

// Fragments share the network with the log, and on a link that is too thin they
// starve it. Then everything is delivered and nobody is admitted. So when the log
// falls silent, forwards stop until it speaks, and come back at a slower pace.
// While blocks keep coming, none of this has any effect.

const (
	slowestPace = 5e6 // bytes a second
	paceStep    = 3e6 // added each tick while the log runs
)

// An uplink paces the fragments that a server sends, by the byte.
type uplink struct {
	pace    *rate.Limiter
	most    rate.Limit                      // as the operator has set it
	waiting [federation.Size]task.Semaphore // for the fragments to each peer

	steered time.Time
	sent    int        // since then
	recent  rate.Limit // over about the last ten ticks
}

func newUplink(mbit int) *uplink {
	const burst = 1 << 20 // more than the largest fragment
	u := &uplink{most: rate.Inf}
	if mbit > 0 {
		u.most = rate.Limit(mbit) * 1e6 / 8
	}
	u.pace = rate.NewLimiter(u.most, burst)
	for i := range u.waiting {
		u.waiting[i].Free = 16
	}
	return u
}

// steer sets the pace for the next tick. An uplink that was idle is not to blame.
func (u *uplink) steer(now time.Time, logSilent bool) {
	u.recent = 0.9*u.recent + 0.1*rate.Limit(float64(u.sent)/round.Tick.Seconds())
	u.steered, u.sent = now, 0
	pace := u.pace.Limit()
	if !logSilent {
		pace += paceStep
	} else if u.recent > slowestPace {
		pace = max(min(0.9*pace, u.recent), slowestPace)
	}
	u.pace.SetLimitAt(now, min(pace, u.most))
}

// steerUplink steers once a tick, unless another round has.
func (s *sums) steerUplink() {
	for s.Sleep(s.Alive, round.Tick) {
		if s.Since(s.uplink.steered) >= round.Tick {
			s.uplink.steer(s.Now(), s.LogStalled())
		}
	}
}

// WaitToForward waits while the log is silent.
func (s *sums) WaitToForward() { s.AwaitLog(s.Undecided) }

// WaitToSend keeps fragments within the uplink's pace. No peer has more than its part of
// that, however many requests it makes.
func (s *sums) WaitToSend(to int, fragment []byte) bool {
	u := s.uplink
	if !s.Acquire(s.Alive, &u.waiting[to-1]) {
		return false
	}
	defer u.waiting[to-1].Release()
	u.sent += len(fragment)
	if delay := u.pace.ReserveN(s.Now(), len(fragment)).DelayFrom(s.Now()); delay > 0 {
		s.Sleep(s.Alive, delay)
	}
	return s.Alive.Err() == nil
}
