// Package peer keeps a server's connections to the other six. It knows who is
// at each end and how much they may ask, but not what the messages mean.
//
// [Links.Call] makes a request and reads its replies. Nothing is sent unasked.
//
// The log's links use the same port, keys and limits on handshakes, and the TLS handshake names
// their protocol. Each has a TCP connection of its own, so bulk data never queues ahead of a vote.
package peer

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	// MaxHandshakes is the most connections that may be unauthenticated at once.
	MaxHandshakes = 256
	// HandshakeTimeout is how long a connection may stay unauthenticated.
	HandshakeTimeout = 2 * dialTimeout
	// MaxFrontConnections is the room that the port has for fronts.
	MaxFrontConnections = 512

	maxIdle        = 24 // connections to one peer kept for later calls
	maxIdleBundles = 3
	dialTimeout    = 3 * time.Second
)

// keepAlive notices within seconds that a peer has lost its power or its route,
// which a caller waiting for replies would otherwise never learn.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 5}

// Config describes one server's side of the links.
type Config struct {
	Self  int
	Era   int
	EraID [32]byte
	Key   ed25519.PrivateKey
	Keys  [federation.Size]ed25519.PublicKey
	// Locate returns where to dial a peer now.
	Locate func(peer int) string
	// Crowd, if set, returns how many clients a round may have.
	Crowd func() int
	// Dial, if set, takes the place of TCP.
	Dial wire.DialFunc
	// MaxConnAge is how long a connection is kept for further calls. The connection is closed within
	// twice that time, or when its last call ends. Calls carry seeds, and a connection's keys
	// decrypt all that it ever carried.
	MaxConnAge time.Duration
	// ServeLog serves a link of the log that a peer has dialled. It must return when that peer
	// dials another, because these links do not count towards maxIncoming.
	ServeLog func(from int, conn net.Conn)
	// Meter is applied to each socket, to count its bytes. Wrap is applied to each connection for
	// calls, to record or alter its messages.
	Meter func(net.Conn) net.Conn
	Wrap  func(peer int, conn wire.Conn) wire.Conn
	// OtherVersion, if set, is told of a peer that runs another version, once in ten minutes at most.
	OtherVersion func(peer int)
	// Fronts, if set, share the port.
	Fronts Fronts
}

// Fronts are a server's own fronts. They have protocols of their own, so a front's key is never a peer's.
type Fronts interface {
	Lists(key ed25519.PublicKey) bool
	// Serve serves a connection. It must hold no more than MaxFrontConnections at once.
	Serve(ctx context.Context, key ed25519.PublicKey, protocol wire.Protocol, conn net.Conn)
}

var frontProtocols = []wire.Protocol{wire.FrontProtocol, wire.FrontCallProtocol, wire.FrontBackProtocol}

// A Handler deals with one message from a peer, and writes any replies to conn.
// If it returns an error the connection is closed. It must return when ctx ends.
type Handler func(ctx context.Context, from int, request wire.Message, conn wire.Conn) error

// Links are the connections of one server. They work while Run does.
type Links struct {
	config   Config
	acceptor *wire.Acceptor
	peers    [federation.Size]peerState

	pulseInterval, maxSilence time.Duration // the constants, except in tests
}

// A peerState is the connections and limits for one peer.
type peerState struct {
	log, others linkBudget // apart, so that bulk data never delays a vote

	incoming    incoming
	idle        chan callConn // connections to the peer, between calls
	idleBundles chan callConn
	bundles     bundles
	diallingLog chan struct{} // a semaphore, held while the log's link is being dialled

	otherVersion atomic.Bool // the last attempt to connect found another version
	warnings     rate.Sometimes
}

// A linkBudget limits the work that a peer causes below its messages. A peer that is over it waits.
type linkBudget struct {
	handshakes *rate.Limiter // of the connections that the peer dials
	pieces     *rate.Limiter // on all connections, whoever dialled: see [wire.TLSConn.ChargeReads]
}

// budget returns the budget for a peer's connections with that protocol.
func (l *Links) budget(peer int, protocol wire.Protocol) *linkBudget {
	if protocol == wire.LogProtocol(l.config.EraID) {
		return &l.peers[peer-1].log
	}
	return &l.peers[peer-1].others
}

// chargeReads makes conn spend the budget. No wait is long, so none needs to be interrupted.
func (b *linkBudget) chargeReads(conn *wire.TLSConn) {
	conn.ChargeReads(func(pieces int) error { return wait.Tokens(context.Background(), b.pieces, pieces) })
}

