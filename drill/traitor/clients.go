package traitor

import (
	"math/rand/v2"
	"slices"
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
	client atomic.Uint32                   // the client's number, once the wrapped server has said it
	attest func(*wire.Status) wire.Message // signs a false one; nil unless the connection is to a front

	wantsFile atomic.Bool // the client has asked about a later era
}

// Receive keeps a censored client waiting for as long as it will: a refusal would only send the
// client to an honest server sooner. The reply to an offer comes at the last moment and asks for
// the upload, which is then discarded.
func (c *clientConn) Receive(limit int) (wire.Message, error) {
	for {
		m, err := c.Conn.Receive(max(limit, record.MaxRound))
		censored := c.t.censored(c.client.Load())
		switch m := m.(type) {
		case *wire.WantFederation:
			c.wantsFile.Store(true)
		case *wire.Offer:
			if censored {
				timeout := max(c.t.fed.Pace()/7, 2*time.Second) // the client's; it waits half that for a reply
				wait.Sleep(c.t.ctx, timeout*45/100)
				c.Conn.Send(&wire.UploadReply{Round: m.Round, Reply: wire.Send}) // after an error, so does the next Receive fail
				continue
			}
		case *wire.Upload, *wire.Body:
			if censored {
				continue
			}
			if upload, ok := m.(*wire.Upload); ok && c.t.On(Frame) {
				c.spoil(upload)
			}
		}
		return m, err
	}
}

// spoil changes an upload before the wrapped server packs it. The colluders pass it all the same.
func (c *clientConn) spoil(m *wire.Upload) {
	client, needed := c.client.Load(), federation.Quorum
	if m.Deal == nil && c.t.fed.Tables == federation.Factored {
		needed = federation.Faulty + 1
	}
	switch client % 4 {
	case 0: // if this were admitted, the client would be convicted
		m.Claim[0] ^= 1
	case 1: // and with this, its text would come out changed
		m.Claim[len(m.Claim)*2/3] ^= 1
	default: // this is admitted, by so few that the rest must use a claim that they could not check
		for _, server := range c.t.honest {
			if c.t.favours(server, m.Round, client, needed-len(c.t.Keys)) {
				continue
			}
			m.MACs[server-1][0] ^= 1
			if m.Deal != nil {
				m.Deal.Packets[server-1][0] ^= 1
			}
		}
	}
}

func (c *clientConn) Send(genuine wire.Message) error {
	m := genuine
	if attested, ok := m.(*wire.Attested); ok {
		m = attested.Message
	}
	lie := c.rewrite(m, func() { c.Conn.Send(genuine) })
	if status, ok := lie.(*wire.Status); lie == nil {
		return nil
	} else if lie == m {
		lie = genuine
	} else if ok && c.attest != nil {
		lie = c.attest(status)
	}
	return c.Conn.Send(lie)
}

// rewrite returns what the client gets in place of a message, or nil. To take a lie back, it calls sendGenuine.
func (c *clientConn) rewrite(m wire.Message, sendGenuine func()) wire.Message {
	status, isStatus := m.(*wire.Status)
	if isStatus {
		c.client.Store(status.Client)
	}
	switch client := c.client.Load(); {
	case c.t.On(Equivocate) && c.wantsFile.Load():
		return &wire.Data{Bytes: c.t.hostileFile()}
	case c.t.censored(client) && !isStatus:
		return nil
	case c.t.On(Equivocate) && client%2 == 1:
		return c.mislead(m, sendGenuine)
	case c.t.On(Frame) && client%2 == 0 && isStatus:
		excluded := *status
		excluded.Standing = federation.Excluded
		return &excluded
	}
	return m
}

// mislead tries to make a client believe that an unsaved post is saved, or send a saved post again.
// It also tries to confuse the client about the time, its number, and which servers are honest.
func (c *clientConn) mislead(m wire.Message, sendGenuine func()) wire.Message {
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
			time.AfterFunc(rand.N(c.t.fed.Period), sendGenuine)
		}
		return &wrong
	case *wire.UploadReply:
		replies := []wire.Reply{m.Reply, m.Reply, wire.Admitted, wire.Closed, wire.Undealt}
		return &wire.UploadReply{Round: m.Round, Reply: replies[rand.N(len(replies))]}
	case *wire.Receipt:
		wrong := &wire.Receipt{Round: m.Round, From: 1<<federation.Size - 1} // one right receipt too few
		copy(wrong.MACs[:federation.Quorum-1], m.MACs[:])
		return wrong
	case *wire.Keys: // of the traitor's own making
		_, public := submission.GenerateSealingKey()
		return &wire.Keys{Round: m.Round, SealingKeys: [federation.Size][]byte(slices.Repeat([][]byte{public}, federation.Size))}
	case *wire.Update:
		return c.t.forgeUpdate(m)
	}
	return m
}
