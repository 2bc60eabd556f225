package client

import (
	"errors"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// What keeps a client out of rounds. See [Status.Problem] and [Join].
var (
	ErrUnreachable = errors.New("no server can be reached: check the network, and the proxy if there is one")
	ErrExcluded    = errors.New("this client was excluded for a malformed table: ask your newsroom for a new invitation")
	ErrSuspended   = errors.New("the newsroom that invited you is suspended: ask it what to do")
	ErrUsed        = errors.New("the invitation has already been used: ask your newsroom for another")
	ErrInvalid     = errors.New("the federation does not accept the invitation: ask your newsroom whether its quota covers it, or for another")

	errStalled = errors.New("the federation is stalled: try again later")

	refusals = map[wire.Reason]error{wire.Invalid: ErrInvalid, wire.Used: ErrUsed, wire.NoQuota: ErrInvalid, wire.Withdrawn: ErrSuspended}
)

// complaint returns why a server says that it cannot serve the client, or nil.
func complaint(m *wire.Status) error {
	switch {
	case m.Standing == wire.Excluded:
		return ErrExcluded
	case m.Standing == wire.Suspended:
		return ErrSuspended
	case m.Stalled:
		return errStalled
	}
	return nil
}

// Status is how the client is doing. None of it depends on the queue.
type Status struct {
	Enrolled bool
	Number   uint32 // the client's number in the ledger, if Enrolled
	Entry    int    // the server it is connected to, from 1 to 7, or 0
	Proxied  bool

	// Stalled means that the federation is publishing nothing for now.
	Stalled bool
	// Problem is anything else that keeps the client out of rounds. It keeps trying.
	Problem error

	// Round is the one now filling, if Terms has a deadline. The next table leaves
	// at Moment, if that is known, with any post accepted until just before.
	Round  uint64
	Terms  record.Terms
	Moment time.Time

	Crowd          int           // participants in the last round verified
	ClockError     time.Duration // add it to this machine's time to get the servers'
	Sent, Received int64         // bytes, since Open
}

// Status returns the client's status.
func (c *Client) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.status
	s.Sent, s.Received = c.sent.Load(), c.received.Load()
	return s
}

// report brings the public Status up to date.
func (s *session) report() {
	stalled, problem := s.diagnose()
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.status
	next := Status{
		Enrolled: old.Enrolled || s.fit(s.entry), Number: s.state.Number, Proxied: old.Proxied,
		Stalled: stalled, Problem: problem, Crowd: s.crowd, ClockError: s.offset,
	}
	if s.entry != nil {
		next.Entry = s.entry.peer.server
	}
	// If both rounds are still open, the earlier one is shown.
	for _, r := range []*round{s.round(s.want + 1), s.round(s.want)} {
		if r != nil && !s.due(s.deadline(r)) {
			next.Round, next.Terms = r.number, r.terms
			if s.unbuilt(r) {
				next.Moment = r.moment
			}
		}
	}
	s.status = next
	if next.isNews(old) {
		s.events.add(Event{Kind: Changed})
	}
}

// isNews reports whether s differs enough from old for a [Changed] event.
func (s Status) isNews(old Status) bool {
	return s.Enrolled != old.Enrolled || s.Entry != old.Entry || s.Stalled != old.Stalled || s.Problem != old.Problem ||
		s.Round != old.Round || !s.Moment.Equal(old.Moment) || s.ClockError != old.ClockError
}

// diagnose says what is wrong, believing no fewer than three servers.
func (s *session) diagnose() (stalled bool, problem error) {
	count := make(map[error]int)
	for _, p := range s.peers {
		count[s.recentTrouble(p)]++
	}
	if s.entry == nil && count[ErrUnreachable] >= federation.Quorum {
		return false, ErrUnreachable
	}
	problem = s.diskErr
	if !s.fit(s.entry) {
		stalled = count[errStalled] > 0 && count[errStalled]+count[ErrUnreachable] >= believed
		for _, err := range []error{ErrInvalid, ErrUsed, ErrSuspended, ErrExcluded} {
			if count[err] >= believed {
				problem = err
			}
		}
	}
	// An entry that claims to be well cannot hide a stall for long.
	if r := s.round(s.want); r != nil && s.entry != nil && s.due(s.deadline(r).Add(2*s.period)) {
		stalled = stalled || s.due(r.learned.Add(2*s.period))
	}
	return stalled, problem
}
