package server

import (
	"time"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// maxUploads is how many parts a server takes from one client in one round.
const maxUploads = 3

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
	case r == nil:
		reply = wire.Early
	default:
		reply = r.consider(id, hash, standing)
	}
	if err := c.conn.Send(&wire.Answer{Round: header.Round, Reply: reply}); err != nil {
		return err
	}
	if reply != wire.Send && reply != wire.Admitted {
		return nil
	}
	if reply == wire.Send {
		if err := c.takePart(r, header, hash); err != nil {
			return err
		}
	}
	if !m.Receipt {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting[id] = c.conn
	r.sendReceipt(id)
	return nil
}

// consider decides what to say to an authentic header.
func (r *round) consider(client uint32, hash [32]byte, standing wire.Standing) wire.Reply {
	r.mu.Lock()
	defer r.mu.Unlock()
	p, admitted := r.admitted[client]
	ours := admitted && p.member().Header == hash
	have := r.held[client]
	switch {
	case have != nil && have.hash == hash && have.fragment != nil, ours && r.closed():
		return wire.Admitted
	case r.closed():
		return wire.Closed
	case admitted && !ours || standing != wire.Enrolled || r.uploads[client] >= maxUploads:
		return wire.Refused
	}
	r.uploads[client]++
	return wire.Send
}

// takePart reads this server's fragment and packet, and says whether it holds them.
func (c *session) takePart(r *round, header *submission.Header, hash [32]byte) error {
	c.conn.SetReadDeadline(time.Now().Add(c.s.fed.Period))
	defer c.conn.SetReadDeadline(time.Time{})
	m, err := c.conn.Receive(wire.Small + 8*r.scheme.FragmentLen())
	if err != nil {
		return err
	}
	fragment, ok := m.(*wire.Ciphertext)
	if !ok {
		return errUnexpected
	}
	if m, err = c.conn.Receive(wire.Small); err != nil {
		return err
	}
	packet, ok := m.(*wire.Packet)
	if !ok {
		return errUnexpected
	}
	whole := c.repeats.Restore(c.s.self, packet.Sealed)
	if whole == nil {
		return errUnexpected
	}
	reply := wire.Admitted
	if r.wants(header.Client, hash) && r.hold(header, hash, whole, fragment.Words) != nil {
		c.s.metrics.rejected.Inc()
		reply = wire.Refused
	}
	return c.conn.Send(&wire.Answer{Round: r.number, Reply: reply})
}
