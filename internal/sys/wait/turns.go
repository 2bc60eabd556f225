package wait

import (
	"context"
	"sync"
	"time"
)

// Scheduler is the real scheduler for package task: each task is a goroutine, and the
// turn is a lock.
type Scheduler struct{ turn sync.Mutex }

func (t *Scheduler) Now() time.Time { return time.Now() }

func (t *Scheduler) Go(f func()) { go t.Locked(f) }

func (t *Scheduler) Locked(f func()) {
	t.turn.Lock()
	defer t.turn.Unlock()
	f()
}

func (t *Scheduler) Unlocked(f func()) {
	t.turn.Unlock()
	defer t.turn.Lock()
	f()
}

func (t *Scheduler) Wait(ctx context.Context, wake <-chan struct{}, d time.Duration) {
	var timeout <-chan time.Time
	if d >= 0 {
		timeout = time.After(d)
	}
	t.Unlocked(func() {
		select {
		case <-wake:
		case <-timeout:
		case <-ctx.Done():
		}
	})
}
