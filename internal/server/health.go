package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// diskHealth remembers a failed write for as long as it is being repeated, however
// slowly, and any other for a moment.
type diskHealth struct {
	repeating atomic.Int32

	mu     sync.Mutex
	err    error
	failed time.Time
}

const diskRetry = 250 * time.Millisecond

func (d *diskHealth) note(err error) {
	if err != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.err, d.failed = err, time.Now()
	}
}

func (d *diskHealth) problem() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.repeating.Load() == 0 && time.Since(d.failed) > 3*diskRetry {
		return nil
	}
	return d.err
}

// persist repeats a use of the disk until it succeeds or ctx ends. Whatever was
// to be acknowledged afterwards waits too, so a full disk stops the server
// promising, and it carries on by itself once there is room.
func (s *server) persist(ctx context.Context, write func() error) error {
	err := write()
	if err == nil {
		return nil
	}
	s.disk.note(err)
	s.disk.repeating.Add(1)
	defer s.disk.repeating.Add(-1)
	for wait.Sleep(ctx, diskRetry) {
		if err = write(); err == nil {
			return nil
		}
		s.disk.note(err)
	}
	return ctx.Err()
}

func (s *server) state() (health.State, error) {
	log := s.log.Status()
	behind, silent := s.rounds.Health()
	switch disk := s.disk.problem(); {
	case disk != nil:
		return health.DiskFailing, disk
	case log.Err != nil:
		return health.DiskFailing, log.Err
	case !log.CaughtUp || behind:
		return health.CatchingUp, nil
	case silent:
		return health.LogStalled, nil
	case s.rounds.Repairing():
		return health.Repairing, nil
	}
	return health.Serving, nil
}

// watchHealth tells the operator and the clients when the state changes.
func (s *server) watchHealth(ctx context.Context) {
	for last := health.CatchingUp; wait.Sleep(ctx, tick); {
		state, err := s.state()
		if state == last {
			continue
		}
		last = state
		s.stalled.Store(!state.TakesPart())
		s.news.Broadcast()
		s.rounds.Recheck()
		switch state {
		case health.Serving:
			s.logger.Info("serving")
		case health.Repairing:
			s.logger.Info("repairing unpublished rounds; no other server should be rebuilt until this one is serving")
		case health.DiskFailing:
			s.logger.Error("cannot write to disk, so acknowledging nothing: make room, and the server will recover by itself", "error", err)
		default:
			s.logger.Warn("not taking submissions", "state", string(state))
		}
	}
}