// A callConn is a connection that this server dialled to make calls.
type callConn struct {
	wire.Conn
	dialledAt time.Time
	idle      chan callConn // where it waits between calls
}

// New returns links that are not yet running.
func New(config Config) (*Links, error) {
	if config.Dial == nil {
		config.Dial = (&net.Dialer{KeepAliveConfig: keepAlive, Control: openWindow}).DialContext
	}
	if config.Crowd == nil {
		config.Crowd = func() int { return 0 }
	}
	l := &Links{config: config, pulseInterval: pulseInterval, maxSilence: maxSilence}
	for i := range l.peers {
		// An honest peer dials the log five times a second at most, and sends it 2,048 frames. One that
		// has just started opens all its other connections at once, and may be asked for a whole round.
		l.peers[i].log = linkBudget{rate.NewLimiter(5, 50), rate.NewLimiter(5000, 20_000)}
		l.peers[i].others = linkBudget{rate.NewLimiter(25, 2*maxIncoming), rate.NewLimiter(5000, 200_000)}
		l.peers[i].warnings.Interval = 10 * time.Minute
		l.peers[i].incoming.places = make(chan struct{}, maxIncoming)
		l.peers[i].idle = make(chan callConn, maxIdle)
		l.peers[i].idleBundles = make(chan callConn, maxIdleBundles)
		l.peers[i].bundles.byName = map[bundleName]*bundle{}
		l.peers[i].diallingLog = make(chan struct{}, 1)
	}
	var err error
	isPeer := func(key ed25519.PublicKey) bool { return l.peerWithKey(key) != 0 }
	l.acceptor, err = wire.PeerProtocol(config.Era).NewAcceptor(config.Key, isPeer, wire.LogProtocol(config.EraID), stripeProtocol(config.Era))
	if err != nil || config.Fronts == nil {
		return l, err
	}
	fronts, err := frontProtocols[0].NewAcceptor(config.Key, config.Fronts.Lists, frontProtocols[1:]...)
	if err != nil {
		return nil, err
	}
	l.acceptor = l.acceptor.Or(fronts)
	return l, nil
}

// Others returns the numbers of the other six servers.
func (l *Links) Others() []int {
	var others []int
	for n := 1; n <= federation.Size; n++ {
		if n != l.config.Self {
			others = append(others, n)
		}
	}
	return others
}

// peerWithKey returns the number of the peer that has key, or 0.
func (l *Links) peerWithKey(key ed25519.PublicKey) int {
	for _, n := range l.Others() {
		if key.Equal(l.config.Keys[n-1]) {
			return n
		}
	}
	return 0
}

// Run serves the peers that connect to listener, until ctx ends.
func (l *Links) Run(ctx context.Context, listener net.Listener, handle Handler) {
	var closers sync.WaitGroup
	for _, n := range l.Others() {
		closers.Go(func() { l.closeIdlePeriodically(ctx, n) })
	}
	limits := connlimit.Limits{
		Unauthenticated: MaxHandshakes,
		Total:           MaxHandshakes + MaxFrontConnections + (federation.Size-1)*(maxIncoming+1), // one more for the log
		Timeout:         HandshakeTimeout,
		Rate:            200,
	}
	connlimit.Serve(ctx, listener, limits, func(ctx context.Context, raw net.Conn, markAuthenticated func()) {
		if tcp, ok := raw.(*net.TCPConn); ok {
			tcp.SetKeepAliveConfig(keepAlive)
		}
		conn, key, err := l.acceptor.Accept(ctx, l.config.Meter(raw))
		if err != nil {
			return
		}
		if slices.Contains(frontProtocols, conn.Protocol()) {
			markAuthenticated()
			l.config.Fronts.Serve(ctx, key, conn.Protocol(), conn.Hijack())
			return
		}
		from := l.peerWithKey(key)
		budget := l.budget(from, conn.Protocol())
		if budget.handshakes.Wait(ctx) != nil { // meanwhile the connection counts as a stranger's
			return
		}
		budget.chargeReads(conn)
		if conn.Protocol() == wire.LogProtocol(l.config.EraID) {
			markAuthenticated()
			l.config.ServeLog(from, conn.Hijack())
		} else {
			l.peers[from-1].incoming.admit(ctx, func(ctx context.Context) {
				markAuthenticated()
				l.serve(ctx, from, conn, handle)
			})
		}
	})
	closers.Wait()
	l.CloseIdle()
}

