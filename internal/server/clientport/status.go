package clientport

import (
	"errors"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/wire"
)

var errLostStanding = errors.New("the client has lost its standing")

// A statusSender tells clients their standing, the server's state and other servers' moves.
type statusSender struct {
	replica  *replica.Replica
	archive  Archive
	notifier *Notifier
	slots    *slotTable
	now      func() time.Time
}

// send sends a client its status, if the status has changed.
//
// It also gives a client in good standing its connection slot. Other clients stay among
// the unauthenticated connections. Otherwise neither excluding nor suspending them would
// free their slots.
func (st *statusSender) send(s *session) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	status := &wire.Status{Next: st.archive.NextRound(), Stalled: st.notifier.Stalled(), Now: uint64(st.now().UnixMilli())}
	st.replica.View(func(l *ledger.Ledger) {
		status.Client, status.Standing = l.Lookup(s.key)
		if status.Standing == federation.Expired {
			status.Ticket = l.Ticket()
		}
	})
	// Moves are read after the standing, so that a client that hears of its enrolment has
	// heard of every earlier move.
	if err := st.sendMoves(s); err != nil {
		return err
	}
	last := s.lastStatus
	if last != nil && last.Standing == status.Standing && last.Stalled == status.Stalled &&
		last.Client == status.Client && last.Ticket == status.Ticket {
		return nil
	}
	st.replica.View(func(l *ledger.Ledger) { status.Last = l.LastAdmission(s.key) }) // only now, since it may be slow
	lostStanding := s.slot != nil && (status.Standing != federation.Enrolled || status.Client != last.Client)
	if status.Standing == federation.Enrolled && s.slot == nil {
		s.slot = st.slots.acquire(status.Client, s.disconnect)
		s.limiter = s.slot.messages
		s.markAuthenticated(s.slot.clientState)
	}
	s.lastStatus = status
	err := s.conn.Send(status)
	if lostStanding {
		return errLostStanding
	}
	return err
}

// sendMoves tells a client of each move in the log, once. The caller holds s.mu.
func (st *statusSender) sendMoves(s *session) error {
	for i, addresses := range st.replica.Moves() {
		if addresses.Version > s.moveVersions[i] {
			s.moveVersions[i] = addresses.Version
			if err := s.conn.Send(wire.NewMoved(i+1, addresses)); err != nil {
				return err
			}
		}
	}
	return nil
}
