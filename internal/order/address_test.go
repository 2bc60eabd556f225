package order

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Server 7 gives server 2's address as its own. If server 2 finished a handshake
// that was meant for server 7, it would drop its real link with server 1.
func TestTrapALiarCannotPointALinkAtAnHonestServer(t *testing.T) {
	c := newCluster(t, 0)
	victim := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer victim.Close()
	links := newLinks(c.configs[0], func(int) string { return victim.Addr().String() }, nil)
	go links.DialLog(t.Context(), 7)
	anyKey := func(ed25519.PublicKey) bool { return true }
	config := must.Get(wire.PinnedTLS(testKey(2), anyKey, wire.LogProtocol(c.configs[1].ID)))
	conn := tls.Server(must.Get(victim.Accept()), config)
	defer conn.Close()
	if conn.HandshakeContext(t.Context()) == nil {
		t.Error("server 2 took it for a new link from server 1")
	}
}

// Or a peer that is catching up would be sent every pending statement five times a second.
func TestAPeerWithNoEngineGetsNoLink(t *testing.T) {
	l := sampleLog(t, t.TempDir())
	l.cfg.Dial = func(context.Context, int) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go func() {
			defer theirs.Close()
			sampleLog(t, t.TempDir()).Serve(7, theirs)
		}()
		return ours, nil
	}
	l.cfg.Wrap = func(int, net.Conn) net.Conn {
		t.Fatal("a link was made")
		return nil
	}
	bareNetwork(t.Context(), l).dial(1)
}
