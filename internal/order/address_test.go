package order

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// Server 7 gives server 2's address as its own. If server 2 finished a handshake
// that was meant for server 7, it would drop its real link with server 1.
func TestTrapALiarCannotPointALinkAtAnHonestServer(t *testing.T) {
	c := newCluster(t, 0)
	victim := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer victim.Close()
	own, other := c.configs[0], c.configs[1]
	own.Meter, own.Locate = func(c net.Conn) net.Conn { return c }, func(int) string { return victim.Addr().String() }
	go (&network{ctx: t.Context(), cfg: own, tls: tlsConfig(own, "chain")}).dial(7)
	conn := tls.Server(must.Get(victim.Accept()), tlsConfig(other, "chain"))
	defer conn.Close()
	if conn.HandshakeContext(t.Context()) == nil {
		t.Error("server 2 took it for a new link from server 1")
	}
}
