package client

import (
	"crypto/rand"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/table"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file gets one submission into a round (docs/protocol.md, "Getting into a round").

const maxUploads = 3 // so that one goes to an honest server

// An attempt is the client's part in one round.
type attempt struct {
	body   *submission.Submission // nil before it is built, and once it is of no use
	member receipt.Member
	post   PostID // for events only

	first    *peer // the server that had the first offer
	offered  [federation.Size]bool
	uploaded [federation.Size]bool
	holds    [federation.Size]bool // it was sent the body, or says that it is admitted
	again    bool                  // offered has been cleared for another pass
	uploads  int
	saved    bool

	last     *link     // had the latest offer
	upload   *link     // had the latest upload
	uploadBy time.Time // when that server's turn ends, even if the upload still moves
	next     time.Time // not before then is the next offer made
}

// contribute takes a round as far as the time allows.
func (s *session) contribute(r *round) {
	moment, deadline := s.local(r.moment), s.local(r.terms.Deadline)
	if r.saved || r.number+1 < s.state.Outbox.Unused() || s.due(deadline) {
		s.finish(r)
		return
	}
	if r.number >= s.state.Outbox.Unused() {
		if !s.due(moment.Add(-s.lead)) || !s.state.Confirmed && !s.fit(s.entry) {
			return
		}
		// The time to send is fixed before the queue is looked at, and leaves
		// slack, so that how long the building takes does not show.
		if r.next = moment; s.now.Sub(moment) > -s.lead/2 {
			r.next = s.now.Add(s.lead / 2)
		}
		s.diskErr = s.build(r)
	}
	if r.body != nil && s.impatient(r) {
		s.offer(r)
	}
}

// finish frees a submission, and hangs up on servers that still expect it.
func (s *session) finish(r *round) {
	for _, p := range s.peers {
		if r.body != nil && p.link != nil && p.link.invited {
			s.hangUp(p.link)
		}
	}
	r.body = nil
}

// build makes the round's only submission, and syncs the outbox. If that fails
// nothing is sent, because a restart would not know of it.
func (s *session) build(r *round) error {
	coins := random()
	s.mu.Lock()
	post := s.state.Outbox.Take(r.number, r.terms.Chance, uint16(coins>>32), uint32(coins))
	s.mu.Unlock()

	scheme := submission.Scheme{Federation: s.id.Federation, Round: r.number, Shape: table.ShapeFor(r.terms.Capacity)}
	entry := scheme.Shape.NewEntry(post.Post, post.Sent, rand.Reader)
	body, err := scheme.Build(s.state.Number, s.id.Key, &s.sealer, r.terms.SealingKeys, entry)
	if err == nil {
		err = s.save()
	}
	if err != nil {
		return err
	}
	r.body, r.post = body, PostID(post.ID)
	r.member = receipt.Member{Client: s.state.Number, Header: body.Header.Hash()}
	s.tell(r, Event{Kind: Sent})
	return nil
}

// tell reports an event about the round's post, if it has one.
func (s *session) tell(r *round, e Event) {
	if e.Post, e.Round = r.post, r.number; r.post != 0 {
		s.events.add(e)
	}
}

// impatient reports whether it is time to turn to another server. It is not
// while an upload to a working server moves, or may yet bring receipts: one slow
// block must not make the whole crowd upload again.
func (s *session) impatient(r *round) bool {
	if l := r.upload; working(l) {
		if moved, _ := l.progress(); !s.due(moved.Add(s.patience)) && !s.due(r.uploadBy) {
			return false
		}
	}
	if l := r.last; l != nil && (l.invited && open(l) || !open(l) || l == r.upload) {
		return true
	}
	return s.due(r.next)
}

func open(l *link) bool { return l != nil && l.peer.link == l }

func working(l *link) bool { return open(l) && l.status != nil && complaint(l.status) == nil }

// offer sends the body to a server that has asked for it, or else the header to
// one that has not seen it.
func (s *session) offer(r *round) {
	s.wake = s.now // to wait for whatever is started here
	var choice *peer
	for _, p := range s.peers {
		if l := p.link; l != nil && l.invited {
			if r.uploads < maxUploads {
				s.upload(r, l)
				return
			}
			s.hangUp(l)
		}
		if r.offered[p.server-1] || !s.mayOffer(r, p) {
			continue
		}
		if choice == nil || !s.promising(choice) && s.promising(p) {
			choice = p
		}
	}
	if choice == nil { // all have been tried: go round again, after a while
		r.again = true
		r.offered, r.last, r.next = [federation.Size]bool{}, nil, s.now.Add(s.between(s.prompt, s.patience))
		return
	}
	if choice.link == nil {
		s.connect(choice)
	}
	if r.first == nil {
		r.first = choice
	}
	l := choice.link
	r.offered[choice.server-1], r.last, r.next = true, l, s.now.Add(s.prompt)
	if l == r.upload {
		r.upload = nil // its time is up, and this offer must not restart it
	}
	l.owed = s.now
	l.send(&wire.Offer{Header: r.body.Header.Bytes(), Again: r.uploads > 0})
}

// mayOffer reports whether an offer to p could be of use. The first pass of a
// round overrides the back-off from troubles that pass by themselves.
func (s *session) mayOffer(r *round, p *peer) bool {
	if l := p.link; l != nil {
		return l.owed.IsZero() && (l.status == nil || working(l)) // or it will say when it recovers
	}
	return !p.retry.After(s.now) || !r.again && (p.trouble == ErrUnreachable || p.trouble == errStalled)
}

// promising reports whether nothing is known against a server.
func (s *session) promising(p *peer) bool {
	return s.fit(p.link) || s.trouble(p) == nil && (p.link == nil || s.pending(p.link))
}

func (s *session) upload(r *round, l *link) {
	messages := []wire.Message{&wire.Ciphertext{Words: r.body.Ciphertext}}
	for i, packet := range r.body.Packets {
		messages = append(messages, &wire.Packet{Sealed: l.repeats.Shorten(i+1, packet)})
	}
	l.send(messages...)
	l.invited, r.uploaded[l.peer.server-1], r.last, r.upload = false, true, l, l
	r.uploads++
	r.holds[l.peer.server-1] = true
	// A server that answers and reads just fast enough gets, for that and for its
	// receipts, half of the time that is left. Two such leave time for a third.
	began := s.now.Add(-l.took)
	r.uploadBy = began.Add(max(s.patience, s.local(r.terms.Deadline).Sub(began)/2))
}

func (s *session) onAnswer(l *link, m *wire.Answer) {
	if l.owed.IsZero() {
		return
	}
	// Capped, so that when every server is slow an upload still gets some time.
	l.owed, l.took = time.Time{}, min(s.now.Sub(l.owed), s.prompt)
	r := s.round(m.Round)
	switch {
	case m.Reply == wire.Send && r != nil && r.body != nil && r.uploads < maxUploads && !r.uploaded[l.peer.server-1]:
		if l.invited = true; r.uploads == 0 {
			r.last = l // the first upload need not wait for a later offer's answer
		}
		return
	case m.Reply == wire.Send:
		s.hangUp(l) // the only way to decline
	case m.Reply == wire.Admitted && r != nil:
		r.holds[l.peer.server-1] = true
	}
	if r == nil || r.last != l {
		return
	}
	// No answer ends the attempt, for any may be a lie. While a working server has
	// the body, or one may have passed it on, the next offer waits its turn.
	if r.last, r.next = nil, s.now; working(r.upload) || r.uploads > 0 && m.Reply == wire.Admitted {
		r.next = s.now.Add(s.patience - l.took)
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

// awaited reports whether a link may still bring a receipt.
func (s *session) awaited(l *link) bool {
	for _, r := range s.rounds {
		if r != nil && !r.saved && (l == r.last || l.invited || !l.owed.IsZero() || r.holds[l.peer.server-1]) &&
			r.first != nil && !s.due(s.local(r.terms.Deadline).Add(s.patience)) {
			return true
		}
	}
	return false
}
