// Package traitor turns a real server hostile, from outside: it stands at the
// seams of [server.Config] and bends what crosses them. The server inside stays
// honest, and so always knows the truth from which the best lie is made.
//
// Colluders hold each other's keys and tell each other the truth. They need no
// channel of their own, because every joint choice is a function of the round,
// the victim and the client.
package traitor

import (
	"context"
	"crypto/ed25519"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/drill/traitor/obstruct"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// The kinds of treachery. Any of them may be on together.
const (
	Lie        = "lie"        // wrong shares, sums, repairs, signatures and votes, the same to all
	Equivocate = "equivocate" // a different story for each party, and forged rounds
	Withhold   = "withhold"   // the least forwarding that gets a client admitted, and no help after
	Censor     = "censor"     // a tenth of the clients are strung along
	Frame      = "frame"      // honest clients are made to look malformed
	Pry        = "pry"        // every request, about every round and client
	Flood      = "flood"      // as many connections, bytes and log statements as peers will take
	Obstruct   = "obstruct"   // votes and proposals that are meant to stop the log
	Exhaust    = "exhaust"    // whatever costs peers the most CPU and memory, on the links of both kinds
	Bloat      = "bloat"      // full blocks of junk, at each turn to propose
)

// A Options is what a traitor knows.
type Options struct {
	Keys map[int]*federation.ServerKey // of the colluders, this server among them
	On   func(kind string) bool
	Seed int64         // of its random choices
	RTT  time.Duration // between servers
}

type traitor struct {
	Options
	ctx    context.Context
	config server.Config // as it was before it was bent
	fed    *federation.Federation
	self   int
	honest []int
	tables tables
	log    logger

	hostileFiles func() [][]byte
	obstructor   *obstruct.Obstructor

	// What it has picked up from the server inside.
	newest   atomic.Uint64 // round
	clients  atomic.Uint32 // the highest number seen
	forward  atomic.Pointer[wire.Forward]
	unsent   atomic.Pointer[wire.Forward] // one that no honest server holds
	bulletin atomic.Pointer[http.Handler]

	impersonation impersonation
}

// Wrap returns the configuration of a server that is hostile whenever the plot
// says so, until ctx ends. The original wrappers stay next to the network, so
// they see all that the traitor sends and receives.
func Wrap(ctx context.Context, config server.Config, plot Options) server.Config {
	t := &traitor{Options: plot, ctx: ctx, config: config, fed: config.Federation, self: must.Get(config.Federation.Number(config.Key))}
	t.tables = kindsOfTable[t.fed.Tables](t)
	t.hostileFiles = sync.OnceValue(func() [][]byte {
		return slices.Collect(maps.Values(federationtest.HostileFiles(t.fed)))
	})
	for n := 1; n <= federation.Size; n++ {
		if plot.Keys[n] == nil {
			t.honest = append(t.honest, n)
		}
	}
	config.WrapPeer = func(peer int, conn wire.Conn) wire.Conn {
		return &peerConn{Conn: t.config.WrapPeer(peer, conn), t: t, peer: peer}
	}
	t.obstructor = t.newObstructor()
	config.WrapOrder = func(peer int, conn net.Conn) net.Conn {
		return t.obstructor.Wrap(peer, t.config.WrapOrder(peer, conn))
	}
	config.WrapClient = func(key ed25519.PublicKey, conn wire.Conn) wire.Conn {
		return &clientConn{Conn: t.config.WrapClient(key, conn), t: t}
	}
	config.WrapWeb = func(h http.Handler) http.Handler {
		t.bulletin.Store(&h)
		return t.config.WrapWeb(http.HandlerFunc(t.serveReader))
	}
	config.WrapSubmit = func(submit func([]byte)) func([]byte) {
		t.log = logger{t, t.config.WrapSubmit(submit)}
		go t.repeat(t.log.meddle, Lie, Equivocate, Frame)
		go t.repeat(t.log.spam, Flood)
		go t.repeat(t.log.trickle, Bloat)
		return t.log.bend
	}
	for _, victim := range t.honest {
		go t.repeat(func(ctx context.Context) { t.pry(ctx, victim) }, Pry)
		go t.repeat(func(ctx context.Context) { t.flood(ctx, victim) }, Flood)
		go t.repeat(func(ctx context.Context) { t.exhaust(ctx, victim) }, Exhaust)
		go t.repeat(func(ctx context.Context) { t.obstructor.Relink(ctx, victim, t.route(victim), config.Key.Identity) }, Exhaust)
	}
	return config
}

func (t *traitor) any(kinds ...string) bool { return slices.ContainsFunc(kinds, t.On) }

// glance is how often a traitor looks whether a kind has been turned on or off.
const glance = 50 * time.Millisecond

// repeat calls attack again and again while one of the kinds is on, with a
// context that ends when none is.
func (t *traitor) repeat(attack func(context.Context), kinds ...string) {
	for wait.Sleep(t.ctx, glance) {
		if t.any(kinds...) {
			ctx, cancel := context.WithCancel(t.ctx)
			go func() { t.hang(ctx, kinds...); cancel() }()
			attack(ctx)
			cancel()
		}
	}
}

// hang waits until none of the kinds is on.
func (t *traitor) hang(ctx context.Context, kinds ...string) {
	for t.any(kinds...) && wait.Sleep(ctx, glance) {
	}
}

// live returns the rounds that may be unpublished: the two that have terms and
// no verdict, and the one before.
func (t *traitor) live() []uint64 {
	n := max(t.newest.Load(), 2)
	return []uint64{n - 2, n - 1, n}
}

// rank returns a server's place among the honest, counted from a place that
// moves with turn.
func (t *traitor) rank(server int, turn uint64) int {
	return int((uint64(slices.Index(t.honest, server)) + turn) % uint64(len(t.honest)))
}

// honestFrom returns the honest servers, starting with one of them.
func (t *traitor) honestFrom(server int) []int {
	i := slices.Index(t.honest, server)
	return slices.Concat(t.honest[i:], t.honest[:i])
}

// censored reports whether a client is being censored now.
func (t *traitor) censored(client uint32) bool { return client != 0 && client%10 == 0 && t.On(Censor) }

// spoilt returns a copy of b with its last bit flipped.
func spoilt(b []byte) []byte {
	if b = slices.Clone(b); len(b) > 0 {
		b[len(b)-1] ^= 1
	}
	return b
}
