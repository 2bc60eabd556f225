package server

import (
	"time"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// offer answers a client's header, and takes the rest if the round needs it.
func (c *session) offer(m *wire.Offer) error {
	s := c.s
	header, err := submission.ParseHeader(m.Header)
	if err != nil {
		return err
	}
	reply, body := wire.Stalled, 0
	if !s.stalled.Load() {
		reply, body = s.rounds.Offer(c.key, header, m.Again)
	}
	if err := c.conn.Send(&wire.Answer{Round: header.Round, Reply: reply}); err != nil {
		return err
	}
	if reply == wire.Send {
		sub, err := c.readUpload(header, body)
		if err == nil {
			err = s.rounds.Upload(sub)
		}
		if err != nil {
			return err
		}
	}
	if reply == wire.Send || reply == wire.Admitted {
		s.rounds.SendReceipt(header, c.conn)
	}
	return nil
}

// readUpload reads a body of that size, if any, and seven packets. Nothing is forwarded
// before all of it is here, so a client that drops out costs the other servers nothing.
func (c *session) readUpload(header *submission.Header, size int) (*submission.Submission, error) {
	c.conn.SetReadDeadline(time.Now().Add(c.s.fed.Period))
	defer c.conn.SetReadDeadline(time.Time{})
	sub := &submission.Submission{Header: header}
	if size > 0 {
		body, err := receive[*wire.Body](c.conn, wire.Small+size)
		if err != nil {
			return nil, err
		}
		sub.Body = body.Bytes
	}
	for i := range sub.Packets {
		packet, err := receive[*wire.Packet](c.conn, wire.Small)
		if err != nil {
			return nil, err
		}
		if sub.Packets[i] = c.repeats.Restore(i+1, packet.Sealed); sub.Packets[i] == nil {
			return nil, errUnexpected
		}
	}
	return sub, nil
}

// receive reads a message that must be of type M.
func receive[M wire.Message](conn wire.Conn, limit int) (M, error) {
	m, err := conn.Receive(limit)
	wanted, ok := m.(M)
	if err == nil && !ok {
		err = errUnexpected
	}
	return wanted, err
}
