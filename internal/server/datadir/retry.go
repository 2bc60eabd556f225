package datadir

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

const retryInterval = 250 * time.Millisecond

// A Retrier repeats disk operations that fail. It remembers a failure for as long as the
// operation is being retried, however slowly, and for a moment afterwards. The zero
// value is ready to use.
type Retrier struct {
	retrying atomic.Int32 // operations that have failed and are being repeated

	mu          sync.Mutex
	lastErr     error
	lastFailure time.Time
}

// Retry repeats a disk operation until it succeeds or ctx ends. Whatever was to be
// acknowledged afterwards waits too. So a full disk stops the server from making
// promises, and the server carries on by itself once there is room.
func (r *Retrier) Retry(ctx context.Context, operation func() error) error {
	err := operation()
	if err == nil {
		return nil
	}
	r.recordFailure(err)
	r.retrying.Add(1)
	defer r.retrying.Add(-1)
	for wait.Sleep(ctx, retryInterval) {
		if err = operation(); err == nil {
			return nil
		}
		r.recordFailure(err)
	}
	return ctx.Err()
}

func (r *Retrier) recordFailure(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lastErr, r.lastFailure = err, time.Now()
}

// Err returns the latest error if the disk is failing at present, and otherwise nil.
func (r *Retrier) Err() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.retrying.Load() == 0 && time.Since(r.lastFailure) > 3*retryInterval {
		return nil
	}
	return r.lastErr
}
