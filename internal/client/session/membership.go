package session

import (
	"crypto/ed25519"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A membership keeps the client's number. It enrols the client, and brings back a client that has
// been away for so long that it has lost its number (docs/protocol/client.md, "Coming back as a member").
// One server's claim that the client has expired is enough to ask, because asking harms nothing.
// It takes three servers to give the client another number.
type membership struct {
	*timing
	clock     *clock
	fed       *federation.Federation
	enrolment []byte
	key       ed25519.PrivateKey

	number    uint32 // only the entry's claim, until three servers or five receipts have confirmed it
	confirmed bool

	reportedNumber perServer[*uint32] // the server's latest number for us, unless ours is confirmed and the same
	rejoinSent     perLink[bool]      // in reply to the link's latest Status
}

func (m *membership) publicKey() ed25519.PublicKey { return m.key.Public().(ed25519.PublicKey) }

// enrol sends the enrolment, if a link's first Status calls the client unknown.
func (m *membership) enrol(l *Link, first *wire.Status) {
	if first.Standing == federation.Unknown {
		l.socket.Send(&wire.Enrol{Enrolment: m.enrolment})
	}
}

// isEnrolling reports whether a server may be about to enrol the client.
func (m *membership) isEnrolling(l *Link) bool {
	return l.hasStanding(federation.Unknown) && !m.confirmed && l.refusal == nil && !l.status.Stalled &&
		!m.clock.due(l.openedAt.Add(3*m.longTimeout))
}

// assumeNumber takes the entry's claim for the client's number, unless the number is confirmed.
func (m *membership) assumeNumber(number uint32) {
	if !m.confirmed {
		m.number = number
	}
}

// confirmNumber takes the number in the client's first receipt.
func (m *membership) confirmNumber(number uint32) {
	m.assumeNumber(number)
	m.confirmed = true
}

// rejoin asks a server that calls the client expired to take the client back.
func (m *membership) rejoin(l *Link) {
	if l.hasStanding(federation.Expired) && !*m.rejoinSent.of(l) && !l.hasOffer {
		*m.rejoinSent.of(l) = true
		l.socket.Send(&wire.Rejoin{RejoinRequest: federation.NewRejoinRequest(m.fed, m.key, l.status.Ticket)})
	}
}

// isRejoining reports whether a link may be about to bring a new number. Unlike an enrolling
// link, it does not delay the search for an entry, or a liar could keep the client out of a round.
func (m *membership) isRejoining(l *Link) bool {
	return l.hasStanding(federation.Expired) && l.refusal == nil && !m.clock.due(l.openedAt.Add(3*m.longTimeout))
}

// disputedBy reports whether a server says that the client's number is wrong, or has expired.
func (m *membership) disputedBy(l *Link) bool {
	return l.hasStanding(federation.Expired) || m.confirmed && l.hasStanding(federation.Enrolled) && l.status.Client != m.number
}

// mayStandIn reports whether a Status leaves room for a header under the client's number. Of three such, one is
// honest. A server that does not know the member cannot tell, and passes on no new keys either.
func (m *membership) mayStandIn(s *wire.Status) bool {
	if s.Standing == federation.Enrolled {
		return s.Client == m.number
	}
	return s.Standing != federation.Expired && s.Standing != federation.Unknown
}

// onStatus changes the client's number to the one that three servers report. A stalled server
// is not counted, because it may report a number that has since been taken back.
func (m *membership) onStatus(l *Link) {
	*m.rejoinSent.of(l), *m.reportedNumber.of(l.peer) = false, nil
	if !l.hasStanding(federation.Enrolled) || m.confirmed && !m.disputedBy(l) || l.status.Stalled {
		return
	}
	number, agreeing := l.status.Client, 0
	*m.reportedNumber.of(l.peer) = &number
	for _, reported := range m.reportedNumber {
		if reported != nil && *reported == number {
			agreeing++
		}
	}
	if agreeing >= MinAgreeing {
		m.number, m.confirmed = number, true
		m.forgetReports()
	}
}

func (m *membership) forgetReports() { clear(m.reportedNumber[:]) }
