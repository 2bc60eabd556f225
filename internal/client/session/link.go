package session

import (
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A peer is what the client knows of one server.
type peer struct {
	server int
	link   *Link // or nil
	sample sample
	number *uint32 // another than the client's own, if that is the last that it gave it
	asked  bool    // for the record that is late, though that link may be gone

	excessBytes int // bytes that it has sent, less a copy of each record since

	trouble   error     // what went wrong there last, or nil
	troubleAt time.Time // when it did
	failures  int       // since it last delivered something co-signed
	busyUntil time.Time // until then, having declined an offer as stalled, it is dialled only for a late record
	retryAt   time.Time // the end of the back-off, during which it is not dialled as an entry
}

func (p *peer) backedOff(now time.Time) bool { return p.retryAt.After(now) }

func (p *peer) isHelper() bool { return p.link != nil && p.link.helper }

// count returns how many servers something is true of now. Every rule that needs three
// servers, or five, counts afresh, so that no server counts twice or for a link that is gone.
func (s *Session) count(is func(*peer) bool) (servers int) {
	for _, p := range s.peers {
		if is(p) {
			servers++
		}
	}
	return servers
}

// A Link is what has been said on one connection to a server.
type Link struct {
	socket   Socket
	peer     *peer
	openedAt time.Time

	status    *wire.Status // the latest; nil until the server has greeted us
	refusal   error        // its reply to our enrolment
	askedBack bool         // a Rejoin has answered that status
	messages  int          // since it last brought a new record

	// For submit.go.
	exchange  exchange
	offeredAt time.Time     // when the last offer was sent
	replyTime time.Duration // to answer it
	repeats   submission.PacketCache

	// For records.go.
	helper bool         // it has been asked for a late record
	follow *wire.Follow // the last one sent, or nil
	outrun int          // records that others delivered since it last delivered one

	// For texts.go.
	textsToAsk, textsAsked []uint64 // rounds
	textsUntil             time.Time
}

// An exchange says how far an offer has got on a link. Its only moves are:
//
//	idle        --Offer-->             owesAnswer
//	owesAnswer  --Answer "send"-->     wantsBody
//	owesAnswer  --any other Answer-->  idle
//	wantsBody   --the body-->          idle
type exchange int

const (
	idle exchange = iota
	offerSent
	bodyRequested
)

// These six may be asked of a nil link, and are then false.

// isOpen reports whether the client has not hung up on l.
func (l *Link) isOpen() bool { return l != nil && l.peer.link == l }

// hasStatus reports whether the server has sent a Status.
func (l *Link) hasStatus() bool { return l != nil && l.status != nil }

// hasStanding reports whether the server last gave the client that standing.
func (l *Link) hasStanding(standing wire.Standing) bool {
	return l.hasStatus() && l.status.Standing == standing
}

// isHealthy reports whether the server is connected, and has no complaint.
func (l *Link) isHealthy() bool { return l.isOpen() && l.hasStatus() && StatusError(l.status) == nil }

// awaitsReply reports whether the server has yet to greet, or to answer an offer.
func (l *Link) awaitsReply() bool { return l != nil && (!l.hasStatus() || l.exchange == offerSent) }

// wantsBody reports whether the server is waiting for a body.
func (l *Link) wantsBody() bool { return l != nil && l.exchange == bodyRequested }

// mayDial reports whether to look for service at one more server. Two liars can
// send the client on, but when four are busy the trouble is general, and a crowd
// that went round the servers would bury them in handshakes.
func (s *Session) mayDial(p *peer) bool {
	busy := s.count(func(q *peer) bool { return !s.due(q.busyUntil) || q.link.awaitsReply() })
	return s.entry == nil || s.due(p.busyUntil) && busy <= MinAgreeing
}

// connect starts a link to p.
func (s *Session) connect(p *peer) {
	p.link = &Link{peer: p, openedAt: s.now}
	p.link.socket = s.network.Dial(p.link, p.server)
}

// dropDead ends the links that have kept the client waiting for too long.
func (s *Session) dropDead() {
	for _, p := range s.peers {
		if p.link != nil && s.dead(p.link) {
			s.drop(p.link)
		}
	}
}

// dead can be generous to slow networks, because others were asked long before.
func (s *Session) dead(l *Link) bool {
	if !l.hasStatus() {
		return s.due(l.openedAt.Add(4 * s.longTimeout))
	}
	if l.exchange == offerSent && s.due(l.offeredAt.Add(2*s.longTimeout)) {
		return true
	}
	moved, writing := l.socket.Progress()
	return writing && s.due(moved.Add(2*s.longTimeout))
}

// drop ends a link that has failed.
func (s *Session) drop(l *Link) {
	saidWhy := l.hasStatus() && (StatusError(l.status) != nil || l.refusal != nil)
	if !saidWhy {
		s.blame(l.peer, ErrUnreachable)
	}
	s.hangUp(l)
}

// hangUp ends a link.
func (s *Session) hangUp(l *Link) {
	p := l.peer
	unhelpful := l.exchange == offerSent || l.hasStanding(wire.Unknown) || s.disputes(l)
	if unhelpful && !p.backedOff(s.now) {
		s.blame(p, p.trouble) // or it would be dialled again at once
	}
	l.socket.Close()
	p.link = nil
	if s.entry == l {
		s.entry = nil
	}
	s.wake = s.now // the rules that have run in this step may want another link
}