// CloseIdle closes the connections that are kept for later calls.
func (l *Links) CloseIdle() {
	for _, n := range l.Others() {
		l.closeIdle(n)
	}
}

// dial connects to a peer, and only that peer can finish the handshake. A liar can give an
// honest server's address as its own, where a new link of the log would replace our real one.
// Unless patience is zero, the connection closes when a read has waited so long.
func (l *Links) dial(ctx context.Context, to int, protocol wire.Protocol, patience time.Duration) (*wire.TLSConn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	// No other handshake starts during the log's. A flooded port drops the oldest handshake of
	// the network that has the most, so our own calls would push the log's out.
	diallingLog := l.peers[to-1].diallingLog
	select {
	case diallingLog <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if protocol == wire.LogProtocol(l.config.EraID) {
		defer func() { <-diallingLog }()
	} else {
		<-diallingLog
	}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		raw, err := l.config.Dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if patience > 0 {
			raw = impatientSocket{raw, patience}
		}
		return l.config.Meter(raw), nil
	}
	conn, err := protocol.Dial(ctx, dial, l.config.Locate(to), l.config.Key, l.config.Keys[to-1])
	if err == nil {
		l.budget(to, protocol).chargeReads(conn)
	}
	if protocol == wire.PeerProtocol(l.config.Era) { // no other handshake can tell
		p, other := &l.peers[to-1], errors.Is(err, wire.ErrOtherVersion)
		p.otherVersion.Store(other)
		if other && l.config.OtherVersion != nil {
			p.warnings.Do(func() { l.config.OtherVersion(to) })
		}
	}
	return conn, err
}

// RunsOtherVersion reports whether a peer ran another version of the protocol when it was last dialled.
func (l *Links) RunsOtherVersion(peer int) bool { return l.peers[peer-1].otherVersion.Load() }

// DialLog opens a link of the log, which the peer passes to its [Config.ServeLog].
func (l *Links) DialLog(ctx context.Context, to int) (net.Conn, error) {
	conn, err := l.dial(ctx, to, wire.LogProtocol(l.config.EraID), 0)
	if err != nil {
		return nil, err
	}
	return conn.Hijack(), nil
}

// Call sends a request and passes each reply to handle, until the peer is
// done, handle fails, the peer falls silent or ctx ends. No reply may be longer than limit bytes.
func (l *Links) Call(
	ctx context.Context, to int, request wire.Message, limit int, handle func(wire.Message) error,
) error {
	stripes, idle := l.stripes(request), l.peers[to-1].idle
	if stripes > 1 {
		idle = l.peers[to-1].idleBundles
	}
	select {
	case conn := <-idle:
		replied, err := l.call(ctx, to, conn, request, limit, handle)
		if replied || ctx.Err() != nil {
			return err
		}
		l.closeIdle(to) // the peer has restarted, so the other idle connections are dead too
	default:
	}
	conn, err := l.dialCalls(ctx, to, stripes)
	if err == nil {
		replies := &pulseReader{conn, l.pulseInterval, time.Now()}
		_, err = l.call(ctx, to, callConn{l.config.Wrap(to, replies), time.Now(), idle}, request, limit, handle)
	}
	return err
}

func (l *Links) call(
	ctx context.Context, to int, conn callConn, request wire.Message, limit int, handle func(wire.Message) error,
) (replied bool, err error) {
	stopWatching := context.AfterFunc(ctx, func() { conn.Close() })
	for err = conn.Send(request); err == nil; {
		var reply wire.Message
		if reply, err = conn.Receive(limit); err != nil {
			break
		}
		replied = true
		if _, done := reply.(*wire.Done); done {
			break
		}
		err = handle(reply)
	}
	if stopWatching() && err == nil && time.Since(conn.dialledAt) < l.config.MaxConnAge {
		select {
		case conn.idle <- conn:
			return replied, nil
		default:
		}
	}
	conn.Close()
	return replied, err
}

// closeIdlePeriodically closes the idle connections to a peer, so that none outlives Config.MaxConnAge
// by much.
func (l *Links) closeIdlePeriodically(ctx context.Context, to int) {
	for {
		select {
		case <-time.After(l.config.MaxConnAge):
			l.closeIdle(to)
		case <-ctx.Done():
			return
		}
	}
}

func (l *Links) closeIdle(to int) {
	for {
		select {
		case conn := <-l.peers[to-1].idle:
			conn.Close()
		case conn := <-l.peers[to-1].idleBundles:
			conn.Close()
		default:
			return
		}
	}
}
