package wait

import (
	"context"
	"sync"
	"time"
)

// Turns is the real scheduler for package task: each task is a goroutine, and the
// turn is a lock.
type Turns struct{ turn sync.Mutex }

func (t *Turns) Now() time.Time { return time.Now() }

func (t *Turns) Go(f func()) { go t.Do(f) }

func (t *Turns) Do(f func()) {
	t.turn.Lock()
	defer t.turn.Unlock()
	f()
}

func (t *Turns) Aside(f func()) {
	t.turn.Unlock()
	defer t.turn.Lock()
	f()
}

func (t *Turns) Wait(ctx context.Context, wake <-chan struct{}, d time.Duration) {
	var timeout <-chan time.Time
	if d >= 0 {
		timeout = time.After(d)
	}
	t.Aside(func() {
		select {
		case <-wake:
		case <-timeout:
		case <-ctx.Done():
		}
	})
}
