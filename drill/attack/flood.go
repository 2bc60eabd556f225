package attack

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"net"
	"sync"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	floodConnections     = 200
	floodUnauthenticated = 144 // so that seven attackers make 1,000
	oversize             = 8 << 20
)

// flood sends every server submissions that are too large, cut short or never finished. It then
// opens connections by the hundred to the target, and holds them until the round closes. All
// attackers also open unauthenticated connections to every public port of one server, which changes
// with the round.
func (a *attacker) flood(ctx context.Context, target int, s *submission.Submission) {
	var abuse sync.WaitGroup
	defer abuse.Wait()
	huge := *s
	huge.Body = make([]byte, oversize)
	const handshake = 4 << 10 // more than TLS and the rest of the header take
	midway := handshake + len(s.Header.Claim) + (len(s.Body)+submission.Servers*submission.PacketSize)/2
	for server := 1; server <= federation.Size; server++ {
		abuse.Go(func() {
			if len(s.Body) > 0 {
				a.submit(ctx, nil, server, &huge)
			} else if conn, err := a.connect(ctx, nil, server, a.key); err == nil {
				conn.Send(&wire.Body{Bytes: huge.Body})
			}
		})
		abuse.Go(func() { a.submit(ctx, stopAfter(midway, true), server, s) })
		abuse.Go(func() { a.submit(ctx, stopAfter(midway, false), server, s) })
		abuse.Go(func() {
			if conn, err := a.connect(ctx, nil, server, a.key); err == nil {
				conn.Send(&wire.Upload{Round: s.Header.Round, Claim: huge.Body[1:]})
			}
		})
	}
	abuses := OnServer(a.run.Federation, int(s.Header.Round%federation.Size)+1)
	for i := range floodUnauthenticated {
		abuse.Go(func() { abuses[(i+a.Index)%len(abuses)].Do(ctx) })
	}
	card := a.run.Federation.Server(target)
	for i := range floodConnections {
		abuse.Go(func() {
			switch i % 5 {
			case 0:
				a.connect(ctx, nil, target, a.key)
			case 1:
				_, unknownKey, _ := ed25519.GenerateKey(nil)
				a.connect(ctx, nil, target, unknownKey)
			case 2:
				holdOpen(ctx, card.ClientAddress, "")
			case 3:
				holdOpen(ctx, card.ClientAddress, rand.Text())
			case 4:
				holdOpen(ctx, card.PeerAddress, "\x16\x03\x01\x3f\xff") // the start of a long TLS record
			}
		})
	}
	<-ctx.Done()
}

// holdOpen connects, sends bytes that are no handshake, and stays connected until ctx ends.
func holdOpen(ctx context.Context, address, says string) {
	if conn, err := new(net.Dialer).DialContext(ctx, "tcp", address); err == nil {
		context.AfterFunc(ctx, func() { conn.Close() })
		conn.Write([]byte(says))
	}
}

// stopAfter dials connections that carry only so many bytes, and then either
// hang up or fall silent.
func stopAfter(bytes int, hangUp bool) wire.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &shortConn{conn, bytes, hangUp}, nil
	}
}

type shortConn struct {
	net.Conn
	left   int
	hangUp bool
}

func (c *shortConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p[:min(len(p), c.left)])
	c.left -= n
	if c.left == 0 && c.hangUp {
		c.Close()
	}
	return len(p), err
}
