package peer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/wire"
)

// maxIncoming is the most connections for calls that one peer may have here.
const maxIncoming = 128

// incoming are the connections for calls that one peer has dialled. Behind a relay a dead one looks like
// a quiet one, so none may keep a new one out: the oldest gives way.
type incoming struct {
	places chan struct{} // a semaphore, held until a connection's work has ended

	mu   sync.Mutex
	ends []*context.CancelFunc // oldest first
}

// admit calls serve once there is room, with a context that ends when the connection must give way.
func (in *incoming) admit(ctx context.Context, serve func(context.Context)) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	in.add(&end)
	defer in.remove(&end)
	select {
	case in.places <- struct{}{}:
		defer func() { <-in.places }()
		serve(ctx)
	case <-ctx.Done():
	}
}

func (in *incoming) add(end *context.CancelFunc) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.ends = append(in.ends, end); len(in.ends) > maxIncoming {
		(*in.ends[0])()
		in.ends = slices.Delete(in.ends, 0, 1)
	}
}

func (in *incoming) remove(end *context.CancelFunc) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.ends = slices.DeleteFunc(in.ends, func(e *context.CancelFunc) bool { return e == end })
}

// serve serves a connection for calls, or one of a bundle, until it should be closed.
func (l *Links) serve(ctx context.Context, from int, conn *wire.TLSConn, handle Handler) {
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	serveCalls := func(ctx context.Context, conn wire.Conn) { l.serveCalls(ctx, from, conn, handle) }
	if conn.Protocol() == stripeProtocol(l.config.Era) {
		l.peers[from-1].bundles.join(ctx, conn, l.maxSilence, serveCalls)
	} else {
		serveCalls(ctx, conn)
	}
}

func (l *Links) serveCalls(ctx context.Context, from int, bare wire.Conn, handle Handler) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	conn := l.config.Wrap(from, bare)
	defer conn.Close()
	for {
		bare.SetReadDeadline(time.Now().Add(l.config.MaxConnAge + l.maxSilence)) // by when a live caller has closed it
		request, err := conn.Receive(wire.MaxPeerRequest)
		if err == nil {
			stopPulses := l.startPulses(bare, hangUp)
			err = handle(ctx, from, request, conn)
			stopPulses()
		}
		if err != nil {
			return
		}
	}
}
