// Package wire is how clients and servers talk: a small set of messages, over
// TLS 1.3 with a post-quantum key exchange, in which each side is known by an
// Ed25519 key and nothing else. See "Links" in docs/protocol.md.
package wire

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/big"
	"net"
	"runtime"
	"sync"
	"time"
)

// protocol is the name and version agreed in the TLS handshake.
const protocol Protocol = "lanternwall/1"

// Small is a limit for [Conn.Receive] that fits any message but those that
// carry a header, a body, a share, a round, an update or Data.
const Small = 4 << 10

// A Sender is the half of a [Conn] that sends.
type Sender interface{ Send(Message) error }

// A Conn carries messages to and from one authenticated party. After any error
// it must be closed.
type Conn interface {
	// Send writes a message, and keeps no reference to it. It may be called
	// from several goroutines. It fails if the other side stops reading for
	// long; Close interrupts it sooner.
	Send(Message) error
	// Receive reads the next message, and fails if that takes more than limit
	// bytes. The caller owns the result. One goroutine may call it at a time.
	Receive(limit int) (Message, error)
	// SetReadDeadline sets when a Receive, pending or future, gives up.
	SetReadDeadline(time.Time) error
	Close() error
}

// A DialFunc opens a TCP connection, perhaps through a proxy.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// ErrWrongKey is returned by [Dial] if another server than expected answers.
var ErrWrongKey = errors.New("the server does not have the key in the federation file")

// Dial connects to the server that holds the given key. A nil dial connects
// directly. The context governs the connecting only.
func Dial(ctx context.Context, dial DialFunc, address string, own ed25519.PrivateKey, server ed25519.PublicKey) (Conn, error) {
	return protocol.Dial(ctx, dial, address, own, server)
}

// Dial is [Dial], under this protocol's name.
func (p Protocol) Dial(ctx context.Context, dial DialFunc, address string, own ed25519.PrivateKey, server ed25519.PublicKey) (Conn, error) {
	return p.dial(ctx, dial, address, own, server.Equal)
}

func (p Protocol) dial(ctx context.Context, dial DialFunc, address string, own ed25519.PrivateKey, allowed func(crypto.PublicKey) bool) (Conn, error) {
	if dial == nil && runtime.GOOS != "js" { // a browser has no sockets, and no room for their code
		dial = new(net.Dialer).DialContext
	}
	raw, err := dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	config, err := p.tlsConfig(own, allowed)
	if err != nil {
		raw.Close()
		return nil, err
	}
	c, _, err := handshake(ctx, raw, config, tls.Client)
	if err != nil {
		return nil, err
	}
	c.socket.Trust()
	return c, nil
}

// An Acceptor is the listening side of the handshake.
type Acceptor struct{ config *tls.Config }

// NewAcceptor returns an Acceptor that lets in the keys that allowed accepts.
func NewAcceptor(own ed25519.PrivateKey, allowed func(ed25519.PublicKey) bool) (*Acceptor, error) {
	return protocol.NewAcceptor(own, allowed)
}

// NewAcceptor is [NewAcceptor], under this protocol's name.
func (p Protocol) NewAcceptor(own ed25519.PrivateKey, allowed func(ed25519.PublicKey) bool) (*Acceptor, error) {
	config, err := p.tlsConfig(own, func(k crypto.PublicKey) bool { return allowed(k.(ed25519.PublicKey)) })
	return &Acceptor{config}, err
}

// Accept runs the handshake on a new connection, and returns the key that the
// other side proved it holds. On failure it closes raw.
func (a *Acceptor) Accept(ctx context.Context, raw net.Conn) (Conn, ed25519.PublicKey, error) {
	c, key, trust, err := a.AcceptUnauthenticated(ctx, raw, 0)
	if err == nil {
		trust()
	}
	return c, key, err
}

// AcceptUnauthenticated is [Acceptor.Accept] for a port that lets in any key. Until the function
// that it returns is called, the other side may send only allowance bytes more in all.
func (a *Acceptor) AcceptUnauthenticated(ctx context.Context, raw net.Conn, allowance int) (
	Conn, ed25519.PublicKey, func(), error,
) {
	c, key, err := handshake(ctx, raw, a.config, tls.Server)
	if err != nil {
		return nil, nil, nil, err
	}
	c.socket.Allow(allowance)
	c.allowance = allowance
	return c, key, func() { trust(c.socket.RecordLimiter) }, nil
}

func (p Protocol) tlsConfig(own ed25519.PrivateKey, allowed func(crypto.PublicKey) bool) (*tls.Config, error) {
	config, err := PinnedTLS(own, string(p), func(s tls.ConnectionState) bool {
		return allowed(peerKey(s))
	})
	if err != nil {
		return nil, err
	}
	config.CurvePreferences = []tls.CurveID{tls.X25519MLKEM768}
	config.DynamicRecordSizingDisabled = true
	return config, nil
}

