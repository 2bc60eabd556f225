// Package traitor makes a real server Byzantine, from outside: it sets the hooks of
// [server.Config], and rewrites what passes through them. The wrapped server stays honest, and so
// always has the true values from which the best lie is made.
//
// Colluders hold each other's keys and tell each other the truth. They need no channel of their
// own, because every joint choice is a function of the round, the victim and the client.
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
	"github.com/lanternwall/lanternwall/record"
)

// The kinds of attack. Any of them may be on together.
const (
	Lie        = "lie"        // wrong shares, sums, roots, receipts, signatures and votes, the same to all
	Equivocate = "equivocate" // a different story for each party, and forged rounds
	Withhold   = "withhold"   // batches for the fewest peers that admit them, and no help after
	Censor     = "censor"     // a tenth of the clients are kept waiting, and never served
	Frame      = "frame"      // honest clients are made to look malformed
	Pry        = "pry"        // every request, about every round and client
	Flood      = "flood"      // as many connections, bytes and log statements as peers will take
	Obstruct   = "obstruct"   // votes and proposals that are meant to stop the log
	Exhaust    = "exhaust"    // whatever costs peers the most CPU and memory, on the links of both kinds
	Bloat      = "bloat"      // full blocks of junk, at each turn to propose
)

// Options are what a traitor knows, and when it attacks.
type Options struct {
	Keys map[int]*federation.ServerKey // of the colluders, this server among them
	On   func(kind string) bool
	Seed int64         // of its random choices
	RTT  time.Duration // between servers
}

type traitor struct {
	Options
	ctx    context.Context
	config server.Config // the original, without the traitor's hooks
	fed    *federation.Federation
	self   int
	honest []int
	tables tableAttacks
	log    submitter

	hostileFiles func() [][]byte
	obstructor   *obstruct.Obstructor

	// What the traitor has learned from the wrapped server.
	newestRound atomic.Uint64 // the highest round subscribed to
	maxClient   atomic.Uint32 // the highest client number seen
	bulletin    atomic.Pointer[http.Handler]

	roundsMu sync.Mutex
	rounds   [4]*record.Round // the last that were read from the bulletin, each at its number modulo 4

	batches knownBatches
}

func newTraitor(ctx context.Context, config server.Config, options Options) *traitor {
	t := &traitor{
		Options: options, ctx: ctx, config: config, fed: config.Federation,
		self: must.Get(config.Federation.Number(config.Key)),
	}
	t.tables = tableAttacksByKind[t.fed.Tables](t)
	t.hostileFiles = sync.OnceValue(func() [][]byte {
		return slices.Collect(maps.Values(federationtest.HostileFiles(t.fed)))
	})
	for n := 1; n <= federation.Size; n++ {
		if options.Keys[n] == nil {
			t.honest = append(t.honest, n)
		}
	}
	return t
}

// Wrap returns the configuration of a server that is hostile whenever the options say so, until ctx
// ends. The original wrappers stay next to the network, so they see all that the traitor sends and
// receives.
func Wrap(ctx context.Context, config server.Config, options Options) server.Config {
	t := newTraitor(ctx, config, options)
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
		t.log = submitter{t, t.config.WrapSubmit(submit)}
		go t.repeat(t.log.submitPremature, Lie, Equivocate, Frame)
		go t.repeat(t.log.forgeBatches, Lie, Equivocate, Frame, Exhaust)
		go t.repeat(t.log.spam, Flood)
		go t.repeat(t.log.keepBlocksComing, Bloat)
		return t.log.rewrite
	}
	for _, victim := range t.honest {
		go t.repeat(func(ctx context.Context) { t.pry(ctx, victim) }, Pry)
		go t.repeat(func(ctx context.Context) { t.flood(ctx, victim) }, Flood)
		go t.repeat(func(ctx context.Context) { t.exhaust(ctx, victim) }, Exhaust)
		go t.repeat(func(ctx context.Context) {
			t.obstructor.Relink(ctx, victim, t.route(victim), config.Key.Identity)
		}, Exhaust)
	}
	return config
}

func (t *traitor) anyOn(kinds ...string) bool { return slices.ContainsFunc(kinds, t.On) }

// pollInterval is how often a traitor checks whether a kind of attack has been turned on or off.
const pollInterval = 50 * time.Millisecond

// repeat calls attack again and again while any of the kinds is on. The attack's context ends when
// they are all off.
func (t *traitor) repeat(attack func(context.Context), kinds ...string) {
	for wait.Sleep(t.ctx, pollInterval) {
		if t.anyOn(kinds...) {
			ctx, cancel := context.WithCancel(t.ctx)
			go func() { t.waitUntilOff(ctx, kinds...); cancel() }()
			attack(ctx)
			cancel()
		}
	}
}

// waitUntilOff waits until none of the kinds is on.
func (t *traitor) waitUntilOff(ctx context.Context, kinds ...string) {
	for t.anyOn(kinds...) && wait.Sleep(ctx, pollInterval) {
	}
}

// liveRounds returns the rounds that may be unpublished: the two that have terms and no verdict,
// and the round before those.
func (t *traitor) liveRounds() []uint64 {
	n := max(t.newestRound.Load(), 2)
	return []uint64{n - 2, n - 1, n}
}

// rank returns a server's index among the honest servers, rotated by turn.
func (t *traitor) rank(server int, turn uint64) int {
	return int((uint64(slices.Index(t.honest, server)) + turn) % uint64(len(t.honest)))
}

// honestFrom returns the honest servers, rotated to start with the given server.
func (t *traitor) honestFrom(server int) []int {
	i := slices.Index(t.honest, server)
	return slices.Concat(t.honest[i:], t.honest[:i])
}

// censored reports whether a client is being censored now.
func (t *traitor) censored(client uint32) bool { return client != 0 && client%10 == 0 && t.On(Censor) }

// flipLastBit returns a copy of b with its last bit flipped.
func flipLastBit(b []byte) []byte {
	b = slices.Clone(b)
	if len(b) > 0 {
		b[len(b)-1] ^= 1
	}
	return b
}
