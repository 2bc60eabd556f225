package wire

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// This file is what a server signs, so that clients will talk to its fronts. See "Fronts'
// certificates" in docs/protocol/fronts.md. The client's side is in clientport.go.

// A FrontCertificate is a server's word that a TLS key is its front's, up to a round. A front shows it
// in the handshake, and sends each later one as a message.
type FrontCertificate struct {
	Last      uint64
	Signature [ed25519.SignatureSize]byte
}

func (*FrontCertificate) kind() kind { return 26 }
func (m *FrontCertificate) serialize(c *coder.Coder) {
	c.Uint64(&m.Last)
	c.Fixed(m.Signature[:])
}

// CertifyFront returns a certificate for a front's TLS key.
func CertifyFront(identity ed25519.PrivateKey, federation [32]byte, key ed25519.PublicKey, last uint64) *FrontCertificate {
	m := &FrontCertificate{Last: last}
	copy(m.Signature[:], ed25519.Sign(identity, m.signed(federation, identity.Public().(ed25519.PublicKey), key)))
	return m
}

func (m *FrontCertificate) signed(federation [32]byte, identity, key ed25519.PublicKey) []byte {
	label := []byte("lanternwall/v1 front certificate\x00")
	return binary.BigEndian.AppendUint64(slices.Concat(label, federation[:], identity, key), m.Last)
}

// LastCertifiedRound returns how far a server certifies its fronts, given its first unpublished round.
// That is about an hour ahead, and moves on four times in that time. A server may be two rounds behind its clients.
func LastCertifiedRound(next uint64, period time.Duration) uint64 {
	step := uint64(max(submission.Life(period)/4, 2))
	return next - next%step + 4*step
}

// NewFrontAcceptor returns a front's side of the handshake, which lets in any key. The certificate goes
// where TLS has room for an OCSP response. Only [ClientPort.Dial] looks there, so every other dialler
// sees just a wrong key.
func NewFrontAcceptor(key ed25519.PrivateKey, certificate func() *FrontCertificate) (*Acceptor, error) {
	a, err := NewAcceptor(key, anyKey)
	if err != nil {
		return nil, err
	}
	bare := a.config.Certificates[0]
	a.config.Certificates = nil
	a.config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		shown := bare
		shown.OCSPStaple = encoded(certificate())
		return &shown, nil
	}
	return a, nil
}

// encoded returns the bytes of a message, or none for nil.
func encoded(m Message) []byte {
	var b bytes.Buffer
	if m != nil {
		Write(&b, m) // a buffer takes everything
	}
	return b.Bytes()
}

// A Binding names one TLS connection. Its two ends get the same value, which neither can choose.
type Binding [32]byte

// Binding returns the connection's binding (RFC 9266).
func (c *TLSConn) Binding() Binding {
	state := c.tls.ConnectionState()
	b, _ := state.ExportKeyingMaterial("EXPORTER-Channel-Binding", nil, len(Binding{})) // TLS 1.3 always can
	return Binding(b)
}

// Attested is a message that a server has signed for one connection to its front. Clients and newsrooms
// believe these messages when three servers agree, so a front must not be able to make them up.
type Attested struct {
	Message   Message // a Status, or the reply to a newsroom's Cancel or WantInvitationStates
	Signature [ed25519.SignatureSize]byte
}

func (*Attested) kind() kind { return 27 }
func (m *Attested) serialize(c *coder.Coder) {
	var k kind
	if !c.Reading() {
		k = m.Message.kind()
	}
	coder.Number(c, &k, 1)
	if c.Reading() {
		for _, empty := range []Message{new(Status), new(InvitationStates), new(Done), new(Refusal)} {
			if empty.kind() == k {
				m.Message = empty
			}
		}
	}
	if c.Require(m.Message != nil); !c.Failed() {
		m.Message.serialize(c)
		c.Fixed(m.Signature[:])
	}
}

// Attest signs a message for the client with that key, on that connection. The request is the
// newsroom's, or nil for a Status. A front may change a Status's Stalled, and nothing else.
func Attest(identity ed25519.PrivateKey, on Binding, client ed25519.PublicKey, request, m Message) *Attested {
	a := &Attested{Message: m}
	copy(a.Signature[:], ed25519.Sign(identity, a.signed(on, client, request)))
	return a
}

func (m *Attested) signed(on Binding, client ed25519.PublicKey, request Message) []byte {
	message := m.Message
	if status, ok := message.(*Status); ok {
		unstalled := *status
		unstalled.Stalled = false
		message, request = &unstalled, nil
	}
	return slices.Concat([]byte("lanternwall/v1 attested\x00"), on[:], client, encoded(message), encoded(request))
}
