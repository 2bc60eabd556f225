package connlimit

import (
	"context"

	"golang.org/x/time/rate"
)

// A Throttle limits the rate of some work that unauthenticated connections cause, for all of them
// together. When more is asked for, their subnets take turns. So a flood from a few subnets hardly
// delays the others.
type Throttle struct {
	limiter *rate.Limiter
	// Only the holder of the semaphore waits on the limiter. Otherwise the limiter would go on
	// charging for waiters that have been dropped, and its queue could grow without end.
	semaphore chan struct{}
}

// NewThrottle allows so many units of work a second, and ten seconds' worth at once.
func NewThrottle(perSecond int) *Throttle {
	return &Throttle{rate.NewLimiter(rate.Limit(perSecond), 10*perSecond), make(chan struct{}, 1)}
}

// subnetKey finds, in a handler's context, the semaphore that the connection shares with its
// subnet.
type subnetKey struct{}

// Subnet returns a value that is equal for pending connections of one subnet, and is not an address.
// It is nil unless the context comes from the one that a [Handler] was given.
func Subnet(ctx context.Context) any { return ctx.Value(subnetKey{}) }

// Wait is WaitN for one unit.
func (t *Throttle) Wait(ctx context.Context) error { return t.WaitN(ctx, 1) }

// WaitN waits until n units may be done. The context must come from the one that a [Handler] was given.
func (t *Throttle) WaitN(ctx context.Context, n int) error {
	semaphores := []chan struct{}{ctx.Value(subnetKey{}).(chan struct{}), t.semaphore}
	return holding(ctx, semaphores, func() error { return t.limiter.WaitN(ctx, n) })
}

// holding takes the semaphores in order, and calls f while it holds them all.
func holding(ctx context.Context, semaphores []chan struct{}, f func() error) error {
	for _, semaphore := range semaphores {
		select {
		case semaphore <- struct{}{}:
			defer func() { <-semaphore }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return f()
}
