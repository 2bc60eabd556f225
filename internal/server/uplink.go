package server

import (
	"context"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/wire"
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
	pace *rate.Limiter
	most rate.Limit // as the operator has set it

	sent   atomic.Int64 // since the last tick
	recent rate.Limit   // over about the last ten
}

func newUplink(mbit int) *uplink {
	const burst = 1 << 20 // more than the largest fragment
	most := rate.Inf
	if mbit > 0 {
		most = rate.Limit(mbit) * 1e6 / 8
	}
	return &uplink{pace: rate.NewLimiter(most, burst), most: most}
}

// steer sets the pace for the next tick. An uplink that was idle is not to blame.
func (u *uplink) steer(logSilent bool) {
	u.recent = 0.9*u.recent + 0.1*rate.Limit(float64(u.sent.Swap(0))/tick.Seconds())
	pace := u.pace.Limit()
	if !logSilent {
		pace += paceStep
	} else if u.recent > slowestPace {
		pace = max(min(0.9*pace, u.recent), slowestPace)
	}
	u.pace.SetLimit(min(pace, u.most))
}

// logSilent reports whether the log has stalled. A lesser sign would not do: under
// load, two absent proposers make gaps of some seconds, and then every byte counts.
func (s *server) logSilent() bool { return s.chain.silentFor() > max(stallAfter, s.fed.Period/6) }

func (s *server) steerUplink(ctx context.Context) {
	for wait.For(ctx, tick) {
		s.uplink.steer(s.logSilent())
	}
}

// yieldToLog waits while the log is silent.
func (r *round) yieldToLog() {
	r.s.chain.changed.Await(r.undecided, func() bool { return !r.s.logSilent() })
}

// sendFragment sends a peer a message that carries a fragment, within the uplink's
// pace. No peer has more than its part of that, however many requests it makes.
func (r *round) sendFragment(to int, conn wire.Conn, m wire.Message, fragment field.Vector) error {
	bytes, places := len(fragment)*field.WordSize, r.s.peers[to-1].pacing
	places <- struct{}{}
	r.s.uplink.sent.Add(int64(bytes))
	err := r.s.uplink.pace.WaitN(r.ctx, bytes)
	if <-places; err != nil {
		return nil // the round is over
	}
	return conn.Send(m)
}
