package order

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
)

const (
	redialInterval = 200 * time.Millisecond
	dialTimeout    = 3 * time.Second
	// maxHandshakes bounds the sockets that strangers can hold. The oldest gives
	// way, so holding them open keeps no server out.
	maxHandshakes = 256
)

// A network is one engine's links to its peers. Of each pair of servers the
// lower dials the higher, for ever, and a new link replaces the old. Links end
// with the engine, which makes each peer send the current height's votes again.
type network struct {
	ctx     context.Context
	cfg     Config
	tls     *tls.Config
	chain   *chain
	pool    *pool
	reactor *consensus.Reactor
	index   int32 // ours among the engine's validators

	proposed atomic.Int64 // the last height at which we proposed

	mu    sync.Mutex
	links [servers]*link
}

func newNetwork(ctx context.Context, cfg Config, c *chain, p *pool, r *consensus.Reactor) *network {
	index, _ := c.validators.GetByAddress(cmted25519.PubKey(cfg.Peers[cfg.Self-1].Key).Address())
	return &network{ctx: ctx, cfg: cfg, tls: tlsConfig(cfg, c.id), chain: c, pool: p, reactor: r, index: index}
}

// tlsConfig is for both ends. A certificate only carries a key, which must be
// one of the seven.
func tlsConfig(cfg Config, chain string) *tls.Config {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate := must(x509.CreateCertificate(rand.Reader, template, template, cfg.Key.Public(), cfg.Key))
	protocol := "lanternwall/v1 order " + chain
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: cfg.Key}},
		NextProtos:             []string{protocol},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, // replaced by VerifyConnection
		VerifyConnection: func(s tls.ConnectionState) error {
			if server := serverOf(cfg, s); server == 0 || server == cfg.Self || s.NegotiatedProtocol != protocol {
				return errors.New("not a server of this federation")
			}
			return nil
		},
	}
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

// accept hands connections to the engine of the moment. An error from the
// listener, such as running out of files, is only a reason to wait.
func (l *Log) accept(ctx context.Context, listener net.Listener) {
	var handshakes [maxHandshakes]context.CancelFunc
	for i := 0; ctx.Err() == nil; i = (i + 1) % maxHandshakes {
		conn, err := listener.Accept()
		if err != nil {
			sleep(ctx, tick)
			continue
		}
		e := l.currentEngine()
		if e == nil {
			conn.Close()
			continue
		}
		if handshakes[i] != nil {
			handshakes[i]()
		}
		handshake, cancel := context.WithTimeout(e.ctx, dialTimeout)
		handshakes[i] = cancel
		go e.network.serve(handshake, tls.Server(conn, e.network.tls), 0)
	}
}

func (n *network) dialAll() {
	for server := n.cfg.Self + 1; server <= servers; server++ {
		go func() {
			for ; n.ctx.Err() == nil; sleep(n.ctx, redialInterval) {
				handshake, cancel := context.WithTimeout(n.ctx, dialTimeout)
				if conn, err := new(net.Dialer).DialContext(handshake, "tcp", n.cfg.Peers[server-1].Address); err == nil {
					n.serve(handshake, tls.Client(conn, n.tls), server)
				}
				cancel()
			}
		}()
	}
}

// serve runs a connection until it ends. Dialed is whom we dialed, or 0.
func (n *network) serve(handshake context.Context, conn *tls.Conn, dialed int) {
	defer conn.NetConn().Close()
	if conn.HandshakeContext(handshake) != nil {
		return
	}
	server := serverOf(n.cfg, conn.ConnectionState())
	if dialed != 0 && server != dialed {
		return
	}
	l := newLink(n, server, conn)
	defer l.close()
	context.AfterFunc(l.ctx, func() { conn.NetConn().Close() })
	n.reactor.InitPeer(l)
	n.mu.Lock()
	if old := n.links[server-1]; old != nil {
		old.close()
	}
	n.links[server-1] = l
	n.mu.Unlock()
	go l.write()
	n.reactor.AddPeer(l)
	n.pool.connect(l)
	err := l.read()
	n.cfg.Logger.Debug("ordering link closed", "server", server, "err", err)
}

// relaying reports whether the block at a height is undecided, and another's.
func (n *network) relaying(height int64) bool {
	return height > n.chain.head().height && height != n.proposed.Load()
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
	frame := consensusFrame(e)
	for _, l := range s.network.live() {
		l.insist(frame)
	}
}

func (s switchboard) TryBroadcast(e p2p.Envelope)      { s.BroadcastAsync(e) }
func (switchboard) StopPeerForError(p p2p.Peer, _ any) { p.(*link).close() }
func (switchboard) Peers() p2p.IPeerSet                { return noStatistics }

// noStatistics is empty: consensus looks peers up only to keep scores for them.
var noStatistics = p2p.NewPeerSet()
