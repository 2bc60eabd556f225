package server

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/server/clientport"
	"github.com/lanternwall/lanternwall/internal/server/datadir"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// publishingTime is how long the archive may lack a round that others may have published, before
// the server calls itself unconfirmed. Every round is in that state for a moment.
const publishingTime = 5 * time.Second

// A stateChecker works out whether the server is healthy, and whether it is up to date.
type stateChecker struct {
	log     *replica.Log
	replica *replica.Replica
	rounds  *round.Manager
	archive *archive.Archive
	data    *datadir.Dir
	period  time.Duration // the federation's

	reachedTip atomic.Bool // the log has been level with its peers' since the start

	complete atomic.Pointer[time.Time] // when the server last lacked nothing
	// confirmed is when the log was last current. It is nil from a start or a lapse until the server lacks nothing.
	confirmed atomic.Pointer[time.Time]
}

// observe notes whether the log is current, and whether the archive has every round that can be out.
func (c *stateChecker) observe(last health.State) {
	now, log := time.Now(), c.log.Status()
	current := log.Current
	linked := slices.DeleteFunc(log.Peers[:], func(p order.PeerStatus) bool { return !p.Connected })
	if current && len(linked) >= federation.Quorum {
		c.rounds.NoteInTouch(now.Add(-order.CurrentFor))
	}
	if current && log.Height >= log.Tip && !c.reachedTip.Load() {
		c.rounds.ReachedTip()
		c.reachedTip.Store(true)
	}
	var final uint64
	c.replica.View(func(l *ledger.Ledger) { final = l.NumFinal() })
	switch {
	case current && c.archive.NextRound() >= final:
		c.complete.Store(&now)
		c.confirmed.Store(&now)
	case !last.TakesPart() || c.lapsed():
		c.confirmed.Store(nil)
	case current:
		c.confirmed.Store(&now)
	}
}

// lapsed reports whether the server must show again that it lacks nothing, before it takes clients.
// Blocks alone do not show that, since they may be old. A busy server's reports can be late, so it has some grace.
func (c *stateChecker) lapsed() bool {
	confirmed := c.confirmed.Load()
	return confirmed == nil || time.Since(*confirmed) > max(publishingTime, c.period/2)
}

// awaitsRound reports whether a server that is catching up lacks only rounds that may not be co-signed yet.
func (c *stateChecker) awaitsRound() bool {
	archiveBehind, _ := c.rounds.Health()
	return !archiveBehind && c.log.Status().Current
}

var errUnconfirmed = errors.New("this server cannot show that it is up to date")

// confirm returns nil once the archive and the ledger have every round that was out when it was called. Only then
// may the server say that something does not exist, or is the newest. See "Answering" in docs/protocol/recovery.md.
func (c *stateChecker) confirm(ctx context.Context) error {
	if !c.upToDate() {
		return errUnconfirmed // so that the reader can turn to another server at once
	}
	if err := c.log.Confirm(ctx); err != nil {
		return err
	}
	final, lastOfEra := c.finalRounds()
	switch {
	case lastOfEra:
		return errUnconfirmed // this log cannot show what the next era has published
	case final == 0:
		return nil
	}
	return c.archive.Wait(ctx, final-1)
}

// finalRounds returns how many rounds the ledger has made final, and whether those are all of this era's.
func (c *stateChecker) finalRounds() (final uint64, lastOfEra bool) {
	c.replica.View(func(l *ledger.Ledger) {
		succession, carried := l.Succession()
		final = l.NumFinal()
		lastOfEra = carried && final >= succession.First
	})
	return final, lastOfEra
}

// upToDate reports whether the server lacked nothing a moment ago. A pause can make that out of date
// unnoticed, so it serves only to tell of the server's health, and to refuse early.
func (c *stateChecker) upToDate() bool {
	complete := c.complete.Load()
	return complete != nil && time.Since(*complete) < publishingTime && c.log.Status().Current
}

// current returns the server's state, and the disk's or the log's error if that is the cause.
func (c *stateChecker) current() (health.State, error) {
	log, reachedTip := c.log.Status(), c.reachedTip.Load()
	archiveBehind, logStalled := c.rounds.Health()
	lacksKey := c.rounds.LacksKey() // first, since a server goes on from that to repairing
	switch diskErr := c.data.Err(); {
	case diskErr != nil:
		return health.DiskFailing, diskErr
	case errors.Is(log.Err, order.ErrDisk):
		return health.DiskFailing, log.Err
	case log.Err != nil || !log.CaughtUp || archiveBehind:
		return health.CatchingUp, log.Err
	case logStalled:
		return health.LogStalled, nil
	case c.lapsed():
		return health.CatchingUp, nil
	case c.rounds.Repairing():
		return health.Repairing, nil
	case !reachedTip || !c.upToDate():
		return health.Unconfirmed, nil
	case lacksKey:
		return health.Keyless, nil
	}
	return health.Serving, nil
}

// watch tells the clients, the rounds and the operator when the state changes, until ctx ends.
func (c *stateChecker) watch(ctx context.Context, notifier *clientport.Notifier, logger *slog.Logger) {
	c.rounds.SetDeclining(true)
	for last := health.CatchingUp; wait.Sleep(ctx, round.Tick); {
		c.observe(last)
		state, err := c.current()
		if state == last {
			continue
		}
		last = state
		notifier.SetStalled(!state.TakesPart())
		c.rounds.SetDeclining(!state.TakesPart())
		c.rounds.Recheck()
		switch state {
		case health.Serving:
			logger.Info("serving")
		case health.Repairing:
			logger.Info("repairing unpublished rounds; no other server should be rebuilt until this one is serving")
		case health.Keyless:
			logger.Info("waiting for rounds that name this server's sealing key; no other server should be stopped until this one is serving")
		case health.Unconfirmed:
			logger.Info("taking submissions, but not sure to be up to date")
		case health.DiskFailing:
			logger.Error("cannot write to disk, so acknowledging nothing: "+
				"make room, and the server will recover by itself", "error", err)
		default:
			logger.Warn("not taking submissions", "state", string(state))
		}
	}
}
