// Package wait has the ways in which Lanternwall's goroutines wait: for some state to
// change, for time to pass, and for a rate limit. All give up when a context ends.
package wait

import (
	"context"
	"sync"
	"time"
)

// A Bell wakes whoever is waiting for some state to change. It says nothing of
// what changed: the woken look for themselves, so no event can be missed, by a
// slow goroutine or by a restart. The zero value is ready for use.
type Bell struct {
	mu sync.Mutex
	ch chan struct{}
}

// Next returns a channel that is closed at the next ring. Call it before
// looking at the state.
func (b *Bell) Next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ch == nil {
		b.ch = make(chan struct{})
	}
	return b.ch
}

// Ring wakes everyone who is waiting.
func (b *Bell) Ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ch != nil {
		close(b.ch)
		b.ch = nil
	}
}

// Await calls done now and after every ring, until it is true or ctx ends.
func (b *Bell) Await(ctx context.Context, done func() bool) error {
	for ctx.Err() == nil {
		rung := b.Next()
		if done() {
			return nil
		}
		select {
		case <-rung:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// For waits for d, and reports whether ctx is still alive.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Until waits until t, and reports whether ctx is still alive.
func Until(ctx context.Context, t time.Time) bool { return For(ctx, time.Until(t)) }
