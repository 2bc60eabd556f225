package swarm

import (
	"context"
	"runtime"
)

// A turnstile lets only so many dials begin, each time that the scheduler has gone round all the clients. That
// delays nobody while the swarm has CPU to spare. Without it, a swarm that has none spends it all on handshakes
// that then time out, which clients with machines of their own never would. A nil turnstile is always open.
type turnstile chan struct{}

func (t turnstile) pass(ctx context.Context) error {
	if t != nil {
		select {
		case t <- struct{}{}:
			runtime.Gosched()
			<-t
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
