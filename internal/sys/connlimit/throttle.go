package connlimit

import (
	"context"

	"golang.org/x/time/rate"
)

// A Throttle limits the rate of some work that strangers cause, for all of them together.
// When more is asked for, their networks take turns. So a flood from a few networks hardly
// delays the others.
type Throttle struct {
	limiter *rate.Limiter
	// Only the holder of turn waits on the limiter. Otherwise the limiter would go on
	// charging for waiters that have been dropped, and its queue could grow without end.
	turn chan struct{}
}

// NewThrottle allows so many units of work a second, and ten seconds' worth at once.
func NewThrottle(perSecond int) *Throttle {
	return &Throttle{rate.NewLimiter(rate.Limit(perSecond), 10*perSecond), make(chan struct{}, 1)}
}

// networkKey finds, in a handler's context, the turn that the connection shares with its network.
type networkKey struct{}

// Wait is WaitN for one unit.
func (t *Throttle) Wait(ctx context.Context) error { return t.WaitN(ctx, 1) }

// WaitN waits until n units may be done. The context must come from the one that a [Handler] was given.
func (t *Throttle) WaitN(ctx context.Context, n int) error {
	for _, turn := range []chan struct{}{ctx.Value(networkKey{}).(chan struct{}), t.turn} {
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return t.limiter.WaitN(ctx, n)
}
