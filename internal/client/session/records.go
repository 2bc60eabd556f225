package session

import (
	"errors"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// This file fetches and verifies rounds (docs/protocol.md, "Following the bulletin").

// An pendingRound is one whose terms are known, and whose record is not.
type pendingRound struct {
	number       uint64
	terms        record.Terms
	learnedAt    time.Time     // when the terms arrived
	uploadAt     time.Time     // when to send, by the federation's clock
	grace        time.Duration // how long after the deadline the record is late
	urgentWindow time.Duration // how long before the cut-off the record before is late, if a retry may hang on it
	hurried      bool          // that hurry has begun
	delivery
}

// round returns the round with that number, or nil.
func (s *Session) round(number uint64) *pendingRound {
	if r := s.rounds[number%2]; r != nil && r.number == number {
		return r
	}
	return nil
}

// deadline returns a round's deadline by this machine's clock.
func (s *Session) deadline(r *pendingRound) time.Time { return s.local(r.terms.Deadline) }

// maySkip reports whether the client may pass over records. It may not pass over
// one for a round in which it made a header, with a post or without.
func (s *Session) maySkip() bool { return !s.mayHaveUsed(s.want) }

// follow asks a link for the records that the client needs. After an absence,
// those are the last two, which carry the terms of the rounds to come.
func (s *Session) follow(l *Link) {
	if l.hasStanding(wire.Unknown) || l.exchange != idle {
		return // nothing may come between an offer and its body
	}
	from := s.want
	if s.maySkip() {
		from = max(from, max(l.status.Next, 2)-2)
	}
	if l.follow != nil && from <= max(l.follow.From, s.want) && (!s.unsettled || l.askedForDigests(from)) {
		return
	}
	l.follow = &wire.Follow{From: from, Chained: s.hasRoundBefore(from)}
	if s.reads {
		l.follow.Detail = wire.Posts
	} else if s.unsettled || s.expectsToNeedDigests(from) {
		l.follow.Detail = wire.Digests
	}
	l.socket.Send(l.follow)
}

func (l *Link) askedForDigests(number uint64) bool {
	return l.follow != nil && l.follow.From == number && l.follow.Detail == wire.Digests
}

func (s *Session) hasRoundBefore(number uint64) bool {
	return s.last != nil && s.last.Record.Number+1 == number
}

// expects reports whether an update is of the next record, or of the one that the
// client asked to skip to, and in a form that it can use. Others are no fault:
// they may answer an earlier Follow, or come after another server's copy.
func (s *Session) expects(l *Link, m *wire.Update) bool {
	skippedTo := s.maySkip() && m.Round > s.want && l.follow != nil && m.Round == l.follow.From
	needsDigests := l.askedForDigests(m.Round) || s.unsettled
	return (m.Round == s.want || skippedTo) && (!m.Chained || s.hasRoundBefore(m.Round)) &&
		(m.Detail != wire.NoDetail || !needsDigests)
}

// onUpdate takes in a record, if it can be settled. If not, the client does nothing
// that depends on it but to ask for the digests, and the record is soon late.
func (s *Session) onUpdate(l *Link, m *wire.Update) error {
	if !s.expects(l, m) {
		return nil
	}
	if hasPosts := m.Detail == wire.Posts || m.Detail == wire.DeflatedPosts; hasPosts != s.reads {
		return errors.New("not the kind of update that was asked for")
	}
	v, err := update.Verify(s.fed, m, s.last)
	if err != nil {
		return err
	}
	result, settled := s.result(v)
	if s.unsettled = !settled; s.unsettled {
		return nil
	}
	r := v.Record
	s.want, s.last, s.crowd = r.Number+1, v.Brief, r.Participants
	l.messages = 0
	s.excuseCopy(len(m.Brief), v.Brief)
	s.judgeEntry(l, r)
	s.queue.Settle(result)
	s.startSearch(l, r)
	if own := s.round(r.Number); own != nil {
		s.finish(own)
	}
	s.learnTerms(r.Number+2, r.Next)

	// An old record is no reason to trust its sender: a liar could drip the whole
	// archive, and so keep the client from ever asking anyone else.
	if current := !s.local(r.Next.Deadline).Before(s.now); current {
		s.askAt = s.now.Add(s.longTimeout)
		// A helper may have one more, since two records can be current. If its word
		// kept it any longer, a liar could stay, and outrun each honest entry in turn.
		if s.want >= l.status.Next || s.helped {
			s.dismissHelpers()
		}
		s.helped = true
	}
	return nil
}

// excuseCopy lets every server off the longest honest copy of a new record, and a
// chunk for TLS, sealing keys and the round's receipt. Or liars who came first with
// each record could have honest servers shunned.
func (s *Session) excuseCopy(briefSize int, brief *record.Brief) {
	details := brief.Listed * record.DigestSize
	if s.reads {
		details = brief.MaxPostBytes()
	}
	for _, p := range s.peers {
		p.excessBytes = max(p.excessBytes-briefSize-details-Chunk, 0)
	}
}

// learnTerms starts a round. Its moment is drawn before anything is known of its
// post. If the terms come after the moment, the client sends as soon as it has built.
func (s *Session) learnTerms(number uint64, terms record.Terms) {
	if terms.None() || number < s.fed.LastSuccession().First {
		s.rounds[number%2] = nil // its era is yet to open, or over
		return
	}
	r := &pendingRound{
		number: number, terms: terms, learnedAt: s.now,
		uploadAt: terms.Deadline.Add(s.between(0, s.spread) - s.cutOff),
		grace:    s.between(s.period/2, s.period*3/4),
	}
	if s.retriesInNextRound() {
		r.urgentWindow = s.between(s.longTimeout, s.longTimeout*5/4) // not all at one instant
	}
	s.rounds[number%2] = r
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

// askForLateRecord keeps three helpers, so that one of them is honest. It ignores back-offs,
// or after an outage a lying entry could be the only server that is asked. Without an
// entry, chooseEntry is trying them all already, but one by one, and keeping to each
// one's back-off. A hurry leaves no time for that, and there a lost helper is replaced too.
func (s *Session) askForLateRecord() {
	hurry, begins := s.mustHurry()
	if begins || s.recordIsLate() && s.entry != nil {
		s.askAt = s.now.Add(s.between(s.period/2, s.period) + s.longTimeout)
		s.dismissHelpers()
		s.helped = false
		if s.entry != nil {
			s.addHelper(s.entry.peer) // so that its link is kept if a liar becomes the entry
		}
	} else if !hurry {
		return
	}
	for tried := 0; tried < len(s.peers) && s.count((*peer).isHelper) < MinAgreeing; tried++ {
		s.asked = (s.asked + 1) % len(s.peers)
		if p := s.peers[s.asked]; !p.asked {
			s.addHelper(p)
		}
	}
}

func (s *Session) addHelper(p *peer) {
	if p.link == nil {
		s.connect(p)
	}
	p.asked, p.link.helper = true, true
}

func (s *Session) dismissHelpers() {
	for _, p := range s.peers {
		if p.asked = false; p.link != nil {
			p.link.helper = false
		}
	}
}
