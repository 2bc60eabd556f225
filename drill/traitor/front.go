package traitor

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"net/http/httputil"
	"net/url"

	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// WrapFront returns the hook that makes a front of the given server treat clients as that traitor
// does. Its operator has given it the server's key, so it can also sign a false status.
func WrapFront(ctx context.Context, config server.Config, options Options) func(ed25519.PublicKey, wire.Conn) wire.Conn {
	t := newTraitor(ctx, config, options)
	var bulletin http.Handler = httputil.NewSingleHostReverseProxy(must.Get(url.Parse(t.fed.Server(t.self).URL)))
	t.bulletin.Store(&bulletin)
	return func(client ed25519.PublicKey, conn wire.Conn) wire.Conn {
		bound := conn.(interface{ Binding() wire.Binding })
		return &clientConn{Conn: conn, t: t, attest: func(status *wire.Status) wire.Message {
			return wire.Attest(config.Key.Identity, bound.Binding(), client, nil, status)
		}}
	}
}
