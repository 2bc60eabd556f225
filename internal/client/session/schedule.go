package session

import (
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/record"
)

// A schedule knows which record comes next, and the times of the rounds that are pending.
type schedule struct {
	*timing
	clock  *clock
	jitter jitter
	fed    *federation.Federation

	next   uint64           // the round of the next record
	rounds [2]*pendingRound // each at its number modulo 2, or nil
}

// A pendingRound has its terms, but the client does not yet have its record.
type pendingRound struct {
	number    uint64
	terms     record.Terms // without the sealing keys
	keysHash  [32]byte
	learnedAt time.Time     // when the terms arrived
	uploadAt  time.Time     // by the federation's clock
	grace     time.Duration // how long after the deadline the record is late
}

// round returns the pending round with that number, or nil.
func (s *schedule) round(number uint64) *pendingRound {
	if r := s.rounds[number%2]; r != nil && r.number == number {
		return r
	}
	return nil
}

// nextRound returns the round of the next record, or nil if its terms are not known.
func (s *schedule) nextRound() *pendingRound { return s.round(s.next) }

// deadlineOf returns a round's deadline by this machine's clock.
func (s *schedule) deadlineOf(r *pendingRound) time.Time { return s.clock.local(r.terms.Deadline) }

// cutOffOf returns a round's cut-off by this machine's clock.
func (s *schedule) cutOffOf(r *pendingRound) time.Time { return s.clock.local(s.cutOff(r.terms)) }

// isReady reports whether a long round has begun, and the client has every record that all who take part in it must have.
func (s *schedule) isReady(r *pendingRound) bool {
	return !s.long || s.next+s.lag > r.number && s.hasBegun(r)
}

func (s *schedule) hasBegun(r *pendingRound) bool { return s.clock.due(s.deadlineOf(r).Add(-s.length)) }

// learnTerms adds the round that a record announces. Its upload time is drawn before anything is known of its post.
// If the terms come after that time, the client uploads as soon as it has built.
func (s *schedule) learnTerms(announcing *record.Record) {
	number, terms := announcing.Number+2, announcing.Next
	if terms.None() || number < s.fed.LastSuccession().First {
		s.rounds[number%2] = nil // the round's era is yet to open, or is over
		return
	}
	r := &pendingRound{
		number: number, terms: terms, keysHash: announcing.KeysHash(s.fed), learnedAt: s.clock.now,
		uploadAt: s.cutOff(terms).Add(s.jitter.between(0, s.spread)),
		grace:    s.jitter.between(s.period/2, s.period*3/4),
	}
	s.rounds[number%2] = r
	if s.nextRound() == nil {
		s.rounds[s.next%2] = nil // this round was skipped
	}
}
