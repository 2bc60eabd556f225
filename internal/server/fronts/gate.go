// Package fronts lets in the fronts that a server's home lists, and cuts off those that leave the list.
// See "A front's connections" in docs/implementation/front-link.md.
package fronts

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// pollInterval is how often a server reads its list.
const pollInterval = 250 * time.Millisecond

// maxConnections are for each front. It has three, and its next process may start while the last drains.
const maxConnections = peer.MaxFrontConnections / homedir.MaxFronts

// A Gate is the [peer.Fronts] of a server. Set its fields before the peer port opens.
type Gate struct {
	Path   string // of the list
	HTTPS  bool   // the server's web port speaks it, so the fronts' must
	Logger *slog.Logger
	// Listed is told the names at the first [Gate.Reload], and at each change.
	Listed func(names []string)
	// Handle serves a connection until it breaks or ctx ends.
	Handle func(ctx context.Context, name string, protocol wire.Protocol, conn net.Conn)

	reloading sync.Mutex

	mu      sync.Mutex
	listed  map[homedir.FrontKey]*listedFront // nil before the first Reload
	problem string
}

type listedFront struct {
	name    string
	listing context.Context // ends when it leaves the list
	remove  func()
	places  chan struct{} // a semaphore for its connections
}

// Run follows the list until ctx ends.
func (g *Gate) Run(ctx context.Context) {
	for wait.Sleep(ctx, pollInterval) {
		g.Reload()
	}
}

// Reload puts the list in force. If it cannot be read, the last one stays.
func (g *Gate) Reload() {
	g.reloading.Lock()
	defer g.reloading.Unlock()
	list, err := homedir.LoadFronts(g.Path)
	g.mu.Lock()
	defer g.mu.Unlock()
	if err == nil {
		g.problem = ""
	} else if g.problem != err.Error() {
		g.problem = err.Error()
		g.Logger.Error("cannot read the list of fronts", "err", err)
	}
	if err != nil && g.listed != nil {
		return
	}
	next := map[homedir.FrontKey]*listedFront{}
	names := slices.Sorted(maps.Keys(list))
	for _, name := range names {
		key := list[name]
		if next[key] = g.listed[key]; next[key] == nil || next[key].name != name {
			listing, remove := context.WithCancel(context.Background())
			next[key] = &listedFront{name, listing, remove, make(chan struct{}, maxConnections)}
		}
	}
	for key, f := range g.listed {
		if next[key] != f {
			f.remove()
			g.Logger.Info("a front has been removed", "front", f.name)
		}
	}
	if g.listed == nil || !maps.Equal(g.listed, next) {
		g.listed = next
		g.Listed(names)
	}
}

// Problem says why the list cannot be read, or is empty.
func (g *Gate) Problem() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.problem
}

func (g *Gate) find(key ed25519.PublicKey) *listedFront {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.listed[homedir.FrontKey(key)]
}

// Lists reports whether key is a listed front's. It may have been added a moment ago, so this reads
// the list. That costs less than the handshake that asks.
func (g *Gate) Lists(key ed25519.PublicKey) bool {
	g.Reload()
	return g.find(key) != nil
}

// Serve greets a front, and serves its connection for as long as it is listed.
func (g *Gate) Serve(ctx context.Context, key ed25519.PublicKey, protocol wire.Protocol, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	f := g.find(key)
	if f == nil { // it was removed during its handshake
		return
	}
	defer context.AfterFunc(f.listing, cancel)()
	select {
	case f.places <- struct{}{}:
		defer func() { <-f.places }()
		wire.GreetFront(conn, g.HTTPS)
		g.Handle(ctx, f.name, protocol, conn)
	default:
	}
}
