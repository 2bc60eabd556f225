package session

import (
	"errors"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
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

	ErrOtherVersion = errors.New("some servers run another version of Lanternwall than this program: ask your newsroom which version to use")

	errExpired = errors.New("this client has been away for long: leave it running, and it will rejoin")
	errStalled = errors.New("the federation is stalled: try again later")

	// Refusals are the reasons for which a server may refuse an enrolment.
	Refusals = map[wire.Reason]error{
		wire.Invalid: ErrInvalid, wire.NoQuota: ErrInvalid, wire.TooManyRanges: ErrInvalid, wire.Used: ErrUsed,
		wire.NewsroomSuspended: ErrSuspended, wire.Cancelled: ErrCancelled, wire.NoRoom: ErrNoRoom,
	}
)

// StatusError returns why a server says that it cannot serve the client, or nil.
func StatusError(m *wire.Status) error {
	switch {
	case m.Standing == federation.Excluded:
		return ErrExcluded
	case m.Standing == federation.Removed:
		return ErrRemoved
	case m.Stalled: // its ledger may be old, and only the two standings above last for good
		return errStalled
	case m.Standing == federation.Suspended:
		return ErrSuspended
	case m.Standing == federation.Expired:
		return errExpired
	}
	return nil
}
