// Package wait has the ways in which Lanternwall's goroutines wait: for some state to
// change, for time to pass, and for a rate limit. All give up when a context ends.
package wait

import (
	"context"
	"sync"
	"time"
)

// A Signal wakes whoever is waiting for some state to change. It says nothing of
// what changed: the woken look for themselves, so no event can be missed, by a
// slow goroutine or by a restart. The zero value is ready for use.
type Signal struct {
	mu sync.Mutex
	ch chan struct{}
}

// Next returns a channel that is closed at the next ring. Call it before
// looking at the state.
func (b *Signal) Next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ch == nil {
		b.ch = make(chan struct{})
	}
	return b.ch
}

// Broadcast wakes everyone who is waiting.
func (b *Signal) Broadcast() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ch != nil {
		close(b.ch)
		b.ch = nil
	}
}

// Await calls done now and after every ring, until it is true or ctx ends.
func (b *Signal) Await(ctx context.Context, done func() bool) error {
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

// Sleep waits for d, and reports whether ctx is still alive.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// SleepUntil waits until t, and reports whether ctx is still alive.
func SleepUntil(ctx context.Context, t time.Time) bool { return Sleep(ctx, time.Until(t)) }
