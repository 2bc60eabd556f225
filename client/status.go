package client

import (
	"cmp"
	"time"

	"github.com/lanternwall/lanternwall/internal/client/session"
	"github.com/lanternwall/lanternwall/record"
)

// What keeps a client out of rounds. See [Status.Problem] and [Join].
var (
	ErrUnreachable = session.ErrUnreachable // no server can be reached
	ErrExcluded    = session.ErrExcluded    // the client sent a malformed table
	ErrRemoved     = session.ErrRemoved     // five operators have removed it
	ErrNoRoom      = session.ErrNoRoom      // every number is taken
	ErrSuspended   = session.ErrSuspended   // its newsroom is suspended
	ErrUsed        = session.ErrUsed        // the invitation has been used
	ErrCancelled   = session.ErrCancelled   // the invitation has been cancelled
	ErrInvalid     = session.ErrInvalid     // the invitation is not accepted

	ErrOtherVersion = session.ErrOtherVersion // three servers or more run another version of the protocol
)

// A Visit says how far the client is with the round that is filling, if rounds last over a minute. The client
// then connects once in each round, and hangs up by itself.
type Visit = session.Visit

// The stages of a visit. After either of the last two, the client may be stopped until the next round.
const (
	Pausing  = session.Pausing  // it dials nobody yet, so that its owner can cancel a post
	Entering = session.Entering // it is getting into the round
	Entered  = session.Entered  // it has the round's receipts
	Unsure   = session.Unsure   // an earlier run or another folder made the round's one submission, and there are no receipts; or a write failed
)

// Status is how the client is doing. None of it depends on the queue.
type Status struct {
	Enrolled bool
	Number   uint32 // the client's number in the ledger, if Enrolled; it changes after a long absence
	Entry    int    // the server it is connected to, from 1 to 7; 0 if none, or if that one is late with a reply
	Alone    bool   // it has no connection and is dialling nobody, so no server can time what it does
	Proxied  bool
	Reads    bool // it is sent every round's posts

	// Stalled means that the federation is publishing nothing for now.
	Stalled bool
	// Problem is anything else that keeps the client out of rounds, or from saving. It keeps trying.
	Problem error

	// Round is the round that is now filling, if Terms has a deadline. The next table leaves at
	// UploadAt, if that time is known.
	Round    uint64
	Terms    record.Terms
	UploadAt time.Time
	// CutOff, if it is known, is the next cut-off. A round takes only posts that were
	// accepted before its cut-off, which is the same for every client.
	CutOff time.Time

	// Guards are the guards that [Client.Post] uses. Newcomer is how many more rounds a post with
	// the newcomer's wait is held for.
	Guards   Guards
	Newcomer int

	// Visit is empty unless rounds are long. Once the visit is over, RoundEnds is when its round closes, and the next begins.
	Visit     Visit
	RoundEnds time.Time

	// GraceUntil ends the owner's time to cancel, which lasts two periods from each start or wake. A post
	// that is [Waiting.Found] goes in no round whose cut-off is earlier. It is zero without [Config.Autosave].
	// With long rounds it is the end of [Pausing] instead, and such a post may go in that visit.
	GraceUntil time.Time
	// Interrupted means that the last run autosaved, and ended without its last write, as when a tab is
	// closed. A post or a Cancel of its last few seconds may be lost.
	Interrupted bool

	Crowd          int           // participants in the last round verified; 0 if it counted none, as when an era opens
	ClockError     time.Duration // add it to this machine's time to get the servers'
	Sent, Received int64         // bytes, since Open
}

// Status returns the client's status.
func (c *Client) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.currentStatus()
}

func (c *Client) currentStatus() Status {
	s := c.status
	s.Sent, s.Received = c.sent.Load(), c.received.Load()
	s.Guards, s.Newcomer = c.guards, c.state.Outbox.WaitAt(s.Round)
	s.GraceUntil = c.graceUntil
	s.Problem = cmp.Or(c.autosaveErr, s.Problem)
	return s
}

// updateStatus brings the public Status up to date.
func (c *Client) updateStatus(s session.Status) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.status
	c.status = Status{
		Enrolled: s.Enrolled, Number: s.Number, Entry: s.Entry, Proxied: old.Proxied, Reads: old.Reads, Interrupted: old.Interrupted,
		Alone: s.Alone, Stalled: s.Stalled, Problem: s.Problem,
		Round: s.Round, Terms: s.Terms, UploadAt: s.UploadAt, CutOff: s.CutOff,
		Crowd: s.Crowd, ClockError: s.ClockError, Visit: s.Visit, RoundEnds: s.RoundEnds,
	}
	c.buildCutOff, c.buildRound = s.BuildCutOff, s.BuildRound
	if c.status.differsFrom(old) {
		c.events.add(Event{Kind: Changed})
	}
}

// differsFrom reports whether s differs enough from old for a [Changed] event.
func (s Status) differsFrom(old Status) bool {
	return s.Enrolled != old.Enrolled || s.Entry != old.Entry || s.Stalled != old.Stalled || s.Problem != old.Problem ||
		s.Round != old.Round || !s.UploadAt.Equal(old.UploadAt) || !s.CutOff.Equal(old.CutOff) ||
		s.ClockError != old.ClockError || s.Visit != old.Visit
}
