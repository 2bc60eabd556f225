package session

import (
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// This file fetches and verifies rounds (docs/protocol.md, "Following the bulletin").

// A round is one whose terms are known, and whose record is not.
type round struct {
	number  uint64
	terms   record.Terms
	learned time.Time     // when the terms arrived
	moment  time.Time     // when to send, by the federation's clock
	grace   time.Duration // how long after the deadline the record is late
	attempt
}

// round returns the round with that number, or nil.
func (s *Session) round(number uint64) *round {
	if r := s.rounds[number%2]; r != nil && r.number == number {
		return r
	}
	return nil
}

// deadline returns a round's deadline by this machine's clock.
func (s *Session) deadline(r *round) time.Time { return s.local(r.terms.Deadline) }

// maySkip reports whether the client may pass over records. It may not pass over
// one for a round in which it made a header, with a post or without.
func (s *Session) maySkip() bool { return s.want >= s.queue.Unused() }

// follow asks a link for the records that the client needs. After an absence,
// those are the last two, which carry the terms of the rounds to come.
func (s *Session) follow(l *Link) {
	if l.callsUs(wire.Unknown) || l.exchange != idle {
		return // nothing may come between an offer and its body
	}
	from := s.want
	if s.maySkip() {
		from = max(from, max(l.status.Next, 2)-2)
	}
	if !l.following || from > max(l.from, s.want) {
		l.following, l.from = true, from
		l.socket.Send(&wire.Follow{From: from})
	}
}

// onRound takes in the next record, or the one that the client asked to skip to.
func (s *Session) onRound(l *Link, m *wire.Round) error {
	encoded, err := l.inflater.Inflate(m, record.MaxRound)
	if err != nil {
		return err
	}
	r, err := record.ParseRound(encoded)
	if err != nil {
		return err
	}
	skippedTo := s.maySkip() && r.Number > s.want && r.Number == l.from
	if r.Number != s.want && !skippedTo {
		return nil
	}
	if _, err := r.Verify(s.fed); err != nil {
		return err
	}
	s.want, s.crowd = r.Number+1, r.Participants
	l.messages = 0
	// Every server is let off a copy, and a chunk for TLS and the round's receipt. Or
	// liars who came first with each record could have honest servers shunned.
	for _, p := range s.peers {
		p.waste, p.deflated = max(p.waste-len(encoded)-Chunk, 0), 0
	}
	s.judgeEntry(l, r)
	s.queue.Settle(r, s.whyMissing(r))
	if own := s.round(r.Number); own != nil {
		s.finish(own)
	}
	s.learnTerms(r.Number+2, r.Next)

	// An old record is no reason to trust its sender: a liar could drip the whole
	// archive, and so keep the client from ever asking anyone else.
	if current := !s.local(r.Next.Deadline).Before(s.now); current {
		s.askAt = s.now.Add(s.patience)
		// A helper may have one more, since two records can be current. If its word
		// kept it any longer, a liar could stay, and outrun each honest entry in turn.
		if s.want >= l.status.Next || s.helped {
			s.dismissHelpers()
		}
		s.helped = true
	}
	return nil
}

// whyMissing says why a post that was sent in a round would not be in its record.
func (s *Session) whyMissing(r *record.Round) string {
	switch own := s.round(r.Number); {
	case r.Outcome != record.Published:
		return r.Outcome.Reason()
	case r.Unrecovered > 0 && (own == nil || own.saved):
		return "other posts jammed its cells in the table"
	}
	return "it did not reach five servers before the round closed"
}

// learnTerms starts a round. Its moment is drawn before anything is known of its
// post. If the terms come after the moment, the client sends as soon as it has built.
func (s *Session) learnTerms(number uint64, terms record.Terms) {
	opens := terms.Deadline.Add(-s.period)
	s.rounds[number%2] = &round{
		number: number, terms: terms, learned: s.now,
		moment: opens.Add(s.between(s.period/10, s.period*6/10)),
		grace:  s.between(s.period/2, s.period*3/4),
	}
	if s.round(s.want) == nil {
		s.rounds[s.want%2] = nil // passed over
	}
}

// recordIsLate reports whether it is time to ask others for the next record.
func (s *Session) recordIsLate() bool {
	if r := s.round(s.want); r != nil && !s.due(s.deadline(r).Add(r.grace)) {
		return false
	}
	return s.due(s.askAt)
}

// askForLateRecord makes helpers of two more servers, so that one of the three
// asked is honest. Without an entry, chooseEntry is trying them all already.
func (s *Session) askForLateRecord() {
	if !s.recordIsLate() || s.entry == nil {
		return
	}
	s.askAt = s.now.Add(s.between(s.period/2, s.period) + s.patience)
	s.dismissHelpers()
	s.helped = false
	for tried, helpers := 0, 0; tried < len(s.peers) && helpers < federation.Faulty; tried++ {
		s.asked = (s.asked + 1) % len(s.peers)
		p := s.peers[s.asked]
		if p == s.entry.peer || p.link == nil && p.backedOff(s.now) {
			continue
		}
		if p.link == nil {
			s.connect(p)
		}
		p.link.helper = true
		helpers++
	}
}

func (s *Session) dismissHelpers() {
	for _, p := range s.peers {
		if p.link != nil {
			p.link.helper = false
		}
	}
}
