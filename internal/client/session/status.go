package session

import (
	"errors"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// What keeps a client out of rounds.
var (
	ErrUnreachable = errors.New("no server can be reached: check the network, and the proxy if there is one")
	ErrExcluded    = errors.New("this client was excluded for a malformed table: ask your newsroom for a new invitation")
	ErrRemoved     = errors.New("the operators have removed this client: ask your newsroom why, and for a new invitation")
	ErrNoRoom      = errors.New("the federation has as many members as it can: tell your newsroom, and try again later")
	ErrSuspended   = errors.New("the newsroom that invited you is suspended: ask it what to do")
	ErrUsed        = errors.New("the invitation has already been used: ask your newsroom for another")
	ErrCancelled   = errors.New("the invitation has been cancelled: ask your newsroom for another")
	ErrInvalid     = errors.New("the federation does not accept the invitation: ask your newsroom whether its quota covers it, or for another")

	errExpired = errors.New("this client has been away for long: leave it running, and it will rejoin")
	errStalled = errors.New("the federation is stalled: try again later")

	// Refusals are the reasons for which a server may refuse an enrolment.
	Refusals = map[wire.Reason]error{
		wire.Invalid: ErrInvalid, wire.Used: ErrUsed, wire.NoQuota: ErrInvalid, wire.NewsroomSuspended: ErrSuspended, wire.Cancelled: ErrCancelled,
		wire.NoRoom: ErrNoRoom, wire.TooManyRanges: ErrInvalid,
	}
)

// StatusError returns why a server says that it cannot serve the client, or nil.
func StatusError(m *wire.Status) error {
	switch {
	case m.Standing == federation.Excluded:
		return ErrExcluded
	case m.Standing == federation.Removed:
		return ErrRemoved
	case m.Standing == federation.Suspended:
		return ErrSuspended
	case m.Stalled:
		return errStalled
	case m.Standing == federation.Expired:
		return errExpired
	}
	return nil
}

// Status is how a session is doing. The fields are those of the public client.Status.
type Status struct {
	Enrolled, Stalled bool
	Number            uint32
	Entry, Crowd      int
	Problem           error
	Round             uint64
	Terms             record.Terms
	UploadAt, CutOff  time.Time
	ClockError        time.Duration

	// BuildCutOff is not public. It is what the queue will be given to build the round of Moment.
	BuildCutOff time.Time
}

func (s *Session) status() Status {
	s.enrolled = s.enrolled || s.fit(s.entry)
	next := Status{Enrolled: s.enrolled, Number: s.number, Crowd: s.crowd, ClockError: s.offset}
	next.Stalled, next.Problem = s.diagnose()
	if s.entry != nil {
		next.Entry = s.entry.peer.server
	}
	// If both rounds are still open, the earlier one is shown.
	for _, r := range []*pendingRound{s.round(s.want + 1), s.round(s.want)} {
		if r != nil && !s.due(s.cutOffOf(r)) {
			next.CutOff = r.terms.Deadline.Add(-s.cutOff)
		}
		if r != nil && !s.due(s.deadline(r)) {
			next.Round, next.Terms = r.number, r.terms
			if s.unbuilt(r) {
				next.UploadAt, next.BuildCutOff = r.uploadAt, s.cutOffOf(r)
			}
		}
	}
	return next
}

// diagnose says what is wrong, believing no fewer than three servers.
func (s *Session) diagnose() (stalled bool, problem error) {
	count := make(map[error]int)
	for _, p := range s.peers {
		count[s.recentTrouble(p)]++
	}
	if s.entry == nil && count[ErrUnreachable] >= federation.Quorum {
		return false, ErrUnreachable
	}
	problem = s.diskErr
	if !s.fit(s.entry) {
		stalled = count[errStalled] > 0 && count[errStalled]+count[ErrUnreachable] >= MinAgreeing
		for _, err := range []error{ErrNoRoom, ErrInvalid, ErrCancelled, ErrUsed, ErrSuspended, ErrExcluded, ErrRemoved} {
			if count[err] >= MinAgreeing {
				problem = err
			}
		}
	}
	// An entry that claims to be well cannot hide a stall for long. But a record is
	// not overdue for the time in which the client was not there to take it.
	if r := s.round(s.want); r != nil && s.entry != nil && s.due(s.deadline(r).Add(2*s.period)) {
		stalled = stalled || s.due(r.learnedAt.Add(2*s.period)) && s.due(s.woke.Add(s.period))
	}
	return stalled, problem
}
