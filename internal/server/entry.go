package server

import (
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	// maxBacklog is the longest that forwards wait while the links keep up.
	maxBacklog = 500 * time.Millisecond
	// maxQueued is the most bytes of holdings that wait while the log keeps up:
	// two seconds' worth at full size.
	maxQueued = 200 << 10
)

// offer answers a client's header, and takes the body if the round needs it.
// See "Submitting" in docs/protocol.md.
func (c *session) offer(m *wire.Offer) error {
	s := c.s
	header, err := submission.ParseHeader(m.Header)
	if err != nil {
		return err
	}
	r, hash := s.round(header.Round), header.Hash()
	id, standing := s.standing(c.key)
	var reply wire.Reply
	switch {
	case s.stalled.Load():
		reply = wire.Stalled
	case standing == wire.Unknown || header.Client != id || !s.signedByClient(header):
		reply = wire.Refused
	case r == nil && header.Round < s.floor():
		reply = wire.Closed
	case r == nil || r.premature():
		reply = wire.Early
	default:
		reply = r.consider(id, hash, standing, s.overloaded(r, m.Again))
	}
	if err := c.conn.Send(&wire.Answer{Round: header.Round, Reply: reply}); err != nil {
		return err
	}
	if reply != wire.Send && reply != wire.Admitted {
		return nil
	}
	if reply == wire.Send {
		body, err := c.readBody(r, header)
		if err != nil {
			return err
		}
		r.forward(body, hash)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting[id] = c.conn
	r.sendReceipt(id)
	return nil
}

// premature reports whether it is still the turn of the round before. Forwards must
// queue in the order of their rounds, because a peer may stop reading at the newer.
func (r *round) premature() bool {
	before := r.s.round(r.number - 1)
	return before != nil && before.seen().closed.IsZero() && r.s.Now().Before(before.terms.Deadline)
}

// overloaded reports whether a body would only add to a jam on the links: it
// could not be forwarded before the deadline, or it is a second copy. When the
// links are full, receipts are late for everyone, and if everyone then uploaded
// again nobody would be admitted at all.
func (s *server) overloaded(r *round, again bool) bool {
	return r.yields() || r.behind() && (again || s.Now().Add(s.links.Backlog()).After(r.terms.Deadline))
}

// behind reports whether submissions are piling up, on their way to the other
// servers, from them, or to the log.
func (r *round) behind() bool {
	s := r.s
	// A shorter delay than this is not why a client lacks its receipt.
	jammed := r.seen().delayedBy(s.fed.Period/10, time.Now())
	return jammed || s.links.Backlog() > maxBacklog || s.log.Status().Queued > maxQueued
}

// consider decides what to say to an authentic header.
func (r *round) consider(client uint32, hash [32]byte, standing wire.Standing, overloaded bool) wire.Reply {
	r.mu.Lock()
	defer r.mu.Unlock()
	p, admitted := r.admitted[client]
	switch {
	case admitted && p.member().Header == hash:
		return wire.Admitted
	case r.closed():
		return wire.Closed
	case admitted || standing != wire.Enrolled || r.uploads[client] >= wire.MaxUploads:
		return wire.Refused
	case overloaded:
		return wire.Stalled
	}
	r.uploads[client]++
	return wire.Send
}

// readBody reads a ciphertext and seven packets. Nothing is forwarded before all
// of it is here, so a client that drops out costs the other servers nothing.
func (c *session) readBody(r *round, header *submission.Header) (*submission.Submission, error) {
	c.conn.SetReadDeadline(time.Now().Add(c.s.fed.Period))
	defer c.conn.SetReadDeadline(time.Time{})
	words := r.scheme.Shape.Words()
	m, err := c.conn.Receive(wire.Small + field.WordSize*words)
	if err != nil {
		return nil, err
	}
	ciphertext, ok := m.(*wire.Ciphertext)
	if !ok || len(ciphertext.Words) != words {
		return nil, errUnexpected
	}
	body := &submission.Submission{Header: header, Ciphertext: ciphertext.Words}
	for i := range body.Packets {
		if m, err = c.conn.Receive(wire.Small); err != nil {
			return nil, err
		}
		packet, ok := m.(*wire.Packet)
		if !ok {
			return nil, errUnexpected
		}
		if body.Packets[i] = c.repeats.Restore(i+1, packet.Sealed); body.Packets[i] == nil {
			return nil, errUnexpected
		}
	}
	return body, nil
}

// stillNeeds reports whether a peer has a use for a submission: it is or can be in
// the audit, and no other entry's copy has got there first.
func (r *round) stillNeeds(to int, client uint32, hash [32]byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if header, ok := r.heard[to-1].holds[client]; ok && header == hash {
		return false
	}
	_, admitted := r.admitted[client]
	return r.undecided.Err() == nil && (admitted || !r.closed() || len(r.buckets) < len(r.view.Buckets))
}

// forward sends each peer its part of a submission, and holds this server's.
func (r *round) forward(body *submission.Submission, hash [32]byte) {
	s, header, taken := r.s, body.Header.Bytes(), time.Now()
	// Whoever cuts the seventh fragment is the last to need the ciphertext.
	var cuts atomic.Int32
	cut := func(server int) field.Vector {
		fragment := wire.NewVector(r.scheme.FragmentLen())
		share.Fragment(fragment, body.Ciphertext, server)
		if cuts.Add(1) == share.Servers {
			wire.Recycle(body.Ciphertext)
		}
		return fragment
	}
	for _, to := range s.links.Others() {
		queued := s.links.Push(to, func(conn wire.Conn) error {
			if r.yieldToLog(); !r.stillNeeds(to, body.Header.Client, hash) {
				return nil
			}
			fragment := cut(to)
			defer wire.Recycle(fragment)
			m := &wire.Forward{Header: header, Packet: body.Packets[to-1], Fragment: fragment}
			m.Delay = uint32((time.Since(taken) + s.links.RoundTrip(to)).Milliseconds())
			return r.sendFragment(to, conn, m, fragment)
		})
		if !queued {
			s.metrics.dropped.Inc()
		}
	}
	if r.wants(body.Header.Client, hash) && r.hold(body.Header, hash, body.Packets[s.self-1], cut(s.self)) != nil {
		s.metrics.rejected.Inc()
	}
}
