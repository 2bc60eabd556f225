// Package trace lets drills and tests reach into a running client, without these hooks being part
// of its public API. Like net/http/httptrace, it works through the context given to Client.Run.
package trace

import (
	"context"
	"crypto/ed25519"
	"time"

	"github.com/lanternwall/lanternwall/internal/wire"
)

// Hooks are all optional.
type Hooks struct {
	// Conn wraps each new connection to a server. The key is the client's own.
	// The wrapper's Send may block, and must not modify the message.
	Conn func(server int, key ed25519.PrivateKey, c wire.Conn) wire.Conn
	// Receipted is told of each round for which five right receipts come. It must not block.
	Receipted func(round uint64)
	// Wall replaces the machine's idea of the date and time.
	Wall func() time.Time
	// Seed fixes the client's upload times, back-off and order of servers, so that two
	// runs can be compared. Keys, nonces and cells never come from it.
	Seed *[32]byte
}

type key struct{}

// With returns a context that carries h.
func With(ctx context.Context, h *Hooks) context.Context { return context.WithValue(ctx, key{}, h) }

// From returns the hooks that ctx carries, or empty ones.
func From(ctx context.Context) Hooks {
	if h, ok := ctx.Value(key{}).(*Hooks); ok {
		return *h
	}
	return Hooks{}
}
