package peer

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

type oneFront ed25519.PublicKey

func (f oneFront) Lists(key ed25519.PublicKey) bool { return key.Equal(ed25519.PublicKey(f)) }
func (f oneFront) Serve(_ context.Context, _ ed25519.PublicKey, _ wire.Protocol, conn net.Conn) {
	wire.GreetFront(conn, true)
}

func TestAFrontIsNoPeerAndAPeerIsNoFront(t *testing.T) {
	public, front, _ := ed25519.GenerateKey(nil)
	_, stranger, _ := ed25519.GenerateKey(nil)
	config, server := links(t, 2, "").config, fed.Server(2).Identity
	config.Fronts = oneFront(public)
	address, _ := run(t, must.Get(New(config)), "127.0.0.1:0", nil)
	for _, c := range []struct {
		who       string
		key       ed25519.PrivateKey
		protocols []wire.Protocol
		want      error
	}{
		{"the front", front, frontProtocols, nil},
		{"the front", front, []wire.Protocol{wire.PeerProtocol(0), wire.LogProtocol(config.EraID)}, wire.ErrUnlisted},
		{"a stranger", stranger, frontProtocols, wire.ErrUnlisted},
		{"a peer", fed.Key(3).Identity, frontProtocols, wire.ErrUnlisted},
	} {
		for _, p := range c.protocols {
			conn, https, err := p.DialAsFront(t.Context(), address, c.key, server)
			if !errors.Is(err, c.want) || https != (err == nil) {
				t.Errorf("%s, in %q: %v", c.who, p, err)
			} else if err == nil {
				conn.Close()
			}
		}
	}
}
