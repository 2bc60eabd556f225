package session

import (
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// This file chooses whom to talk to (docs/protocol.md, "Choosing an entry").

// MinAgreeing is how many servers must say a thing for one of them to be honest.
const MinAgreeing = federation.Faulty + 1

// chooseEntry makes the entry the first server in the client's order that is
// fit. A client so returns to its own first choice when that has recovered.
// If it stayed wherever it had fled to, every stall and restart would leave more
// of the crowd with the liars, who never admit to trouble.
func (s *Session) chooseEntry() {
	for _, p := range s.peers {
		if p.link == nil && s.due(p.retryAt) && s.mayDial(p) {
			s.connect(p)
		}
		if s.fit(p.link) {
			s.entry = p.link
			if !s.confirmed {
				s.number = p.link.status.Client
			}
			return
		}
		if s.entry == nil && p.link.hasStatus() {
			s.entry = p.link // better than none: it will say when it recovers
		}
		if s.pending(p.link) {
			return
		}
	}
}

// fit reports whether a link can be the entry.
func (s *Session) fit(l *Link) bool {
	if !l.hasStanding(wire.Enrolled) || l.status.Stalled || s.disputes(l) {
		return false
	}
	late := l.exchange == offerSent && s.due(l.offeredAt.Add(s.shortTimeout))
	return !late
}

// pending reports whether a link is new, and may be about to become fit.
func (s *Session) pending(l *Link) bool {
	switch {
	case l == nil:
		return false
	case !l.hasStatus():
		return !s.due(l.openedAt.Add(s.shortTimeout))
	}
	enrolling := l.hasStanding(wire.Unknown) && !s.confirmed && l.refusal == nil && !l.status.Stalled
	return enrolling && !s.due(l.openedAt.Add(3*s.longTimeout))
}

func (s *Session) onStatus(l *Link, m *wire.Status) {
	if !l.hasStatus() {
		s.compareClocks(l, m)
		if m.Standing == federation.Unknown && l.exchange == idle {
			l.socket.Send(&wire.Enrol{Enrolment: s.enrolment})
		}
	}
	l.status, l.askedBack = m, false
	s.countNumber(l)
	if err := StatusError(m); err != nil {
		s.blame(l.peer, err)
	} else if m.Standing == federation.Enrolled {
		l.peer.trouble = nil
	}
}

// blame notes a server's trouble, and backs off from it.
func (s *Session) blame(p *peer, trouble error) {
	longest := min(s.shortTimeout<<min(p.failures, 10), 2*s.period)
	wait := s.between(longest/2, longest)
	if s.entry == nil && trouble == ErrUnreachable {
		// All such back-offs end together, so that the client tries its first choice
		// first. Otherwise it would shake hands with one server after another.
		if !s.redial.After(s.now) {
			s.redial = s.now.Add(min(wait, s.offlineWait()))
		}
		wait = s.redial.Sub(s.now)
	}
	p.trouble, p.troubleAt, p.retryAt = trouble, s.now, s.now.Add(wait)
	p.failures++
}

// offlineWait is the longest back-off of a client that has no entry. The fault
// may be its own, and then trying burdens nobody. It must be back in time for the
// next record, without which no post of that round can go again.
func (s *Session) offlineWait() time.Duration {
	wait := s.between(s.period/4, s.period/2)
	if r := s.round(s.want); r != nil && s.deadline(r).After(s.now) {
		wait = min(wait, s.deadline(r).Sub(s.now)+s.between(s.period/100, s.period/20))
	}
	return wait
}

// recentTrouble returns what was lately wrong with a server, or nil. The entry's
// trouble does not age: it would have said if that had passed.
func (s *Session) recentTrouble(p *peer) error {
	isEntry := s.entry != nil && s.entry == p.link
	if isEntry || s.now.Sub(p.troubleAt) < 3*s.period+4*s.longTimeout {
		return p.trouble
	}
	return nil
}

// shun moves a server to the end of the order. Nobody is ever given up on, and
// the last two places go to the last two shunned.
func (s *Session) shun(p *peer) {
	s.peers = append(slices.DeleteFunc(s.peers, func(q *peer) bool { return q == p }), p)
}

// judgeEntry shuns the server through which the client missed a published round,
// or which has let three records in a row come from others.
func (s *Session) judgeEntry(from *Link, r *record.Record) {
	from.outrun = 0
	if s.fit(from) {
		from.peer.failures = 0
	}
	if own := s.round(r.Number); own != nil && own.awaitsReceipt() && r.Outcome == record.Published && !s.wasOffline(own) {
		s.shun(own.firstServer)
	}
	if l := s.entry; l != nil && l != from {
		if l.outrun++; l.outrun >= 3 {
			s.shun(l.peer)
		}
	}
}

// wasOffline reports whether the client has failed to reach five servers since a
// round's moment. Two liars cannot bring that about, so the fault was its own.
func (s *Session) wasOffline(r *pendingRound) bool {
	failed := s.count(func(p *peer) bool { return p.trouble == ErrUnreachable && !p.troubleAt.Before(s.local(r.uploadAt)) })
	return failed >= federation.Quorum
}
