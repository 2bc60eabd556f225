// Package wait has the ways in which Lanternwall's goroutines wait: for some state to
// change, for time to pass, and for a rate limit. All give up when a context ends.
package wait

import (
	"context"
	"sync"
	"time"
)

// A Signal wakes whoever is waiting for some state to change. It says nothing of what changed: each
// waiter reads the state itself, so no event can be missed, by a slow goroutine or by a restart.
// The zero value is ready for use.
type Signal struct {
	mu sync.Mutex
	ch chan struct{}
}

// Next returns a channel that is closed at the next broadcast. Call it before
// looking at the state.
func (s *Signal) Next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ch == nil {
		s.ch = make(chan struct{})
	}
	return s.ch
}

// Broadcast wakes everyone who is waiting.
func (s *Signal) Broadcast() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ch != nil {
		close(s.ch)
		s.ch = nil
	}
}

// Await calls done now and after every broadcast, until it is true or ctx ends.
func (s *Signal) Await(ctx context.Context, done func() bool) error {
	for ctx.Err() == nil {
		next := s.Next()
		if done() {
			return nil
		}
		select {
		case <-next:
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
