package clientport

import (
	"context"
	"crypto/ed25519"
	"sync"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A session is one client's connection.
type session struct {
	conn wire.Conn
	key  ed25519.PublicKey
	// markAuthenticated replaces the limits that apply until the key is known to be enrolled
	// with the client's own.
	markAuthenticated func(*clientState)
	disconnect        context.CancelFunc
	follow            chan wire.Follow // from the read loop to the write loop

	mu           sync.Mutex
	lastStatus   *wire.Status            // the last one sent
	moveVersions [federation.Size]uint64 // of the addresses last sent for each server
	// limiter is the one that all unauthenticated connections share, and then the client's own.
	limiter rateLimiter
	slot    *slot // nil until the client is known to be in good standing
}

type rateLimiter interface{ Wait(context.Context) error }

// throttle waits until the client may have another message read, or another round sent.
func (s *session) throttle(ctx context.Context) error {
	s.mu.Lock()
	limiter := s.limiter
	s.mu.Unlock()
	return limiter.Wait(ctx)
}
