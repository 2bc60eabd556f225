package server

import (
	"context"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// enrol puts a client's enrolment in the log, and tells the client the outcome.
func (c *session) enrol(ctx context.Context, m *wire.Enrol) error {
	e, err := federation.ParseEnrolment(m.Enrolment)
	if err != nil || !c.key.Equal(e.Client) || e.Verify(c.s.fed) != nil {
		return c.conn.Send(&wire.Refusal{Reason: wire.Invalid})
	}
	refusal, err := c.s.propose(ctx, func(l *ledger.Ledger) (bool, error) {
		if _, standing := l.Lookup(e.Client); standing != federation.Unknown {
			return false, nil
		}
		return true, l.CanEnrol(e)
	}, func() bool { return offer(c.s.enrolments, e) })
	switch {
	case err != nil:
		return err
	case refusal != nil:
		return c.refuse(refusal)
	}
	return c.sendStatus()
}

var reasons = map[error]wire.Reason{
	ledger.ErrUsed: wire.Used, ledger.ErrCancelled: wire.Cancelled, ledger.ErrSuspended: wire.NewsroomSuspended,
	ledger.ErrFull: wire.NoRoom, ledger.ErrTooManyRanges: wire.TooManyRanges,
}

// refuse passes on a refusal of the ledger's.
func (c *session) refuse(refusal error) error {
	reason, known := reasons[refusal]
	if !known {
		reason = wire.NoQuota
	}
	return c.conn.Send(&wire.Refusal{Reason: reason})
}

// propose queues something for the log, once, and waits until the ledger has no more
// need of it, or has a reason to refuse it.
func (s *server) propose(ctx context.Context, ask func(*ledger.Ledger) (needed bool, refusal error), queue func() bool) (refusal, err error) {
	queued := false
	err = s.replica.changed.Await(ctx, func() bool {
		var needed bool
		s.replica.view(func(l *ledger.Ledger) { needed, refusal = ask(l) })
		if !needed && refusal == nil {
			return true
		}
		if !s.log.Status().CaughtUp {
			return false // an old ledger may not know the newsroom, or the client
		}
		if refusal == nil && !queued {
			queued = queue()
		}
		return refusal != nil
	})
	return refusal, err
}

// offer adds to a queue, unless that is full.
func offer[T any](queue chan T, item T) bool {
	select {
	case queue <- item:
		return true
	default:
		return false
	}
}

// drain takes what a queue has, up to a limit.
func drain[T any](queue chan T, limit int) []T {
	batch := make([]T, min(len(queue), limit))
	for i := range batch {
		batch[i] = <-queue
	}
	return batch
}

// postRequests posts what sessions have checked, at a pace that leaves the log to the rounds.
func (s *server) postRequests(ctx context.Context) {
	for wait.Sleep(ctx, tick) {
		if batch := drain(s.enrolments, ledger.MaxEnrolments); len(batch) > 0 {
			s.post(ledger.Enrol{Enrolments: batch})
			// Each costs the log three signature checks, one after another. A whole crowd
			// that joined at once would stall it, so seven servers leave it half of its time.
			wait.Sleep(ctx, time.Duration(len(batch))*2*time.Millisecond)
		}
		if batch := drain(s.returns, ledger.MaxRejoins); len(batch) > 0 {
			s.post(ledger.Rejoin{Requests: batch})
			wait.Sleep(ctx, time.Duration(len(batch))*time.Millisecond) // one check each
		}
		for _, c := range drain(s.cancellations, 1) {
			s.post(ledger.Cancel{Cancellation: c})
		}
	}
}
