package traitor

import (
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A clientConn is a connection from a client.
type clientConn struct {
	wire.Conn
	t      *traitor
	client atomic.Uint32 // its number, once the server inside has said it

	wantsFile atomic.Bool // it has asked about a later era

	swallowing int  // messages of a body that the server inside must not see
	swallowed  bool // some, so that the server inside cannot restore short packets
}

// Receive strings a censored client along for as long as it will wait: a refusal
// would only send it to an honest server sooner. The answer comes at the last
// moment, asks for the body, and the body goes nowhere.
func (c *clientConn) Receive(limit int) (wire.Message, error) {
	for ; c.swallowing > 0; c.swallowing-- {
		if _, err := c.Conn.Receive(record.MaxRound); err != nil {
			return nil, err
		}
	}
	m, err := c.Conn.Receive(limit)
	if _, ok := m.(*wire.WantFederation); ok {
		c.wantsFile.Store(true)
	}
	offer, ok := m.(*wire.Offer)
	if !ok || !c.t.censored(c.client.Load()) {
		if ok && c.swallowed {
			return nil, net.ErrClosed // a censor that has reformed starts afresh
		}
		return m, err
	}
	round, ok := roundOf(offer)
	if !ok {
		return m, nil
	}
	patience := max(c.t.fed.Period/7, 2*time.Second) // the client's; it waits half that for an answer
	wait.Sleep(c.t.ctx, patience*45/100)
	if err := c.Conn.Send(&wire.OfferReply{Round: round, Reply: wire.Send}); err != nil {
		return nil, err
	}
	c.swallowing, c.swallowed = 1+len(c.t.fed.Servers), true
	return c.Receive(limit)
}

func (c *clientConn) Send(m wire.Message) error {
	status, isStatus := m.(*wire.Status)
	if isStatus {
		c.client.Store(status.Client)
	}
	switch client := c.client.Load(); {
	case c.t.On(Equivocate) && c.wantsFile.Load():
		m = &wire.Data{Bytes: c.t.hostileFile()}
	case c.t.censored(client) && !isStatus:
		return nil
	case c.t.On(Equivocate) && client%2 == 1:
		m = c.mislead(m)
	case c.t.On(Frame) && client%2 == 0 && isStatus:
		excluded := *status
		excluded.Standing = federation.Excluded
		m = &excluded
	}
	return c.Conn.Send(m)
}

// mislead tries to make a client believe that a post is saved when it is not,
// send it again when it is, or lose track of the time, its number or its honest servers.
func (c *clientConn) mislead(m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Status:
		wrong := *m
		wrong.Now += uint64(c.t.fed.Period.Milliseconds() / 2)
		wrong.Next += rand.Uint64N(3)
		switch rand.N(6) {
		case 0: // a number that a careless client takes for no number, on which the silent servers agree
			wrong.Client = 0
		case 1: // news of an era, so that the client asks for the file
			return &wire.Era{Number: uint32(c.t.fed.Era()) + 1}
		case 2: // a recovery, which takes the entry's place from a server that was asked for a late record
			wrong.Stalled = true
			time.AfterFunc(rand.N(c.t.fed.Period), func() { c.Conn.Send(m) })
		}
		return &wrong
	case *wire.OfferReply:
		return &wire.OfferReply{Round: m.Round, Reply: []wire.Reply{m.Reply, m.Reply, wire.Admitted, wire.Closed}[rand.N(4)]}
	case *wire.Receipt:
		return &wire.Receipt{Round: m.Round, Bytes: spoilt(m.Bytes)}
	case *wire.Update:
		return c.t.forgeUpdate(m)
	}
	return m
}

func roundOf(offer *wire.Offer) (uint64, bool) {
	h, err := submission.ParseHeader(offer.Header)
	if err != nil {
		return 0, false
	}
	return h.Round, true
}