// A certificate is only an envelope for a key, and nobody checks its signature. So one
// is made, and each key is put in a copy: signing its own took a fifth of a client's handshake.
var (
	blankKey         = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	blankCertificate = sync.OnceValues(func() ([]byte, error) {
		template := &x509.Certificate{SerialNumber: big.NewInt(1)}
		return x509.CreateCertificate(rand.Reader, template, template, blankKey.Public(), blankKey)
	})
)

// PinnedTLS returns the settings for either end of a TLS 1.3 connection on which
// each side is known by a key and nothing else. The handshake fails unless both
// name the same protocol, and pinned accepts the other side's key. Use them with [Handshake].
func PinnedTLS(own ed25519.PrivateKey, protocol string, pinned func(tls.ConnectionState) bool) (*tls.Config, error) {
	blank, err := blankCertificate()
	if err != nil {
		return nil, err
	}
	cert := bytes.Replace(blank, blankKey.Public().(ed25519.PublicKey), own.Public().(ed25519.PublicKey), 1)
	return &tls.Config{
		Certificates:           []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: own}},
		MinVersion:             tls.VersionTLS13,
		NextProtos:             []string{protocol},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		// There is no authority to consult: VerifyConnection pins the key, and
		// the handshake proves possession of it.
		InsecureSkipVerify: true,
		GetConfigForClient: AfterHello(maxProof),
		VerifyConnection: func(s tls.ConnectionState) error {
			if s.NegotiatedProtocol != protocol {
				return errors.New("the other side does not speak " + protocol)
			}
			if peerKey(s) == nil || !pinned(s) {
				return ErrWrongKey
			}
			return nil
		},
	}, nil
}

// peerKey returns nil unless the other side's certificate has an Ed25519 key and no extensions.
// Package tls keeps it for as long as the connection, and extensions grow eightyfold when parsed.
func peerKey(s tls.ConnectionState) ed25519.PublicKey {
	if len(s.PeerCertificates) != 1 {
		return nil
	}
	cert := s.PeerCertificates[0]
	if len(cert.Extensions) > 0 {
		return nil
	}
	key, _ := cert.PublicKey.(ed25519.PublicKey)
	return key
}

// A Side is [tls.Client] or [tls.Server].
type Side func(net.Conn, *tls.Config) *tls.Conn

// Handshake runs TLS with settings from [PinnedTLS]. It reads little until the other side has
// proved that it holds its key.
func Handshake(ctx context.Context, raw net.Conn, config *tls.Config, side Side) (*tls.Conn, error) {
	limiter := LimitRecords(raw, maxHandshake)
	defer limiter.Trust()
	c := side(limiter, config)
	return c, c.HandshakeContext(ctx)
}

// handshake returns a connection whose limiter is still in force.
func handshake(ctx context.Context, raw net.Conn, config *tls.Config, side Side) (*conn, ed25519.PublicKey, error) {
	c := &conn{socket: socket{RecordLimiter: LimitRecords(raw, maxHandshake)}}
	c.tls = side(&c.socket, config)
	if err := c.tls.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, nil, err
	}
	return c, peerKey(c.tls.ConnectionState()), nil
}

type conn struct {
	allowance int // the longest message, until the other side is trusted
	socket    socket
	tls       *tls.Conn
	sending   sync.Mutex // keeps messages whole
}

func (c *conn) Send(m Message) error {
	c.sending.Lock()
	defer c.sending.Unlock()
	if !c.socket.trusted.Load() {
		return Write(c.tls, m) // a stranger could hold a batch by not reading
	}
	c.socket.gather()
	return errors.Join(Write(c.tls, m), c.socket.release())
}

func (c *conn) Receive(limit int) (Message, error) {
	if c.socket.trusted.Load() {
		return Read(c.tls, limit)
	}
	// A message gets its room as soon as it announces its length. Which limit applies is
	// decided at its first byte, since the other side may be trusted by then.
	first := make([]byte, 1)
	if _, err := io.ReadFull(c.tls, first); err != nil {
		return nil, err
	}
	if !c.socket.trusted.Load() {
		limit = min(limit, c.allowance)
	}
	return Read(io.MultiReader(bytes.NewReader(first), c.tls), limit)
}

func (c *conn) SetReadDeadline(t time.Time) error { return c.socket.SetReadDeadline(t) }

// Close drops the connection without TLS's farewell, which could block.
// Messages delimit themselves, so a cut one is noticed without it.
func (c *conn) Close() error { return c.socket.Close() }
