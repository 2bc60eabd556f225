package wire

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"

	"github.com/lanternwall/lanternwall/internal/sys/coder"
)

// This file is how a front reaches its server. See "A front's connections" in docs/implementation/front-link.md.

// The protocols in which a front dials its server's peer port.
const (
	FrontProtocol     Protocol = Version + " front"      // its link
	FrontCallProtocol Protocol = Version + " front call" // HTTP/2, in which the front asks
	FrontBackProtocol Protocol = Version + " front back" // HTTP/2, in which the server asks
)

// ErrUnlisted is returned by [Protocol.DialAsFront] if the server has proved its key, and refused the front's.
var ErrUnlisted = errors.New("the server does not list this front")

// GreetFront tells a front that it has been let in, and whether its web port must speak HTTPS.
func GreetFront(conn net.Conn, https bool) {
	coder.Write(conn, func(c *coder.Coder) { c.Bool(&https) }) // if that fails, so does the next use
}

// DialAsFront connects a front to its server, and returns the stream that follows the greeting.
func (p Protocol) DialAsFront(
	ctx context.Context, address string, own ed25519.PrivateKey, server ed25519.PublicKey,
) (_ net.Conn, https bool, _ error) {
	c, err := p.Dial(ctx, nil, address, own, server)
	if err != nil {
		return nil, false, err
	}
	conn := c.Hijack()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	// In TLS 1.3 a refusal comes only now, as an alert that nobody else could have sent.
	if err = coder.Read(conn, 1, func(c *coder.Coder) { c.Bool(&https) }); err == nil {
		return conn, https, nil
	}
	conn.Close()
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" {
		err = ErrUnlisted
	}
	return nil, false, err
}
