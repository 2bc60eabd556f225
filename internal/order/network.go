package order

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	redialInterval = 200 * time.Millisecond
	dialTimeout    = 3 * time.Second
	maxHandshakes  = 256
)

// A network is one engine's links to its peers. Of each pair of servers the
// lower dials the higher, for ever, and a new link replaces the old. Links end
// with the engine, which makes each peer send the current height's votes again.
type network struct {
	ctx     context.Context
	cfg     Config
	tls     *tls.Config
	prefix  *prefix
	pool    *pool
	reactor *consensus.Reactor
	compare func(*cmtproto.Proposal) // is shown each proposal that arrives
	index   int32                    // ours among the engine's validators

	proposed atomic.Int64 // the last height at which we proposed

	// The limits in link.go are each peer's, so that a new link buys nothing.
	sending, receiving [servers]*rate.Limiter
	logging            [servers]atomic.Pointer[rate.Limiter]

	mu    sync.Mutex
	links [servers]*link
}

func newNetwork(ctx context.Context, cfg Config, c *prefix, p *pool, r *consensus.Reactor, compare func(*cmtproto.Proposal)) *network {
	n := &network{ctx: ctx, cfg: cfg, tls: tlsConfig(cfg, c.id), prefix: c, pool: p, reactor: r, compare: compare, index: c.index(cfg.Self)}
	for i := range servers {
		n.sending[i], n.receiving[i] = rate.NewLimiter(linkRate, linkBurst), rate.NewLimiter(linkRate, linkBurst)
	}
	n.newAttempt()
	return n
}

// newAttempt gives each peer attemptBytes again.
func (n *network) newAttempt() {
	for i := range n.logging {
		n.logging[i].Store(rate.NewLimiter(trickleRate, attemptBytes))
	}
}

// tlsConfig is for both ends, and lets in the other six servers.
func tlsConfig(cfg Config, chainID string) *tls.Config {
	return must.Get(wire.PinnedTLS(cfg.Key, "lanternwall/v1 order "+chainID, func(s tls.ConnectionState) bool {
		server := serverOf(cfg, s)
		return server != 0 && server != cfg.Self
	}))
}

// serverOf returns the server at the other end, or 0.
func serverOf(cfg Config, s tls.ConnectionState) int {
	key, _ := s.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return cfg.server(key)
}

// server returns the server that has a key, or 0.
func (cfg *Config) server(key []byte) int {
	return 1 + slices.IndexFunc(cfg.Peers[:], func(p Peer) bool { return slices.Equal(p.Key, key) })
}

// accept hands connections to the engine of the moment.
func (l *Log) accept(ctx context.Context, listener net.Listener) {
	limits := connlimit.Limits{Unauthenticated: maxHandshakes, Total: 2 * maxHandshakes, Timeout: dialTimeout, Rate: 200}
	connlimit.Serve(ctx, listener, limits, func(ctx context.Context, conn net.Conn, known func()) {
		if e := l.currentEngine(); e != nil {
			if conn, err := wire.Handshake(ctx, e.network.cfg.Meter(conn), e.network.tls, tls.Server); err == nil {
				known()
				e.network.serve(conn)
			}
		}
	})
}

func (n *network) dialAll() {
	for server := n.cfg.Self + 1; server <= servers; server++ {
		go func() {
			for ; n.ctx.Err() == nil; wait.Sleep(n.ctx, redialInterval) {
				n.dial(server)
			}
		}()
	}
}

func (n *network) dial(server int) {
	ctx, cancel := context.WithTimeout(n.ctx, dialTimeout)
	defer cancel()
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", n.cfg.Locate(server))
	if err != nil {
		return
	}
	defer raw.Close()
	// Only that server may finish the handshake. A liar can give an honest server's
	// address as its own, where the new link would replace our real one.
	pinned := n.tls.Clone()
	pinned.VerifyConnection = func(s tls.ConnectionState) error {
		if serverOf(n.cfg, s) != server {
			return errors.New("another server answered")
		}
		return n.tls.VerifyConnection(s)
	}
	if conn, err := wire.Handshake(ctx, n.cfg.Meter(raw), pinned, tls.Client); err == nil {
		n.serve(conn)
	}
}

// serve runs an authenticated connection until it should be closed.
func (n *network) serve(conn *tls.Conn) {
	server := serverOf(n.cfg, conn.ConnectionState())
	l := newLink(n, server, n.cfg.Wrap(server, conn))
	n.reactor.InitPeer(l)
	n.mu.Lock()
	if old := n.links[server-1]; old != nil {
		old.close()
	}
	n.links[server-1] = l
	n.mu.Unlock()
	if l.pay(newLinkCost) != nil {
		return
	}
	go l.write()
	n.reactor.AddPeer(l)
	n.pool.connect(l)
	// An engine that stops with its queue full never lets a reader go, so nothing
	// may wait for one.
	go func() {
		defer l.close()
		n.cfg.Logger.Debug("ordering link closed", "server", server, "err", l.read())
	}()
	<-l.ctx.Done()
}

// relaying reports whether the block at a height is undecided, and another's.
func (n *network) relaying(height int64) bool {
	return height > n.prefix.head().height && height != n.proposed.Load()
}

func (n *network) live() (links []*link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, l := range n.links {
		if l != nil && l.IsRunning() {
			links = append(links, l)
		}
	}
	return links
}

func (n *network) status() (peers [servers]PeerStatus) {
	for _, l := range n.live() {
		peers[l.server-1] = PeerStatus{Connected: true, Height: max(0, l.state.GetHeight()-1)}
	}
	return peers
}

// switchboard is the part of p2p.Switcher that consensus uses (see host.go).
type switchboard struct {
	p2p.Switcher
	network *network
}

func (s switchboard) BroadcastAsync(e p2p.Envelope) {
	frame := sync.OnceValue(lazy(e))
	for _, l := range s.network.live() {
		l.insist(frame)
	}
}

func (s switchboard) TryBroadcast(e p2p.Envelope)      { s.BroadcastAsync(e) }
func (switchboard) StopPeerForError(p p2p.Peer, _ any) { p.(*link).close() }
func (switchboard) Peers() p2p.IPeerSet                { return noStatistics }

// noStatistics is empty: consensus looks peers up only to keep scores for them.
var noStatistics = p2p.NewPeerSet()
