package session

import (
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file brings back a client that has been away for so long that it has lost its
// number (docs/protocol.md, "Coming back as a member"). One server's word that it has is enough
// to ask, because asking harms nothing. It takes three to give it another number.

// rejoin asks a server that calls the client expired to take it back.
func (s *Session) rejoin(l *Link) {
	if l.hasStanding(wire.Expired) && !l.askedBack && l.exchange == idle {
		l.askedBack = true
		l.socket.Send(&wire.Rejoin{RejoinRequest: federation.NewRejoinRequest(s.fed, s.key, l.status.Ticket)})
	}
}

// rejoining reports whether a link may be about to bring a new number. Unlike a pending
// link it holds up no other, or a liar could keep the client out of a round.
func (s *Session) rejoining(l *Link) bool {
	return l.hasStanding(wire.Expired) && l.refusal == nil && !s.due(l.openedAt.Add(3*s.longTimeout))
}

// disputes reports whether a server says that the client's number is not, or no longer, its own.
func (s *Session) disputes(l *Link) bool {
	return l.hasStanding(wire.Expired) || s.confirmed && l.hasStanding(wire.Enrolled) && l.status.Client != s.number
}

// countNumber takes the number that three servers give the client in place of its own.
// A server that is behind has no say, for it may name a number that has been taken back.
func (s *Session) countNumber(l *Link) {
	l.peer.number = nil
	if !l.hasStanding(wire.Enrolled) || !s.disputes(l) || l.status.Stalled {
		return
	}
	number := l.status.Client
	l.peer.number = &number
	if s.count(func(p *peer) bool { return p.number != nil && *p.number == number }) >= MinAgreeing {
		s.number = number
		for _, p := range s.peers {
			p.number = nil
		}
	}
}
