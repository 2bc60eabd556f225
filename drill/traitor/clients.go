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
	client atomic.Uint32 // the client's number, once the wrapped server has said it

	wantsFile atomic.Bool // the client has asked about a later era

	toDiscard int  // messages of a body that the wrapped server must not see
	discarded bool // some were discarded, so the wrapped server cannot restore short packets
}

// Receive keeps a censored client waiting for as long as it will: a refusal would only send the
// client to an honest server sooner. The reply to its offer comes at the last moment and asks for
// the body, which is then discarded.
func (c *clientConn) Receive(limit int) (wire.Message, error) {
	for ; c.toDiscard > 0; c.toDiscard-- {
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
		if ok && c.discarded {
			return nil, net.ErrClosed // once censoring stops, start on a new connection
		}
		return m, err
	}
	round, ok := roundOf(offer)
	if !ok {
		return m, nil
	}
	timeout := max(c.t.fed.Period/7, 2*time.Second) // the client's; it waits half that for a reply
	wait.Sleep(c.t.ctx, timeout*45/100)
	if err := c.Conn.Send(&wire.OfferReply{Round: round, Reply: wire.Send}); err != nil {
		return nil, err
	}
	c.toDiscard, c.discarded = 1+len(c.t.fed.Servers), true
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

// mislead tries to make a client believe that an unsaved post is saved, or send a saved post again.
// It also tries to confuse the client about the time, its number, and which servers are honest.
func (c *clientConn) mislead(m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Status:
		wrong := *m
		wrong.Now += uint64(c.t.fed.Period.Milliseconds() / 2)
		wrong.Next += rand.Uint64N(3)
		wrong.Last.Round = wrong.Next + 2 // as if the client's folder were an old copy
		switch rand.N(6) {
		case 0: // a careless client takes 0 for no number, and so counts the silent servers as agreeing
			wrong.Client = 0
		case 1: // news of an era, so that the client asks for the file
			return &wire.Era{Number: uint32(c.t.fed.Era()) + 1}
		case 2: // a stall and a recovery, to displace a server that the client asked for a late record
			wrong.Stalled = true
			time.AfterFunc(rand.N(c.t.fed.Period), func() { c.Conn.Send(m) })
		}
		return &wrong
	case *wire.OfferReply:
		replies := []wire.Reply{m.Reply, m.Reply, wire.Admitted, wire.Closed}
		return &wire.OfferReply{Round: m.Round, Reply: replies[rand.N(len(replies))]}
	case *wire.Receipt:
		return &wire.Receipt{Round: m.Round, Bytes: flipLastBit(m.Bytes)}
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
