package client

import (
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/field"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/share"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file gets one submission into a round (docs/protocol.md, "Getting into a round").

const maxUploads = 3 // of one part

// An attempt is the client's part in one round.
type attempt struct {
	body   *submission.Submission // nil before it is built, and once it is of no use
	member receipt.Member
	post   PostID // for events only

	start time.Time // not before then is anything sent
	first *peer     // the server that was first asked for the receipt
	parts [federation.Size]part
	chase time.Time // when to ask others for the receipt; zero until five hold their parts
	saved bool
}

// A part is what the client owes one server.
type part struct {
	link    *link     // that it is under way on, or nil
	next    time.Time // not before then is it offered again
	uploads int
	held    bool  // the server says so
	asked   *link // on which the server was asked for the receipt
}

// contribute takes a round as far as the time allows.
func (s *session) contribute(r *round) {
	moment, deadline := s.local(r.moment), s.local(r.terms.Deadline)
	if r.saved && !r.underWay() || r.number+1 < s.unused() || s.due(deadline) {
		s.finish(r)
		return
	}
	if s.unbuilt(r) {
		if !s.due(moment.Add(-s.lead)) || !s.state.Confirmed && !s.fit(s.entry) {
			return
		}
		// The time to send is fixed before the queue is looked at, and leaves
		// slack, so that how long the building takes does not show.
		if r.start = moment; s.now.Sub(moment) > -s.lead/2 {
			r.start = s.now.Add(s.lead / 2)
		}
		s.diskErr = s.build(r)
	}
	if r.body == nil || r.saved || !s.due(r.start) {
		return
	}
	if r.first == nil {
		if r.first = s.peers[0]; s.entry != nil {
			r.first = s.entry.peer
		}
	}
	for _, p := range s.peers {
		s.deliver(r, p)
	}
	s.chaseReceipt(r)
}

// underWay reports whether some server is still being sent its part. That goes
// on after the receipt, or the server would have to fetch three from its peers.
func (r *round) underWay() bool {
	return slices.ContainsFunc(r.parts[:], func(p part) bool { return p.link.open() })
}

// finish frees a submission.
func (s *session) finish(r *round) {
	for i := range r.parts {
		r.parts[i].link = nil
	}
	r.body = nil
}

// deliver offers a server its part, unless it has it or is being sent it.
func (s *session) deliver(r *round, p *peer) {
	part := &r.parts[p.server-1]
	if !part.held && !part.link.open() && part.uploads < maxUploads && s.due(part.next) {
		s.offer(r, p, p == r.first)
	}
}

// chaseReceipt asks two more servers for a receipt that is overdue, so that one
// of the three asked is honest.
func (s *session) chaseReceipt(r *round) {
	if r.chase.IsZero() || !s.due(r.chase) {
		return
	}
	r.chase = s.now.Add(s.patience)
	asked := 0
	for _, p := range s.peers {
		if part := &r.parts[p.server-1]; asked < 2 && part.held && !part.link.open() && !part.asked.open() {
			s.offer(r, p, true)
			asked++
		}
	}
}

// offer shows a server the header, over a new connection unless it is the entry.
// A server has too few files to stay connected to every client.
func (s *session) offer(r *round, p *peer, wantReceipt bool) {
	s.wake = s.now // to wait for whatever is started here
	if p.link == nil {
		s.connect(p)
	}
	l, part := p.link, &r.parts[p.server-1]
	part.link, part.next = l, s.now.Add(s.between(s.prompt, s.patience))
	l.exchange, l.offeredAt = owesAnswer, s.now
	if wantReceipt {
		part.asked = l
	}
	l.send(&wire.Offer{Header: r.body.Header.Bytes(), Receipt: wantReceipt})
}

// onAnswer hears the reply to an offer, or to the part that followed it.
func (s *session) onAnswer(l *link, m *wire.Answer) {
	l.exchange = idle
	r, server := s.round(m.Round), l.peer.server
	if r == nil || r.parts[server-1].link != l {
		if m.Reply == wire.Send {
			s.hangUp(l) // the only way to decline
		}
		return
	}
	part := &r.parts[server-1]
	switch {
	case m.Reply == wire.Send && part.uploads >= maxUploads:
		s.hangUp(l)
	case m.Reply == wire.Send:
		part.uploads++
		fragment := make(field.Vector, share.FragmentLen(len(r.body.Ciphertext)))
		share.Fragment(fragment, r.body.Ciphertext, server)
		l.send(&wire.Ciphertext{Words: fragment}, &wire.Packet{Sealed: l.repeats.Shorten(server, r.body.Packets[server-1])})
		return
	case m.Reply == wire.Admitted:
		part.held = true
	}
	part.link = nil
	held := 0
	for _, part := range r.parts {
		if part.held {
			held++
		}
	}
	if held >= federation.Quorum && r.chase.IsZero() {
		r.chase = s.now.Add(s.patience)
	}
}

func (s *session) onReceipt(l *link, m *wire.Receipt) error {
	r := s.round(m.Round)
	if r == nil || r.first == nil || r.saved {
		return nil
	}
	proof, err := receipt.Parse(m.Bytes)
	if err != nil {
		return err
	}
	servers, err := proof.Verify(s.fed, r.number, r.member)
	if err != nil {
		return err
	}
	r.saved, l.peer.failures = true, 0
	s.state.Number, s.state.Confirmed = r.member.Client, true
	s.tell(r, Event{Kind: Saved, Servers: servers})
	return nil
}

// mayBringReceipt reports whether a link is carrying a part, or may still bring a receipt.
func (s *session) mayBringReceipt(l *link) bool {
	for _, r := range s.rounds {
		if r == nil {
			continue
		}
		part := &r.parts[l.peer.server-1]
		if l == part.link || l == part.asked && !r.saved && !s.due(s.local(r.terms.Deadline).Add(s.patience)) {
			return true
		}
	}
	return false
}

// awaitsReceipt reports whether the header is out, and no receipt has come.
func (a *attempt) awaitsReceipt() bool { return a.first != nil && !a.saved }

func (s *session) unbuilt(r *round) bool { return r.number >= s.unused() }
