package server

import (
	"context"
	"errors"

	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file answers expired members and newsrooms. See "Members" in docs/protocol.md.

// rejoin puts a member's return in the log, and tells the member the outcome.
func (c *session) rejoin(ctx context.Context, m *wire.Rejoin) error {
	if !m.Verify(c.s.fed) {
		return c.conn.Send(&wire.Refusal{Reason: wire.Invalid})
	}
	refusal, err := c.s.propose(ctx, func(l *ledger.Ledger) (bool, error) { return true, l.CanRejoin(m.RejoinRequest) },
		func() bool { return offer(c.s.returns, m.RejoinRequest) })
	switch {
	case err != nil:
		return err
	case errors.Is(refusal, ledger.ErrFull):
		return c.refuse(refusal)
	}
	return c.sendStatus() // it is back, or its standing says why not
}

// cancel puts a newsroom's cancellation in the log, and waits until it is there.
func (c *session) cancel(ctx context.Context, m *wire.Cancel) error {
	if !m.Verify(c.s.fed) {
		return c.conn.Send(&wire.Refusal{Reason: wire.Invalid})
	}
	refusal, err := c.s.propose(ctx, func(l *ledger.Ledger) (bool, error) { return l.CanCancel(m.Cancellation) },
		func() bool { return offer(c.s.cancellations, m.Cancellation) })
	switch {
	case err != nil:
		return err
	case refusal != nil:
		return c.refuse(refusal)
	}
	return c.conn.Send(&wire.Done{})
}

// sendFates answers only the newsroom itself: when an invitation was used is not public.
func (c *session) sendFates(ctx context.Context, m *wire.WantInvitationStates) error {
	if err := c.s.replica.changed.Await(ctx, func() bool { return c.s.log.Status().CaughtUp }); err != nil {
		return err
	}
	var reply wire.Message = &wire.Refusal{Reason: wire.NoQuota}
	c.s.replica.view(func(l *ledger.Ledger) {
		if n, fates, known := l.InvitationStates(c.key, m.First, m.Count); known {
			reply = &wire.InvitationStates{Quota: n.Quota, Suspended: n.Suspended, States: fates}
		}
	})
	return c.conn.Send(reply)
}

// removals returns what the public is shown of the members that have been removed.
func (s *server) removals() (all any) {
	s.replica.view(func(l *ledger.Ledger) { all = l.Removals() })
	return all
}
