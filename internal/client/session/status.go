package session

import (
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/record"
)

// Status is how a session is doing. The fields are those of the public client.Status.
type Status struct {
	Enrolled, Stalled bool
	Alone             bool
	Number            uint32
	Entry, Crowd      int
	Problem           error
	Round             uint64
	Terms             record.Terms
	UploadAt, CutOff  time.Time
	RoundEnds         time.Time
	ClockError        time.Duration
	Visit             Visit

	// These are not public. They are what [Queue.Build] will be given for the round of UploadAt.
	BuildCutOff time.Time
	BuildRound  uint64

	Newest  *record.Brief         // of the latest record, or nil; not public either
	Sampled [federation.Size]bool // nor are the servers that the last check for drift had a link to
}

// A reporter makes the session's Status from the other parts.
type reporter struct {
	*timing
	clock      *clock
	schedule   *schedule
	membership *membership
	servers    *serverPool
	entry      *entryChooser
	clockSync  *clockSync
	copies     *copyFinder
	uploader   *uploader
	follower   *follower
	visitor    *visitor

	enrolled bool // the client's number was confirmed at the start, or it has had a usable entry since

	hadUsable   bool      // at the end of the last step
	usableUntil time.Time // the last step that began with a usable entry
}

func (r *reporter) status() Status {
	r.enrolled = r.enrolled || r.entry.hasUsable()
	if r.hadUsable {
		r.usableUntil = r.clock.now
	}
	r.hadUsable = r.entry.hasUsable()
	s := Status{
		Enrolled: r.enrolled, Number: r.membership.number, Crowd: r.follower.crowd(), ClockError: r.clock.offset,
		Newest: r.follower.last, Sampled: r.clockSync.sampled,
	}
	s.Alone = r.servers.count(func(p *peer) bool { return p.link != nil }) == 0
	s.Visit, s.RoundEnds = r.visitor.stage()
	s.Stalled, s.Problem = r.diagnose()
	if entry := r.servers.entry; entry != nil && !entry.replyIsLate(r.clock) && !(s.Problem == ErrUnreachable && r.entryIsSilent()) {
		s.Entry = entry.peer.server
	}
	// If both rounds are still open, the earlier one is shown.
	for _, round := range []*pendingRound{r.schedule.round(r.schedule.next + 1), r.schedule.nextRound()} {
		if round != nil && !r.clock.due(r.schedule.cutOffOf(round)) {
			s.CutOff = r.cutOff(round.terms)
		}
		if round != nil && !r.clock.due(r.schedule.deadlineOf(round)) {
			s.Round, s.Terms = round.number, round.terms
			if !r.uploader.mayHaveBuilt(round.number) {
				s.UploadAt, s.BuildCutOff, s.BuildRound = round.uploadAt, r.schedule.cutOffOf(round), round.number
			}
		}
	}
	if r.visitor.isAway() {
		s.BuildCutOff = time.Time{} // any post can still be cancelled
	}
	return s
}

// diagnose says what is wrong. It believes a claim only if three servers make it.
func (r *reporter) diagnose() (stalled bool, problem error) {
	count := make(map[error]int)
	for _, p := range r.servers.peers {
		// A client with a usable entry does not hear of recoveries. So what it heard before it lost that
		// entry may be long over, and servers that had trouble in turn must not add up.
		if r.hadUsable || !p.troubleAt.Before(r.usableUntil) {
			count[r.servers.recentTrouble(p)]++
		}
	}
	// Such a server is out of reach for every other rule, so the client keeps trying it.
	otherVersions := r.servers.count(func(p *peer) bool { return p.otherVersion && r.servers.recentTrouble(p) != nil })
	if otherVersions >= MinAgreeing && !r.entry.hasUsable() {
		return false, ErrOtherVersion
	}
	hasEntry := r.servers.entry != nil
	_, needsOthers := r.copies.awaited()
	if (!hasEntry || needsOthers || r.entryIsSilent()) && count[ErrUnreachable] >= federation.Quorum {
		return false, ErrUnreachable
	}
	problem = r.uploader.buildErr
	if !r.entry.hasUsable() {
		stalled = count[errStalled] > 0 && count[errStalled]+count[ErrUnreachable] >= MinAgreeing
		refusals := []error{ErrNoRoom, ErrInvalid, ErrCancelled, ErrUsed, ErrSuspended, ErrExcluded, ErrRemoved}
		for _, err := range refusals {
			if count[err] >= MinAgreeing {
				problem = err
			}
		}
	}
	// An entry that claims to be well cannot hide a stall for long. But a record is not overdue
	// for the time in which the client was not there to receive it.
	next := r.schedule.nextRound()
	if next != nil && hasEntry && r.clock.due(r.schedule.deadlineOf(next).Add(2*r.period)) {
		hasArrived := !r.long || r.clock.due(r.servers.entry.openedAt.Add(r.longTimeout))
		stalled = stalled || r.clock.due(next.learnedAt.Add(2*r.period)) && r.clock.due(r.clock.resumedAt.Add(r.period)) && hasArrived
	}
	return stalled, problem
}

// entryIsSilent reports whether the entry has long said nothing of an upload or a probe. By itself that may mean only a slow log.
func (r *reporter) entryIsSilent() bool {
	entry := r.servers.entry
	return entry.replyIsLate(r.clock) || entry.owesReply && !entry.hasOffer && r.clock.due(entry.askedAt.Add(r.longTimeout))
}
