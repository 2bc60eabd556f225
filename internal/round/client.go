package round

import (
	"crypto/ed25519"
	"time"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A Conn is what an upload needs of a connection. Its methods are called without the lock.
type Conn interface {
	wire.Sender
	Receive(limit int) (wire.Message, error)
	SetReadDeadline(time.Time) error
}

// A Client is one connection from a client. One goroutine may use it at a time.
type Client struct {
	Key  ed25519.PublicKey
	Conn Conn

	packetCache submission.PacketCache
}

// HandleOffer replies to a client's header, and reads the rest of the submission if the round needs
// it. After an error the connection must be closed.
func (mgr *Manager) HandleOffer(c *Client, m *wire.Offer, stalled bool) error {
	header, err := submission.ParseHeader(m.Header)
	if err != nil {
		return err
	}
	reply, body := wire.Stalled, 0
	if !stalled {
		reply, body = mgr.CheckOffer(c.Key, header, m.Again)
	}
	if err := c.Conn.Send(&wire.OfferReply{Round: header.Round, Reply: reply}); err != nil {
		return err
	}
	if reply == wire.Send {
		sub, err := c.readUpload(header, body, mgr.h.Now().Add(mgr.h.Federation.Period))
		if err == nil {
			err = mgr.Upload(sub)
		}
		if err != nil {
			return err
		}
	}
	if reply == wire.Send || reply == wire.Admitted {
		mgr.SendReceipt(header, c.Conn)
	}
	return nil
}

// readUpload reads a body of that size, if any, and seven packets. Nothing is forwarded
// before the whole upload is here, so a client that drops out costs the other servers nothing.
func (c *Client) readUpload(header *submission.Header, size int, deadline time.Time) (*submission.Submission, error) {
	c.Conn.SetReadDeadline(deadline)
	defer c.Conn.SetReadDeadline(time.Time{})
	sub := &submission.Submission{Header: header}
	if size > 0 {
		body, err := expect[*wire.Body](c.Conn, wire.MaxControlMessage+size)
		if err != nil {
			return nil, err
		}
		sub.Body = body.Bytes
	}
	packets, err := expect[*wire.Packets](c.Conn, wire.MaxControlMessage+submission.Servers*submission.PacketSize)
	if err != nil {
		return nil, err
	}
	if len(packets.Sealed) != submission.Servers {
		return nil, errUnexpected
	}
	for i, sent := range packets.Sealed {
		if sub.Packets[i] = c.packetCache.Restore(i+1, sent); sub.Packets[i] == nil {
			return nil, errUnexpected
		}
	}
	return sub, nil
}

// expect reads a message that must be of type M.
func expect[M wire.Message](conn Conn, limit int) (M, error) {
	m, err := conn.Receive(limit)
	wanted, ok := m.(M)
	if err == nil && !ok {
		err = errUnexpected
	}
	return wanted, err
}
