package server

import (
	"context"
	"log/slog"
	"time"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// A clockKeeper compares this server's clock with the ledger's time. See "Setting the time back" in docs/protocol/ledger.md.
type clockKeeper struct {
	self    int
	now     func() time.Time
	replica *replica.Replica
}

// logTime is order.Config.Now.
func (k clockKeeper) logTime() (t time.Time) {
	k.replica.View(func(l *ledger.Ledger) { t = l.LogTime(k.now()) })
	return t
}

// watch votes whenever the ledger's time is far ahead, until ctx ends.
func (k clockKeeper) watch(ctx context.Context, log *replica.Log, logger *slog.Logger) {
	for votedAt := int64(0); wait.Sleep(ctx, time.Second); {
		var vote ledger.ClockVote
		var due bool
		k.replica.View(func(l *ledger.Ledger) { vote, due = l.ClockVote(k.self, k.now()) })
		// While the log is stalled, votes must not pile up.
		if status := log.Status(); due && status.CaughtUp && status.Height > votedAt {
			votedAt = status.Height
			logger.Warn("the log's time is far ahead of this machine's clock, so voting to set it back: check every server's clock")
			log.SignAndSubmit(vote)
		}
	}
}
