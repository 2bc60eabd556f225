package wire

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"sync/atomic"

	"github.com/lanternwall/lanternwall/federation"
)

// A ClientPort is what a client knows of a server whose client port it dials. The server may answer
// there, or one of its fronts. Nothing else in this package accepts a front.
type ClientPort struct {
	Federation [32]byte
	Identity   ed25519.PublicKey
	// Next, if set, returns the first round that the client has not verified.
	Next func() uint64
	// Spare is for a client that has another connection. Its hello says so, and a busy server then lets
	// clients that have none overtake it.
	Spare bool
}

// ClientPortOf returns the client port of one of a federation's servers.
func ClientPortOf(fed *federation.Federation, server int) ClientPort {
	return ClientPort{Federation: fed.ID(), Identity: fed.Server(server).Identity}
}

// spareHint follows the protocols in the hello of a spare connection. It is never agreed on.
const spareHint = Version + " spare"

// ErrExpired says that the client has verified the last round of a front's certificate. Either that front
// has been removed, or its server is far behind.
var ErrExpired = errors.New("the front's certificate has expired")

var errNotAttested = errors.New("a front has sent something that its server did not sign")

// Dial connects to the port. A nil dial connects directly. The context governs the connecting only.
func (p ClientPort) Dial(ctx context.Context, dial DialFunc, address string, own ed25519.PrivateKey) (Conn, error) {
	config, err := PinnedTLS(own, anyKey, withFallbacks(protocol)...)
	if err != nil {
		return nil, err
	}
	if p.Spare {
		config.NextProtos = append(config.NextProtos, spareHint)
	}
	var front *frontConn
	verifyForm := config.VerifyConnection
	config.VerifyConnection = func(s tls.ConnectionState) error {
		if err := verifyForm(s); err != nil || peerKey(s).Equal(p.Identity) {
			return err
		}
		front = &frontConn{port: p, key: peerKey(s), own: own.Public().(ed25519.PublicKey)}
		m, _ := Read(bytes.NewReader(s.OCSPResponse), MaxControlMessage)
		certificate, ok := m.(*FrontCertificate)
		if !ok {
			return ErrWrongKey
		}
		return front.accept(certificate)
	}
	conn, err := dialTLS(ctx, dial, address, config)
	if err != nil {
		return nil, err
	} else if front == nil {
		return conn, nil
	}
	front.TLSConn = conn
	return front, nil
}

// A frontConn is a client's connection to a front. It checks and removes all that the server has signed
// for it, so that its caller cannot tell a front from a server.
type frontConn struct {
	*TLSConn
	port     ClientPort
	key, own ed25519.PublicKey // the front's, and the client's
	last     uint64            // of the latest certificate
	request  atomic.Pointer[Message]
}

func (c *frontConn) accept(m *FrontCertificate) error {
	if !ed25519.Verify(c.port.Identity, m.signed(c.port.Federation, c.port.Identity, c.key), m.Signature[:]) {
		return ErrWrongKey
	}
	c.last = m.Last
	return c.checkExpiry()
}

func (c *frontConn) checkExpiry() error {
	if c.port.Next != nil && c.port.Next() > c.last {
		return ErrExpired
	}
	return nil
}

func (c *frontConn) Send(m Message) error {
	switch m.(type) {
	case *Cancel, *WantInvitationStates: // a newsroom waits for each reply before it asks again
		c.request.Store(new(m))
	}
	return c.TLSConn.Send(m)
}

func (c *frontConn) Receive(limit int) (Message, error) {
	for {
		m, err := c.TLSConn.Receive(limit)
		if err != nil {
			return nil, err
		}
		renewal, isRenewal := m.(*FrontCertificate)
		if !isRenewal {
			return c.open(m)
		} else if renewal.Last <= c.last { // repeats would cost the client more than their bytes
			return nil, ErrBadMessage
		} else if err := c.accept(renewal); err != nil {
			return nil, err
		}
	}
}

// open returns the message for the caller, if the front may send it.
func (c *frontConn) open(m Message) (Message, error) {
	if err := c.checkExpiry(); err != nil {
		return nil, err
	}
	var request Message
	if asked := c.request.Load(); asked != nil {
		request = *asked
	}
	switch m := m.(type) {
	case *Attested:
		if !ed25519.Verify(c.port.Identity, m.signed(c.Binding(), c.own, request), m.Signature[:]) {
			return nil, errNotAttested
		}
		return m.Message, nil
	case *Status:
		return nil, errNotAttested
	case *InvitationStates, *Done, *Refusal:
		if request != nil {
			return nil, errNotAttested
		}
	}
	return m, nil
}
