package peer

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwall/lanternwall/internal/wire"
)

// A large crowd's shares are too long for one TCP connection between continents. So their calls go
// on a bundle of connections. See "Bundles" in docs/protocol/links.md.

const (
	maxStripes = 8
	// clientsPerStripe have a share of the audit that fits TCP's usual window.
	clientsPerStripe = 16_384
)

func stripeProtocol(era int) wire.Protocol { return wire.PeerProtocol(era) + " stripe" }

// A bundleName is the number of a bundle's connections, and 16 random bytes.
type bundleName [17]byte

// stripes returns on how many connections a call is made.
func (l *Links) stripes(request wire.Message) int {
	switch request.(type) {
	case *wire.Subscribe, *wire.WantProducts:
		return min(1+l.config.Crowd()/clientsPerStripe, maxStripes)
	}
	return 1
}

// dialCalls opens a connection for calls, or a bundle of so many.
func (l *Links) dialCalls(ctx context.Context, to, stripes int) (wire.Conn, error) {
	if stripes == 1 {
		return l.dial(ctx, to, wire.PeerProtocol(l.config.Era), l.maxSilence)
	}
	name, conns := bundleName{byte(stripes)}, make([]*wire.TLSConn, stripes)
	rand.Read(name[1:])
	var dials errgroup.Group
	for i := range conns {
		dials.Go(func() (err error) {
			if conns[i], err = l.dial(ctx, to, stripeProtocol(l.config.Era), l.maxSilence); err == nil {
				err = conns[i].Send(&wire.Data{Bytes: append(name[:], byte(i))})
			}
			return err
		})
	}
	err := dials.Wait()
	bundle := wire.Striped(slices.DeleteFunc(conns, func(c *wire.TLSConn) bool { return c == nil }))
	if err != nil {
		bundle.Close()
	}
	return bundle, err
}

// bundles are those that one peer has dialled.
type bundles struct {
	mu     sync.Mutex
	byName map[bundleName]*bundle
}

type bundle struct {
	conns   []*wire.TLSConn
	ctx     context.Context
	end     context.CancelFunc
	timeout *time.Timer // for the last connection to come
}

// join adds a connection to the bundle that it names, and returns when it should be closed. The last to come calls serve.
func (s *bundles) join(ctx context.Context, conn *wire.TLSConn, patience time.Duration, serve func(context.Context, wire.Conn)) {
	conn.SetReadDeadline(time.Now().Add(patience))
	m, _ := conn.Receive(wire.MaxControlMessage)
	hello, ok := m.(*wire.Data)
	if !ok || len(hello.Bytes) != len(bundleName{})+1 {
		return
	}
	name, index := bundleName(hello.Bytes), hello.Bytes[len(bundleName{})]
	if index >= name[0] {
		return
	}
	b, whole := s.add(ctx, name, index, conn, patience)
	context.AfterFunc(ctx, b.end)
	context.AfterFunc(b.ctx, func() { conn.Close() })
	if whole != nil {
		serve(b.ctx, whole)
		b.end()
	}
	<-b.ctx.Done()
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.byName, name)
}

// add puts a connection in its place. Whole is nil unless that has completed the bundle in time.
func (s *bundles) add(
	ctx context.Context, name bundleName, index byte, conn *wire.TLSConn, patience time.Duration,
) (b *bundle, whole wire.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if b = s.byName[name]; b == nil {
		b = &bundle{conns: make([]*wire.TLSConn, name[0])}
		b.ctx, b.end = context.WithCancel(ctx)
		b.timeout, s.byName[name] = time.AfterFunc(patience, b.end), b
	}
	if b.conns[index] = conn; !slices.Contains(b.conns, nil) && b.timeout.Stop() {
		whole = wire.Striped(slices.Clone(b.conns))
	}
	return b, whole
}
