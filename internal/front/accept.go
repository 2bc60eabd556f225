package front

import (
	"context"
	"crypto/ed25519"
	"net"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A connection is unauthenticated until its key is known to be that of a client in good standing.
const (
	maxUnauthenticated     = 4096             // connections
	unauthenticatedTimeout = 30 * time.Second // to shake hands and enrol
	unauthenticatedBytes   = 4 << 10          // that a connection may send after its handshake
	unauthenticatedRate    = 2000             // messages a second, from and to all of them together
)

// NewAcceptor returns the port's side of the handshake. It accepts any client's key.
func NewAcceptor(identity ed25519.PrivateKey) (*wire.Acceptor, error) {
	return wire.NewAcceptor(identity, func(ed25519.PublicKey) bool { return true })
}

// ServeStandby serves the client port of a server that is in no running era, until ctx
// ends. It answers only requests for the federation's file, which file returns.
func ServeStandby(ctx context.Context, l, tunnels net.Listener, acceptor *wire.Acceptor, era int, file func() []byte) {
	most := min(maxUnauthenticated, MaxConnections())
	limits := connlimit.Limits{Unauthenticated: most, Total: most, Timeout: unauthenticatedTimeout}
	connlimit.Serve(ctx, l, limits, func(ctx context.Context, raw net.Conn, _ func()) {
		if conn, _, _, err := acceptor.AcceptUnauthenticated(ctx, raw, unauthenticatedBytes); err == nil {
			m, _ := conn.Receive(wire.MaxControlMessage)
			if m, ok := m.(*wire.WantFederation); ok {
				sendFederation(conn, m, era, file)
			}
		}
	}, tunnels)
}

// sendFederation sends the federation's file, if its era is later than the requester's.
func sendFederation(conn wire.Conn, m *wire.WantFederation, era int, file func() []byte) error {
	if m.Era >= uint32(era) {
		return conn.Send(&wire.Done{})
	}
	return conn.Send(&wire.Data{Bytes: file()})
}
