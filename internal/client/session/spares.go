package session

import "slices"

// Slow receipts send a client to more servers in every round, and a handshake costs a server many times what
// a claim does. A crowd that dialled anew each time would keep the servers slow. So after a deadline without
// receipts a client holds on to four links. See "Getting into a round" in docs/implementation/client-timing.md.

// heldLinks is enough beside two censors and a server that fails.
const heldLinks = MinAgreeing + 1

// holdPeriods bounds how long two liars, whose turns come first, can keep a client holding on.
const holdPeriods = 20

func (s *serverPool) isHolding() bool { return !s.clock.due(s.holdUntil) }

// isPromising reports whether the server has said that it is well, or has yet to say anything.
func (l *Link) isPromising() bool { return l != nil && (!l.hasStatus() || l.isHealthy()) }

// holds reports whether l is to stay open, even if no part has a use for it. Links that are up come first.
func (s *serverPool) holds(l *Link) bool {
	isBetter := func(p *peer) bool {
		if p.link.hasStatus() != l.hasStatus() {
			return p.link.isHealthy()
		}
		return p.link.isPromising() && slices.Index(s.peers, p) < slices.Index(s.peers, l.peer)
	}
	// A link that brings no record would in the end go over its limit.
	return s.isHolding() && l.isPromising() && s.count(isBetter) < heldLinks && l.messages < maxMessages/2
}

// holdsEnough reports whether the client is holding on, and has n links of which one is known to work.
func (s *serverPool) holdsEnough(n int) bool {
	return s.isHolding() && s.count(func(p *peer) bool { return p.link.isPromising() }) >= n &&
		s.count(func(p *peer) bool { return p.link.isHealthy() && !p.link.replyIsLate(s.clock) }) > 0
}

// dialSpares makes up the links of a client that is holding on, so that they are ready for their turns.
func (s *serverPool) dialSpares() {
	for _, p := range s.peers {
		if s.holdsEnough(1) && !s.holdsEnough(heldLinks) && p.link == nil && s.mayDial(p) && s.clock.due(p.retryAt) {
			s.connect(p)
		}
	}
}
