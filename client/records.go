package client

import (
	"time"

	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// This file fetches and verifies rounds (docs/protocol.md, "Following the bulletin").

// maySkip reports whether the client may pass over records. It may not pass over
// one for a round in which it made a header, with a post or without.
func (s *session) maySkip() bool { return s.want >= s.state.Outbox.Unused() }

// follow asks a link for the records that the client needs. After an absence,
// those are the last two, which carry the terms of the rounds to come.
func (s *session) follow(l *link) {
	if l.status.Standing == wire.Unknown || !l.owed.IsZero() || l.invited {
		return // nothing may come between an offer and its body
	}
	from := s.want
	if s.maySkip() {
		from = max(from, max(l.status.Next, 2)-2)
	}
	if !l.following || from > max(l.from, s.want) {
		l.following, l.from = true, from
		l.send(&wire.Follow{From: from})
	}
}

// askForLateRecord asks two other servers for a record that is overdue, so that
// one of the three asked is honest.
func (s *session) askForLateRecord() {
	if r := s.round(s.want); r != nil && !s.due(s.local(r.terms.Deadline).Add(r.grace)) || !s.due(s.askAt) {
		return
	}
	if s.entry == nil {
		return // chooseEntry is trying them all
	}
	s.askAt = s.now.Add(s.between(s.period/2, s.period) + s.patience)
	s.dismissHelpers()
	for tried, helpers := 0, 0; tried < len(s.peers) && helpers < 2; tried++ {
		s.asked = (s.asked + 1) % len(s.peers)
		p := s.peers[s.asked]
		if p == s.entry.peer || p.link == nil && p.retry.After(s.now) {
			continue
		}
		if p.link == nil {
			s.connect(p)
		}
		p.link.helper = true
		helpers++
	}
}

func (s *session) dismissHelpers() {
	for _, p := range s.peers {
		if p.link != nil {
			p.link.helper = false
		}
	}
}

func (s *session) onRound(l *link, m *wire.Round) error {
	r, err := record.ParseRound(m.Bytes)
	if err != nil {
		return err
	}
	if skip := s.maySkip() && r.Number > s.want && r.Number == l.from; r.Number != s.want && !skip {
		return nil
	}
	if _, err := r.Verify(s.fed); err != nil {
		return err
	}
	s.want, s.crowd = r.Number+1, r.Participants
	l.spent = 0
	s.judgeEntry(l, r)
	s.settle(r)
	if own := s.round(r.Number); own != nil {
		s.finish(own)
	}

	// The moment is drawn before anything is known of the round's post. If the
	// terms come after it, contribute sends as soon as it has built.
	window := r.Next.Deadline.Add(-s.period)
	s.rounds[r.Number%2] = &round{
		number: r.Number + 2, terms: r.Next, learned: s.now,
		moment: window.Add(s.between(s.period/10, s.period*6/10)),
		grace:  s.between(s.period/2, s.period*3/4),
	}
	if s.round(s.want) == nil {
		s.rounds[s.want%2] = nil // passed over
	}

	// An old record is no reason to trust its sender: a liar could drip the whole
	// archive, and so keep the client from ever asking anyone else.
	if s.local(r.Next.Deadline).Before(s.now) {
		return nil
	}
	// A helper stays on while the client is catching up through it.
	if s.askAt = s.now.Add(s.patience); s.want >= l.status.Next {
		s.dismissHelpers()
	}
	return nil
}

// judgeEntry shuns the server through which the client missed a published round,
// or which has let three records in a row come from others.
func (s *session) judgeEntry(from *link, r *record.Round) {
	if from.outrun = 0; s.fit(from) {
		from.peer.failures = 0
	}
	if own := s.round(r.Number); own != nil && own.first != nil && !own.saved && r.Outcome == record.Published {
		s.shun(own.first)
	}
	if l := s.entry; l != nil && l != from {
		if l.outrun++; l.outrun >= 3 {
			s.shun(l.peer)
		}
	}
}

// settle tells the outbox of a verified record. It is the only way in which a
// post is ever sent again.
func (s *session) settle(r *record.Round) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.events.add(Event{Kind: Verified, Round: r.Number, Record: r})
	id, published := s.state.Outbox.Settle(&r.Record)
	e := Event{Kind: Retry, Post: PostID(id), Round: r.Number}
	switch own := s.round(r.Number); {
	case id == 0:
		return
	case published:
		e.Kind = Published
	case r.Outcome != record.Published:
		e.Why = r.Outcome.Reason()
	case r.Unrecovered > 0 && (own == nil || own.saved):
		e.Why = "other posts jammed its cells in the table"
	default:
		e.Why = "it did not reach five servers before the round closed"
	}
	s.events.add(e)
}

// A round is one whose terms are known, and whose record is not.
type round struct {
	number  uint64
	terms   record.Terms
	learned time.Time     // when the terms arrived
	moment  time.Time     // when to send, by the federation's clock
	grace   time.Duration // how long after the deadline the record is late
	attempt
}

func (s *session) round(number uint64) *round {
	if r := s.rounds[number%2]; r != nil && r.number == number {
		return r
	}
	return nil
}
