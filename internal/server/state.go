package server

import (
	"context"
	"log/slog"

	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/server/clientport"
	"github.com/lanternwall/lanternwall/internal/server/datadir"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// A stateChecker works out whether the server is healthy.
type stateChecker struct {
	log    *replica.Log
	rounds *round.Manager
	data   *datadir.Dir
}

// current returns the server's state, and the disk's error if that is the cause.
func (c *stateChecker) current() (health.State, error) {
	log := c.log.Status()
	archiveBehind, logStalled := c.rounds.Health()
	switch diskErr := c.data.Err(); {
	case diskErr != nil:
		return health.DiskFailing, diskErr
	case log.Err != nil:
		return health.DiskFailing, log.Err
	case !log.CaughtUp || archiveBehind:
		return health.CatchingUp, nil
	case logStalled:
		return health.LogStalled, nil
	case c.rounds.Repairing():
		return health.Repairing, nil
	}
	return health.Serving, nil
}

// watch tells the clients, the rounds and the operator when the state changes, until ctx ends.
func (c *stateChecker) watch(ctx context.Context, notifier *clientport.Notifier, logger *slog.Logger) {
	for last := health.CatchingUp; wait.Sleep(ctx, round.Tick); {
		state, err := c.current()
		if state == last {
			continue
		}
		last = state
		notifier.SetStalled(!state.TakesPart())
		c.rounds.Recheck()
		switch state {
		case health.Serving:
			logger.Info("serving")
		case health.Repairing:
			logger.Info("repairing unpublished rounds; no other server should be rebuilt until this one is serving")
		case health.DiskFailing:
			logger.Error("cannot write to disk, so acknowledging nothing: "+
				"make room, and the server will recover by itself", "error", err)
		default:
			logger.Warn("not taking submissions", "state", string(state))
		}
	}
}
