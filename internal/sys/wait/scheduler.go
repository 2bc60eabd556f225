package wait

import (
	"context"
	"runtime"
	"sync"
	"time"
)

// Scheduler is the real scheduler for package task: each task is a goroutine, and a mutex lets one
// task run at a time.
type Scheduler struct{ mu sync.Mutex }

func (s *Scheduler) Now() time.Time { return time.Now() }

func (s *Scheduler) Go(f func()) { go s.Locked(f) }

func (s *Scheduler) Locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *Scheduler) Unlocked(f func()) {
	s.mu.Unlock()
	defer s.mu.Lock()
	f()
}

func (s *Scheduler) Wait(ctx context.Context, wake <-chan struct{}, d time.Duration) {
	if d == 0 {
		s.Unlocked(runtime.Gosched)
		return
	}
	var timeout <-chan time.Time
	if d >= 0 {
		timeout = time.After(d)
	}
	s.Unlocked(func() {
		select {
		case <-wake:
		case <-timeout:
		case <-ctx.Done():
		}
	})
}
