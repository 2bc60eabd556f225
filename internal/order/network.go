package order

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

const redialInterval = 200 * time.Millisecond

// A network is one engine's links to its peers. Of each pair of servers the
// lower dials the higher, for ever, and a new link replaces the old. Links end
// with the engine, which makes each peer send the current height's votes again.
type network struct {
	ctx     context.Context
	cfg     Config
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
	n := &network{ctx: ctx, cfg: cfg, prefix: c, pool: p, reactor: r, compare: compare, index: c.index(cfg.Self)}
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

// server returns the server that has a key, or 0.
func (cfg *Config) server(key []byte) int {
	return 1 + slices.IndexFunc(cfg.Keys[:], func(k ed25519.PublicKey) bool { return bytes.Equal(k, key) })
}

// Serve takes a link that a peer has dialled, and returns when the link should be closed: at once
// if no engine is running, and at the latest when that peer has another link. The caller
// must have authenticated the peer, and checked that it means this log.
func (l *Log) Serve(peer int, conn net.Conn) {
	if e := l.currentEngine(); e != nil {
		e.network.serve(peer, conn)
	}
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
	conn, err := n.cfg.Dial(n.ctx, server)
	if err != nil {
		return
	}
	defer conn.Close()
	// A peer with no engine hangs up, and any other speaks first. Waiting to see which
	// spares a peer that is catching up all that we send on each new link.
	first := make([]byte, 1)
	conn.SetReadDeadline(time.Now().Add(linkTimeout))
	if _, err := io.ReadFull(conn, first); err == nil {
		n.serve(server, peekedConn{conn, io.MultiReader(bytes.NewReader(first), conn)})
	}
}

// A peekedConn is a connection whose first byte was read, and has been put back.
type peekedConn struct {
	net.Conn
	reader io.Reader
}

func (c peekedConn) Read(p []byte) (int, error) { return c.reader.Read(p) }

// serve runs an authenticated connection until it should be closed.
func (n *network) serve(server int, conn net.Conn) {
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
