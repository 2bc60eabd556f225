package session

import (
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// This file gets one submission into a round (docs/protocol.md, "Getting into a
// round"). The client builds it once, at the round's moment, and offers its header
// to one server after another. It uploads the body to those that ask, and stops
// for nothing but a receipt or the deadline.

// A delivery is the client's part in one round.
type delivery struct {
	submission *submission.Submission // nil before it is built, and once it is of no use
	leaf       receipt.Member
	hasReceipt bool // a receipt has come

	// Offers go round the servers in passes.
	firstServer *peer     // had the round's first offer
	offered     serverSet // in this pass
	laterPass   bool
	current     *Link     // has the latest offer or upload, until it declines
	nextOfferAt time.Time // when the next offer is due

	uploadCount int
	uploaded    serverSet
	admitted    serverSet // those that say that the submission is in the round
	lastUpload  *Link     // had the latest upload
	uploadBy    time.Time // when that server's time ends, even if the upload still moves
}

type serverSet [federation.Size]bool

func (set *serverSet) add(p *peer)      { set[p.server-1] = true }
func (set *serverSet) has(p *peer) bool { return set[p.server-1] }

// awaitsReceipt reports whether the header is out, and no receipt has come.
func (a *delivery) awaitsReceipt() bool { return a.firstServer != nil && !a.hasReceipt }

// contribute takes a round as far as the time allows.
func (s *Session) contribute(r *pendingRound) {
	if s.over(r) {
		s.finish(r)
		return
	}
	if s.unbuilt(r) && s.timeToBuild(r) {
		s.build(r)
	}
	if r.submission == nil || s.waitsForUpload(r) || s.waitsForTurn(r) {
		return
	}
	s.wake = s.now // to wait for whatever is started here
	if l := s.invitation(r); l != nil {
		s.upload(r, l)
	} else if p := s.nextToOffer(r); p != nil {
		s.offer(r, p)
	} else {
		s.startPass(r)
	}
}

// over reports whether there is nothing more to send in a round.
func (s *Session) over(r *pendingRound) bool {
	overtaken := r.number+1 < s.queue.Unused() // a later round has been built
	return r.hasReceipt || overtaken || s.due(s.deadline(r))
}

// finish frees a submission, and hangs up on servers that still expect it.
func (s *Session) finish(r *pendingRound) {
	if r.submission != nil {
		s.declineInvitations()
	}
	r.submission = nil
}

// Building.

func (s *Session) unbuilt(r *pendingRound) bool { return r.number >= s.queue.Unused() }

// timeToBuild reports whether the cut-off has passed, the moment is at most a lead
// away, and the client has a number to put in its header.
func (s *Session) timeToBuild(r *pendingRound) bool {
	return s.due(s.cutOffOf(r)) && s.due(s.local(r.uploadAt).Add(-s.buildLead)) && s.trustsClock() && (s.confirmed && !s.disputes(s.entry) || s.fit(s.entry))
}

// timeToSend returns the moment, or later if that leaves under half a lead. It is
// fixed before the queue is looked at, so how long building takes does not show.
func (s *Session) timeToSend(r *pendingRound) time.Time {
	moment, soonest := s.local(r.uploadAt), s.now.Add(s.buildLead/2)
	if soonest.After(moment) {
		return soonest
	}
	return moment
}

// build makes the round's only submission. If the queue cannot make that durable
// nothing is sent, because a restart would not know of it.
func (s *Session) build(r *pendingRound) {
	r.nextOfferAt = s.timeToSend(r)
	if r.submission, s.diskErr = s.queue.Build(r.number, r.terms, s.cutOffOf(r), s.number); s.diskErr == nil {
		r.leaf = receipt.Member{Client: s.number, Header: r.submission.Header.Hash()}
	}
}

// Waiting.

// waitsForUpload reports whether an upload to a working server moves, or may yet
// bring receipts. One slow block must not make the whole crowd upload again.
func (s *Session) waitsForUpload(r *pendingRound) bool {
	if !r.lastUpload.isHealthy() {
		return false
	}
	moved, _ := r.lastUpload.socket.Progress()
	return !s.due(moved.Add(s.resendAfter)) && !s.due(r.uploadBy)
}

// waitsForTurn reports whether it is too soon to go on. A server's turn ends
// early when it hangs up, asks for the body, or has had its time with the body.
func (s *Session) waitsForTurn(r *pendingRound) bool {
	if l := r.current; l != nil && (!l.isOpen() || l.wantsBody() || l == r.lastUpload) {
		return false
	}
	return !s.due(r.nextOfferAt)
}

// Offering the header.

// nextToOffer returns the first server that is yet to have an offer in this pass,
// taking last those with recent trouble and those that have had the body. It returns
// nil at the end of the pass.
func (s *Session) nextToOffer(r *pendingRound) (troubled *peer) {
	for _, p := range s.peers {
		switch {
		case r.offered.has(p) || !s.mayOffer(r, p):
		case s.promising(p) && !r.uploaded.has(p):
			return p
		case troubled == nil:
			troubled = p
		}
	}
	return troubled
}

// mayOffer reports whether an offer to p could be of use. The first pass of a
// round overrides the back-off from troubles that pass by themselves.
func (s *Session) mayOffer(r *pendingRound, p *peer) bool {
	if l := p.link; l != nil {
		return l.exchange == idle && (!l.hasStatus() || l.isHealthy()) // or it will say when it recovers
	}
	passing := p.trouble == ErrUnreachable || p.trouble == errStalled
	return s.mayDial(p) && (!p.backedOff(s.now) || passing && !r.laterPass)
}

// promising reports whether nothing is known against a server.
func (s *Session) promising(p *peer) bool {
	if s.fit(p.link) {
		return true
	}
	return s.recentTrouble(p) == nil && (p.link == nil || s.pending(p.link))
}

// offer sends p the header, and gives it a prompt to answer.
func (s *Session) offer(r *pendingRound, p *peer) {
	if p.link == nil {
		s.connect(p)
	}
	if r.firstServer == nil {
		r.firstServer = p
	}
	l := p.link
	if l == r.lastUpload {
		r.lastUpload = nil // its time is up, and this offer must not restart it
	}
	r.offered.add(p)
	r.current, r.nextOfferAt = l, s.now.Add(s.shortTimeout)
	l.exchange, l.offeredAt = offerSent, s.now
	l.socket.Send(&wire.Offer{Header: r.submission.Header.Bytes(), Again: r.uploadCount > 0})
}

// startPass goes round the servers again, after a while.
func (s *Session) startPass(r *pendingRound) {
	r.offered, r.laterPass = serverSet{}, true
	wait := s.between(s.shortTimeout, s.longTimeout)
	if r.uploadCount > 0 {
		wait = min(wait, s.halfOfRest(r, s.now))
	}
	r.current, r.nextOfferAt = nil, s.now.Add(wait)
}

// onAnswer never ends the attempt, for any answer may be a lie.
func (s *Session) onAnswer(l *Link, m *wire.OfferReply) {
	if l.exchange != offerSent {
		return
	}
	// Capped, so that when every server is slow an upload still gets some time.
	l.exchange, l.replyTime = idle, min(s.now.Sub(l.offeredAt), s.shortTimeout)
	r := s.round(m.Round)
	switch {
	case m.Reply == wire.Send && r != nil && r.mayUpload(l.peer):
		l.exchange = bodyRequested
		if r.uploadCount == 0 {
			r.current = l // the first upload need not wait for a later offer's answer
		}
		return
	case m.Reply == wire.Send:
		s.hangUp(l) // the only way to decline
	case m.Reply == wire.Stalled:
		l.peer.busyUntil = s.now.Add(s.restFor(r))
	case m.Reply == wire.Admitted && r != nil:
		r.admitted.add(l.peer)
	}
	if r != nil && r.current == l {
		s.endTurn(r, m.Reply)
	}
}

// restFor returns how long to leave alone a server that has declined an offer. A
// second copy is declined for a moment's backlog, and liars can choose that moment
// to drop the first. So then there must be time to ask again.
func (s *Session) restFor(r *pendingRound) time.Duration {
	if r != nil && r.uploadCount > 0 {
		return s.halfOfRest(r, s.now)
	}
	return s.period / 2
}

// halfOfRest returns half of the time from t to the deadline, or a pause if that is more.
func (s *Session) halfOfRest(r *pendingRound, t time.Time) time.Duration {
	return max(s.minOfferGap, s.deadline(r).Sub(t)/2)
}

// endTurn makes the next offer due at once, unless receipts may be on their way.
// Then it is due a resend after the last, or sooner if time is short.
func (s *Session) endTurn(r *pendingRound, reply wire.Reply) {
	passedOn := r.uploadCount > 0 && reply == wire.Admitted
	r.nextOfferAt = s.now
	if r.lastUpload.isHealthy() || passedOn {
		began := s.now.Add(-r.current.replyTime)
		r.nextOfferAt = began.Add(min(s.resendAfter, s.halfOfRest(r, began)))
	}
	r.current = nil
}

// Uploading the body.

// mayUpload reports whether p may have the body: no server twice, and three at most.
func (a *delivery) mayUpload(p *peer) bool {
	return a.submission != nil && a.uploadCount < wire.MaxUploads && !a.uploaded.has(p)
}

// invitation returns the first link that has asked for the body, or nil. Once
// the round's uploads are used up, it declines them all instead.
func (s *Session) invitation(r *pendingRound) *Link {
	if r.uploadCount >= wire.MaxUploads {
		s.declineInvitations()
	}
	for _, p := range s.peers {
		if p.link.wantsBody() {
			return p.link
		}
	}
	return nil
}

func (s *Session) declineInvitations() {
	for _, p := range s.peers {
		if p.link.wantsBody() {
			s.hangUp(p.link)
		}
	}
}

func (s *Session) upload(r *pendingRound, l *Link) {
	var messages []wire.Message
	if len(r.submission.Body) > 0 {
		messages = append(messages, &wire.Body{Bytes: r.submission.Body})
	}
	packets := new(wire.Packets)
	for i, packet := range r.submission.Packets {
		packets.Sealed = append(packets.Sealed, l.repeats.Shorten(i+1, packet))
	}
	l.socket.Send(append(messages, packets)...)
	l.exchange = idle
	r.current, r.lastUpload = l, l
	r.uploaded.add(l.peer)
	r.uploadCount++
	// A server that answers and reads just fast enough gets, for that and for its
	// receipts, half of the time that is left. Two such leave time for a third.
	// But it gets a resend at least: a thin uplink cannot carry two uploads at once.
	began := s.now.Add(-l.replyTime)
	r.uploadBy = began.Add(min(max(s.resendAfter, s.halfOfRest(r, began)), s.maxUploadTime))
}

// The receipt.

func (s *Session) onReceipt(l *Link, m *wire.Receipt) error {
	r := s.round(m.Round)
	if r == nil || !r.awaitsReceipt() {
		return nil
	}
	proof, err := receipt.Parse(m.Bytes)
	if err != nil {
		return err
	}
	servers, err := proof.Verify(s.fed, r.number, r.leaf)
	if err != nil {
		return err
	}
	r.hasReceipt, l.peer.failures = true, 0
	if !s.confirmed { // or else the receipt may be from before the client's absence
		s.number, s.confirmed = r.leaf.Client, true
	}
	s.queue.Saved(r.number, s.number, servers)
	return nil
}

// mayBringReceipt reports whether a link has a part in a round that awaits one.
// A receipt may come up to a patience after the deadline.
func (s *Session) mayBringReceipt(l *Link) bool {
	for _, r := range s.rounds {
		if r == nil || !r.awaitsReceipt() {
			continue
		}
		involved := l == r.current || l.exchange != idle || r.uploaded.has(l.peer) || r.admitted.has(l.peer)
		if involved && !s.due(s.deadline(r).Add(s.longTimeout)) {
			return true
		}
	}
	return false
}
