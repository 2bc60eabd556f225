package server

import (
	"context"
	"errors"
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
	refusal, err := c.s.awaitEnrolment(ctx, e)
	switch {
	case err != nil:
		return err
	case refusal == nil:
		return c.sendStatus()
	case errors.Is(refusal, ledger.ErrUsed):
		return c.conn.Send(&wire.Refusal{Reason: wire.Used})
	case errors.Is(refusal, ledger.ErrCancelled):
		return c.conn.Send(&wire.Refusal{Reason: wire.Cancelled})
	case errors.Is(refusal, ledger.ErrSuspended):
		return c.conn.Send(&wire.Refusal{Reason: wire.Withdrawn})
	}
	return c.conn.Send(&wire.Refusal{Reason: wire.NoQuota})
}

// awaitEnrolment queues a valid enrolment once, and waits until the ledger has its
// client, or has a reason to refuse it.
func (s *server) awaitEnrolment(ctx context.Context, e federation.Enrolment) (refusal, err error) {
	queued := false
	err = s.replica.changed.Await(ctx, func() bool {
		var enrolled bool
		s.replica.view(func(l *ledger.Ledger) {
			_, enrolled = l.Lookup(e.Client)
			refusal = l.CanEnrol(e)
		})
		if enrolled {
			refusal = nil
			return true
		}
		if !s.log.Status().Level {
			return false // an old ledger may not know the newsroom, or the client
		}
		if refusal == nil && !queued {
			select {
			case s.enrolments <- e:
				queued = true
			default:
			}
		}
		return refusal != nil
	})
	return refusal, err
}

// postEnrolments posts the enrolments that sessions have checked, in batches.
func (s *server) postEnrolments(ctx context.Context) {
	for wait.For(ctx, tick) {
		batch := make([]federation.Enrolment, min(len(s.enrolments), ledger.MaxEnrolments))
		for i := range batch {
			batch[i] = <-s.enrolments
		}
		if len(batch) > 0 {
			s.post(ledger.Enrol{Enrolments: batch})
			// Each costs the log three signature checks, one after another. A whole crowd
			// that joined at once would stall it, so seven servers leave it half of its time.
			wait.For(ctx, time.Duration(len(batch))*2*time.Millisecond)
		}
	}
}
