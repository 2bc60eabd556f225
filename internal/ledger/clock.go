package ledger

import (
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// The log's time only grows, so clocks that were once far ahead would hold it there. Five servers can
// therefore set the ledger's time back. The log's time then stays ahead of the ledger's by an offset,
// which every server adds to its clock when it votes in the log. See docs/protocol/ledger.md, "Setting the time back".
const (
	// MaxClockLead is how far the ledger's time may be ahead of a clock before that server objects.
	MaxClockLead = 30 * time.Second
	// clockVoteLife keeps votes from different troubles from adding up.
	clockVoteLife = time.Minute
)

// A ClockVote says that the ledger's time is far ahead of the server's clock.
type ClockVote struct {
	Offset  uint64    // the ledger's, so that no vote counts for a second setting
	Clock   time.Time // the server's
	Expires time.Time // by the ledger's time
}

// clockState is the ledger's part in setting the time back.
type clockState struct {
	clockVotes pendingVotes[ClockVote]
	offset     uint64 // the log's time less the ledger's, in milliseconds
	freshRound uint64 // the first whose terms were made after the last setting
}

func (s *clockState) serialize(c *coder.Coder) {
	c.Uint64(&s.offset)
	c.Uint64(&s.freshRound)
	for n := 1; n <= federation.Size; n++ {
		s.clockVotes.serialize(c, n, 1)
	}
}

func (ClockVote) kind() uint8 { return 19 }

func (e ClockVote) serialize(c *coder.Coder) Statement {
	c.Uint64(&e.Offset)
	c.Time(&e.Clock)
	c.Time(&e.Expires)
	return e
}

// SameMotion is always true: the votes need not agree on the time.
func (ClockVote) SameMotion(ClockVote) bool { return true }

func (e ClockVote) expiry() time.Time { return e.Expires }

func (e ClockVote) check(l *Ledger, from int) error {
	if e.Offset != l.offset || l.now.Sub(e.Clock) <= MaxClockLead || e.Expires.Sub(l.now) > clockVoteLife {
		return errNoEffect
	}
	return effectIf(l.clockVotes.check(e, from, l.now) == nil)
}

// apply takes the middle of five clocks, which lies between two honest ones. The deadlines of the open
// rounds are in records already, and cannot change. So those rounds close with no voucher, and are never opened.
func (e ClockVote) apply(l *Ledger, from int) {
	if !l.clockVotes.cast(e, from).quorum() {
		return
	}
	votes := slices.Concat(l.clockVotes[:]...)
	slices.SortFunc(votes, func(a, b ClockVote) int { return a.Clock.Compare(b.Clock) })
	now := votes[federation.Faulty].Clock
	l.clockState = clockState{
		offset: l.offset + uint64(l.now.UnixMilli()-now.UnixMilli()), freshRound: l.firstRound + uint64(len(l.rounds)),
	}
	l.now, l.keyQuorumAt = now, time.Time{}
	for i, r := range l.rounds[l.numClosed:] {
		if !l.inNextEra(l.firstRound + uint64(l.numClosed+i)) {
			r.closeVotes.abort()
		}
	}
}

// Now returns the ledger's time.
func (l *Ledger) Now() time.Time { return l.now }

// LogTime returns what a server whose clock shows t tells the log.
func (l *Ledger) LogTime(t time.Time) time.Time {
	return time.Unix(t.Unix()+int64(l.offset/1000), int64(t.Nanosecond())+int64(l.offset%1000)*1e6)
}

// VoteLead returns how far the time by which operators' votes lapse is ahead of the ledger's. That time is the
// log's, which is never set back, so no vote that has lapsed can count again.
func (l *Ledger) VoteLead() (milliseconds int64) { return int64(l.offset) }

// voteTime returns the time by which operators' votes lapse.
func (l *Ledger) voteTime() time.Time { return time.UnixMilli(l.now.UnixMilli() + l.VoteLead()) }

// ClockVote returns the vote of a server whose clock shows t, and whether to submit it.
func (l *Ledger) ClockVote(server int, t time.Time) (vote ClockVote, due bool) {
	vote = ClockVote{l.offset, time.UnixMilli(t.UnixMilli()).UTC(), l.now.Add(clockVoteLife)}
	return vote, l.checkStatement(Signed{server, vote}) == nil
}
