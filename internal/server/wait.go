package server

import (
	"context"
	"sync"
	"time"
)

// A bell wakes whoever is waiting for some state to change. It says nothing of
// what changed: the woken look for themselves, so no event can be missed, by a
// slow goroutine or by a restart. The zero value is ready for use.
type bell struct {
	mu sync.Mutex
	ch chan struct{}
}

// next returns a channel that is closed at the next ring. Call it before
// looking at the state.
func (b *bell) next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ch == nil {
		b.ch = make(chan struct{})
	}
	return b.ch
}

func (b *bell) ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ch != nil {
		close(b.ch)
		b.ch = nil
	}
}

// await calls done now and after every ring, until it is true or ctx ends.
func (b *bell) await(ctx context.Context, done func() bool) error {
	for ctx.Err() == nil {
		rung := b.next()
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

// sleep waits for d, and reports whether ctx is still alive.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
