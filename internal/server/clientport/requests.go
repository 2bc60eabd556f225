package clientport

import (
	"context"
	"errors"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A requestHandler checks the requests of members and newsrooms, and queues them for the
// log. See "Members" in docs/protocol/ledger.md.
type requestHandler struct {
	fed     *federation.Federation
	replica *replica.Replica
	log     *replica.Log

	enrolments    chan federation.Enrolment
	rejoins       chan federation.RejoinRequest
	cancellations chan federation.Cancellation
}

// enrol puts a client's enrolment in the log, and tells the client the outcome.
func (h *requestHandler) enrol(ctx context.Context, s *session, m *wire.Enrol) error {
	e, err := federation.ParseEnrolment(m.Enrolment)
	if err != nil || !s.client.Key.Equal(e.Client) || e.Verify(h.fed) != nil {
		return s.Send(&wire.Refusal{Reason: wire.Invalid})
	}
	refusal, err := h.awaitOutcome(ctx, func(l *ledger.Ledger) (bool, error) {
		if _, standing := l.Lookup(e.Client); standing != federation.Unknown {
			return false, nil
		}
		return true, l.CanEnrol(e)
	}, func() bool { return tryEnqueue(h.enrolments, e) })
	switch {
	case err != nil:
		return err
	case refusal != nil:
		return s.Send(refusalFor(refusal))
	}
	s.sendStatus(true)
	return nil
}

// rejoin puts an expired member's rejoin request in the log, and tells the member the outcome.
func (h *requestHandler) rejoin(ctx context.Context, s *session, m *wire.Rejoin) error {
	if !m.Verify(h.fed) {
		return s.Send(&wire.Refusal{Reason: wire.Invalid})
	}
	refusal, err := h.awaitOutcome(ctx,
		func(l *ledger.Ledger) (bool, error) { return true, l.CanRejoin(m.RejoinRequest) },
		func() bool { return tryEnqueue(h.rejoins, m.RejoinRequest) })
	switch {
	case err != nil:
		return err
	case errors.Is(refusal, ledger.ErrFull):
		return s.Send(refusalFor(refusal))
	}
	s.sendStatus(true) // the member is back, or its standing says why not
	return nil
}

// cancel puts a newsroom's cancellation in the log, and waits until it is committed.
func (h *requestHandler) cancel(ctx context.Context, s *session, m *wire.Cancel) error {
	if !m.Verify(h.fed) {
		return s.sendAttested(m, &wire.Refusal{Reason: wire.Invalid})
	}
	refusal, err := h.awaitOutcome(ctx,
		func(l *ledger.Ledger) (bool, error) { return l.CanCancel(m.Cancellation) },
		func() bool { return tryEnqueue(h.cancellations, m.Cancellation) })
	switch {
	case err != nil:
		return err
	case refusal != nil:
		return s.sendAttested(m, refusalFor(refusal))
	}
	return s.sendAttested(m, &wire.Done{})
}

// sendInvitationStates answers only the newsroom itself: when an invitation was used is not public.
func (h *requestHandler) sendInvitationStates(ctx context.Context, s *session, m *wire.WantInvitationStates) error {
	if err := h.log.Confirm(ctx); err != nil {
		return err
	}
	var reply wire.Message = &wire.Refusal{Reason: wire.NoQuota}
	h.replica.View(func(l *ledger.Ledger) {
		if newsroom, states, known := l.InvitationStates(s.client.Key, m.First, m.Count); known {
			reply = &wire.InvitationStates{Quota: newsroom.Quota, Suspended: newsroom.Suspended, States: states}
		}
	})
	return s.sendAttested(m, reply)
}

var refusalReasons = map[error]wire.Reason{
	ledger.ErrUsed: wire.Used, ledger.ErrCancelled: wire.Cancelled, ledger.ErrSuspended: wire.NewsroomSuspended,
	ledger.ErrFull: wire.NoRoom, ledger.ErrTooManyRanges: wire.TooManyRanges,
}

// refusalFor returns the message that says why the ledger refuses a request.
func refusalFor(refusal error) *wire.Refusal {
	reason, known := refusalReasons[refusal]
	if !known {
		reason = wire.NoQuota
	}
	return &wire.Refusal{Reason: reason}
}

// awaitOutcome enqueues a request for the log, once. It waits until inspect says that the
// ledger no longer needs the request, or has a reason to refuse it.
func (h *requestHandler) awaitOutcome(
	ctx context.Context, inspect func(*ledger.Ledger) (needed bool, refusal error), enqueue func() bool,
) (refusal, err error) {
	queued := false
	settled := func() bool {
		var needed bool
		caughtUp := h.log.CaughtUp() // first, so that the ledger is at least as new as this says
		h.replica.View(func(l *ledger.Ledger) { needed, refusal = inspect(l) })
		if needed && refusal == nil && caughtUp && !queued {
			queued = enqueue()
		}
		return !needed || refusal != nil
	}
	if err = h.replica.Await(ctx, settled); err != nil || refusal == nil {
		return nil, err
	}
	// An old ledger may not know the newsroom, or the client.
	if err = h.log.Confirm(ctx); err == nil {
		err = h.replica.Await(ctx, settled)
	}
	return refusal, err
}

// submitQueued submits the queued requests until ctx ends, at a pace that leaves the log to the rounds.
func (h *requestHandler) submitQueued(ctx context.Context) {
	for wait.Sleep(ctx, round.Tick) {
		if batch := drain(h.enrolments, ledger.MaxEnrolments); len(batch) > 0 {
			h.log.SubmitPaced(ctx, ledger.Enrol{Enrolments: batch})
		}
		if batch := drain(h.rejoins, ledger.MaxRejoins); len(batch) > 0 {
			h.log.SubmitPaced(ctx, ledger.Rejoin{Requests: batch})
		}
		for _, c := range drain(h.cancellations, 1) {
			h.log.SignAndSubmit(ledger.Cancel{Cancellation: c})
		}
	}
}

// tryEnqueue adds an item to a queue, unless the queue is full.
func tryEnqueue[T any](queue chan T, item T) bool {
	select {
	case queue <- item:
		return true
	default:
		return false
	}
}

// drain takes up to limit items from a queue. Only one goroutine may drain a queue.
func drain[T any](queue chan T, limit int) []T {
	batch := make([]T, min(len(queue), limit))
	for i := range batch {
		batch[i] = <-queue
	}
	return batch
}
