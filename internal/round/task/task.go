// Package task lets straight-line code wait, without a clock, mutex or goroutine
// of its own.
//
// All tasks share one lock. A task holds the lock while it runs, and releases it only to wait or in
// [Scheduler.Unlocked]. So shared state needs no other lock, and whoever supplies the [Scheduler]
// chooses the order of everything. A server supplies goroutines and the real clock. The simulation
// supplies an order that is drawn from a seed.
package task

import (
	"context"
	"slices"
	"time"
)

// Forever is a wait with no limit.
const Forever time.Duration = -1

// A Scheduler runs tasks, and owns their lock.
type Scheduler interface {
	// Now returns a time that never goes back. It is for measuring only.
	Now() time.Time
	// Go starts a task, which runs with the lock held.
	Go(func())
	// Locked runs f with the lock held. The caller must not hold the lock.
	Locked(f func())
	// Unlocked releases the lock, which the caller holds, runs f, and takes the lock again. It is
	// for whatever blocks or takes long. Other tasks may run meanwhile.
	Unlocked(f func())
	// Wait releases the lock until ctx ends, wake is closed, or d has passed. If d is zero,
	// it only lets whatever is ready run first.
	Wait(ctx context.Context, wake <-chan struct{}, d time.Duration)
}

// Tasks are the ways to wait. They all need the lock, as do the other types here.
type Tasks struct{ Scheduler }

// Since returns the time that has passed since then.
func (t Tasks) Since(then time.Time) time.Duration { return t.Now().Sub(then) }

// Sleep waits for d, and reports whether ctx is still alive.
func (t Tasks) Sleep(ctx context.Context, d time.Duration) bool {
	t.Wait(ctx, nil, max(d, 0))
	return ctx.Err() == nil
}

// After runs f as a task, once d has passed.
func (t Tasks) After(d time.Duration, f func()) {
	t.Go(func() { t.Sleep(context.Background(), d); f() })
}

// Timeout returns a context that ends after d.
func (t Tasks) Timeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	t.Go(func() { t.Sleep(ctx, d); cancel() })
	return ctx, cancel
}

// A Signal wakes whoever is waiting for some state to change. It says nothing of what changed: each
// waiter looks at the state itself, so no event can be missed.
type Signal struct{ next chan struct{} }

// Next returns a channel that is closed at the next broadcast.
func (s *Signal) Next() <-chan struct{} {
	if s.next == nil {
		s.next = make(chan struct{})
	}
	return s.next
}

// Broadcast wakes everyone who is waiting.
func (s *Signal) Broadcast() {
	if s.next != nil {
		close(s.next)
		s.next = nil
	}
}

// Until calls done now and after every broadcast, until done is true or ctx ends. Done may release
// the lock: a broadcast meanwhile is not missed.
func (t Tasks) Until(ctx context.Context, s *Signal, done func() bool) error {
	for ctx.Err() == nil {
		next := s.Next()
		if done() {
			return nil
		}
		t.Wait(ctx, next, Forever)
	}
	return ctx.Err()
}

// A Group is a set of tasks whose end can be awaited.
type Group struct {
	running int
	ended   Signal
}

// Start starts a task in a group.
func (t Tasks) Start(g *Group, f func()) {
	g.running++
	t.Go(func() {
		f()
		g.running--
		if g.running == 0 {
			g.ended.Broadcast()
		}
	})
}

// Join waits until all of a group's tasks have ended.
func (t Tasks) Join(g *Group) {
	t.Until(context.Background(), &g.ended, func() bool { return g.running == 0 })
}

// A Semaphore lets only so many tasks do something at once. Waiters get their slots in the order of
// arrival.
type Semaphore struct {
	Free  int
	queue []*Signal
}

// Acquire waits for a slot, and reports whether it got one before ctx ended.
func (t Tasks) Acquire(ctx context.Context, s *Semaphore) bool {
	waiter := new(Signal)
	s.queue = append(s.queue, waiter)
	ready := func() bool { return s.Free > 0 && s.queue[0] == waiter }
	got := s.Free > 0 && len(s.queue) == 1 || t.Until(ctx, waiter, ready) == nil
	if got {
		s.Free--
	}
	at := slices.Index(s.queue, waiter)
	s.queue = slices.Delete(s.queue, at, at+1)
	s.wakeNext()
	return got
}

// Release gives a slot back.
func (s *Semaphore) Release() {
	s.Free++
	s.wakeNext()
}

func (s *Semaphore) wakeNext() {
	if s.Free > 0 && len(s.queue) > 0 {
		s.queue[0].Broadcast()
	}
}
