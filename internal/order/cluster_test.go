package order

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// testTimeout bounds every wait. It is for a hang, not a measure of speed.
const testTimeout = 90 * time.Second

// A testApp's state is the statements it has applied, hashed in order with every
// block's height and time. Statements that begin with '!' are urgent, and those
// that begin with '?' invalid.
type testApp struct {
	cluster     *cluster
	beforeWrite func() error // of each snapshot
	beforeApply atomic.Pointer[func()]

	mu       sync.Mutex
	height   int64
	time     time.Time
	digest   [32]byte
	applied  map[[32]byte]bool
	restored int64
}

func (a *testApp) Check(statement []byte) (bool, error) {
	if bytes.HasPrefix(statement, []byte("?")) || a.has(statement) {
		return false, errors.New("no effect")
	}
	return bytes.HasPrefix(statement, []byte("!")), nil
}

func (a *testApp) has(statement []byte) bool {
	id := sha256.Sum256(statement)
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.applied[id]
}

func (a *testApp) Apply(b Block) {
	if hook := a.beforeApply.Load(); hook != nil {
		(*hook)()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if b.Height != a.height+1 || !b.Time.After(a.time) {
		a.cluster.t.Errorf("block %d at %v follows %d at %v", b.Height, b.Time, a.height, a.time)
	}
	a.height, a.time = b.Height, b.Time
	a.digest = sha256.Sum256(fmt.Append(a.digest[:], b.Height, b.Time.UnixNano()))
	for _, statement := range b.Statements {
		id := sha256.Sum256(statement)
		a.applied[id], a.digest = true, sha256.Sum256(append(a.digest[:], id[:]...))
	}
	a.checkAgreement()
}

// checkAgreement checks that no server, in any of its runs, has had another state at this height.
func (a *testApp) checkAgreement() {
	if first, _ := a.cluster.digests.LoadOrStore(a.height, a.digest); first != a.digest {
		a.cluster.t.Errorf("servers disagree at height %d", a.height)
	}
}

func (a *testApp) Snapshot() []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	var ids [][]byte
	for id := range a.applied {
		ids = append(ids, id[:])
	}
	slices.SortFunc(ids, bytes.Compare)
	return slices.Concat(make([]byte, a.cluster.padding), binary.BigEndian.AppendUint64(nil, uint64(a.height)), a.digest[:], slices.Concat(ids...))
}

func (a *testApp) DeferSnapshot() func(io.Writer) error {
	write := writing(a.Snapshot())
	return func(w io.Writer) error {
		if a.beforeWrite != nil {
			if err := a.beforeWrite(); err != nil {
				return err
			}
		}
		return write(w)
	}
}

func (a *testApp) Size() int { return a.cluster.size }

// enlarge is the statement after which a testApp has the largest scale.
var enlarge = []byte("!enlarge")

func (a *testApp) Scale() int {
	if a.has(enlarge) {
		return MaxScale
	}
	return 1
}

func (s *snapshot) body() []byte {
	var b bytes.Buffer
	return must.Get(&b, s.writeBody(&b)).Bytes()
}

// offer returns how a peer would offer a short snapshot, and its reply to a request for it.
func offer(height int64, body, commit []byte) (snapshotInfo, []byte) {
	s := must.Get(hashSnapshot(height, io.NewSectionReader(bytes.NewReader(body), 0, int64(len(body)))))
	return s.snapshotInfo, fieldThen(commit, fieldThen(s.chunkHashes, body))
}

func (a *testApp) Restore(b []byte) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	b = b[a.cluster.padding:]
	height := int64(binary.BigEndian.Uint64(b))
	if height <= a.height {
		a.cluster.t.Errorf("restored height %d over %d", height, a.height)
	}
	a.height, a.restored, a.digest, a.applied = height, height, [32]byte(b[8:]), map[[32]byte]bool{}
	for id := range slices.Chunk(b[40:], 32) {
		a.applied[[32]byte(id)] = true
	}
	a.checkAgreement()
	return nil
}

// A node is one run of one server, from its start until it stops.
type node struct {
	*Log
	app  *testApp
	stop func()
}

// A cluster is seven real engines on loopback, with a relay on every link.
type cluster struct {
	t         testing.TB
	configs   [servers]Config
	addresses [servers]string          // where each listens
	routes    [servers][servers]string // where each dials each: a relay
	nodes     [servers]atomic.Pointer[node]
	cut       [servers]atomic.Bool // its relays and its Config.Request drop everything
	unlinked  atomic.Bool          // all relays drop everything, and Config.Request works
	// noOperators leaves it to the test to give the word. Otherwise a server that waits for one that is stopped gets it.
	noOperators atomic.Bool
	roundTrip   time.Duration
	size        int                                                             // that each App claims
	padding     int                                                             // of each snapshot
	lie         atomic.Pointer[func(peer int, r request, honest []byte) []byte] // alters replies; a nil result is no reply
	digests     sync.Map
	relayed     atomic.Int64 // bytes
	lies        atomic.Int64 // that were caught
	statements  atomic.Int64
}

var all = []int{1, 2, 3, 4, 5, 6, 7}

func testKey(server int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(server)}, ed25519.SeedSize))
}

func testKeys() (keys [servers]ed25519.PublicKey) {
	for i := range keys {
		keys[i] = testKey(i + 1).Public().(ed25519.PublicKey)
	}
	return keys
}

// newLinks returns what dials and accepts for a server. One key serves it and the log.
func newLinks(cfg Config, locate func(peer int) string, serve func(peer int, conn net.Conn)) *peer.Links {
	return must.Get(peer.New(peer.Config{
		Self: cfg.Self, EraID: cfg.ID, Key: cfg.Key, Keys: cfg.Keys, MaxConnAge: time.Hour, Locate: locate, ServeLog: serve,
		Meter: func(conn net.Conn) net.Conn { return conn },
	}))
}

// unreachable is Config.Dial for an engine that has no peers.
func unreachable(context.Context, int) (net.Conn, error) { return nil, net.ErrClosed }

// listenAnywhere prefers a loopback address of its own, where no other test's
// connection can take the port while a server is down.
func listenAnywhere(t testing.TB) net.Listener {
	l, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(250), rand.N(250), 1+rand.N(250)))
	if err != nil {
		if l, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			t.Fatal(err)
		}
	}
	return l
}

func freeAddress(t testing.TB) string {
	l := listenAnywhere(t)
	defer l.Close()
	return l.Addr().String()
}

// listenAgain waits for an address whose listener was closed. A process that another test
// is starting holds a copy of every socket for a moment.
func listenAgain(address string) net.Listener {
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if l, err := net.Listen("tcp", address); err == nil || time.Since(began) > 10*time.Second {
			return must.Get(l, err)
		}
	}
}

// newCluster starts no server.
func newCluster(t testing.TB, roundTrip time.Duration) *cluster {
	c := &cluster{t: t, roundTrip: roundTrip}
	dir := t.TempDir()
	for i := range c.addresses {
		c.addresses[i] = freeAddress(t)
	}
	for i := range c.configs {
		cfg := Config{Dir: filepath.Join(dir, fmt.Sprint(i+1)), Self: i + 1, Key: testKey(i + 1),
			Keys: testKeys(), SnapshotEvery: 5, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("self", i+1)}
		cfg.Permit = cfg.Dir + ".permit"
		must.Get(0, os.WriteFile(cfg.Permit, nil, 0o600))
		cfg.Request = func(ctx context.Context, peer int, raw []byte) ([]byte, error) { return c.request(ctx, i+1, peer, raw) }
		cfg.Lied = func(peer int) {
			if c.lies.Add(1); peer > 2 || c.lie.Load() == nil {
				t.Errorf("server %d took server %d for a liar", i+1, peer)
			}
		}
		for j := i + 1; j < servers; j++ {
			c.routes[i][j] = c.relay(i, j, c.addresses[j])
		}
		c.configs[i] = cfg
	}
	t.Cleanup(func() { c.stop(all...) })
	return c
}

func (c *cluster) request(ctx context.Context, from, to int, raw []byte) ([]byte, error) {
	n := c.node(to)
	if n == nil || c.cut[from-1].Load() || c.cut[to-1].Load() || !wait.Sleep(ctx, c.roundTrip) {
		return nil, errors.New("unreachable")
	}
	reply, err := n.HandleRequest(from, raw)
	if len(raw) > MaxRequest || len(reply) > MaxReply {
		c.t.Errorf("a request of %d bytes got a reply of %d", len(raw), len(reply))
	}
	if lie := c.lie.Load(); lie != nil && (err == nil || err == errNotStored) {
		if reply, err = (*lie)(to, must.Get(parseRequest(raw)), append([]byte{}, reply...)), nil; reply == nil {
			<-ctx.Done()
			return nil, ctx.Err()
		}
	}
	return reply, err
}

func (c *cluster) relay(from, to int, target string) string {
	l := listenAnywhere(c.t)
	c.t.Cleanup(func() { l.Close() })
	cut := func() bool { return c.unlinked.Load() || c.cut[from].Load() || c.cut[to].Load() }
	go func() {
		for {
			a, err := l.Accept()
			if err != nil {
				return
			}
			if b, err := net.Dial("tcp", target); err != nil {
				a.Close()
			} else {
				go c.pipe(a, b, cut)
				go c.pipe(b, a, cut)
			}
		}
	}()
	return l.Addr().String()
}

func (c *cluster) pipe(from, to net.Conn, cut func() bool) {
	type packet struct {
		due  time.Time
		data []byte
	}
	packets := make(chan packet, 4096)
	defer close(packets)
	go func() {
		defer to.Close()
		for p := range packets {
			time.Sleep(time.Until(p.due))
			to.Write(p.data)
		}
	}()
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		if err != nil || cut() {
			return
		}
		c.relayed.Add(int64(n))
		packets <- packet{time.Now().Add(c.roundTrip / 2), slices.Clone(buffer[:n])}
	}
}

func (c *cluster) node(server int) *node { return c.nodes[server-1].Load() }
func (c *cluster) dir(server int) string { return c.configs[server-1].Dir }

// files lists every file in a stopped server's folder, at any depth.
func (c *cluster) files(server int) (paths []string) {
	filepath.WalkDir(c.dir(server), func(path string, f os.DirEntry, err error) error {
		if err == nil && !f.IsDir() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func (c *cluster) diskUse(server int) (total int64) {
	for _, path := range c.files(server) {
		total += must.Get(os.Stat(path)).Size()
	}
	return total
}

func (c *cluster) start(servers ...int) {
	for _, s := range servers {
		app := &testApp{cluster: c, applied: map[[32]byte]bool{}}
		var log *Log
		cfg := c.configs[s-1]
		locate := func(peer int) string { return c.routes[s-1][peer-1] }
		links := newLinks(cfg, locate, func(peer int, conn net.Conn) { log.Serve(peer, conn) })
		cfg.Dial = links.DialLog
		log = must.Get(New(cfg, app))
		listener := listenAgain(c.addresses[s-1])
		ctx, cancel := context.WithCancel(context.Background())
		var wg sync.WaitGroup
		wg.Go(func() { links.Run(ctx, listener, nil) })
		wg.Go(func() {
			if err := log.Run(ctx); err != nil {
				c.t.Errorf("server %d: %v", s, err)
			}
		})
		wg.Go(func() {
			for wait.Sleep(ctx, pollInterval) {
				if !c.noOperators.Load() && slices.ContainsFunc(all, func(s int) bool { return c.node(s) == nil }) {
					log.Resume(HeldForMissing)
				}
			}
		})
		c.nodes[s-1].Store(&node{log, app, func() { cancel(); wg.Wait() }})
	}
}

func (c *cluster) stop(servers ...int) {
	var wg sync.WaitGroup
	for _, s := range servers {
		if n := c.nodes[s-1].Swap(nil); n != nil {
			wg.Go(n.stop)
		}
	}
	wg.Wait()
}

func (c *cluster) wipe(server int) {
	c.stop(server)
	if err := os.RemoveAll(c.dir(server)); err != nil {
		c.t.Fatal(err)
	}
}

// backUp copies a stopped server's folder, and returns what puts it back.
func (c *cluster) backUp(server int) (rollBack func()) {
	backup := c.t.TempDir()
	if err := os.CopyFS(backup, os.DirFS(c.dir(server))); err != nil {
		c.t.Fatal(err)
	}
	return func() {
		c.wipe(server)
		if err := os.CopyFS(c.dir(server), os.DirFS(backup)); err != nil {
			c.t.Fatal(err)
		}
	}
}

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, s := range all {
				if n := c.node(s); n != nil {
					c.t.Logf("server %d: %+v", s, n.Status())
					if e := n.currentEngine(); e != nil {
						c.t.Log(e.state.GetRoundState().StringShort(), e.state.GetRoundState().Votes)
					}
				}
			}
			c.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (c *cluster) newStatement(prefix string, size int) []byte {
	statement := fmt.Append(nil, prefix, c.statements.Add(1), " ")
	return append(statement, make([]byte, max(0, size-len(statement)))...)
}

// commit has the first server submit a statement, and waits until all of them have
// applied it and are caught up.
func (c *cluster) commit(servers ...int) {
	c.t.Helper()
	statement := c.newStatement("!", 0)
	c.node(servers[0]).Submit(statement)
	for _, s := range servers {
		c.await(fmt.Sprintf("statement %q at server %d", statement, s), func() bool { return c.node(s).app.has(statement) && c.node(s).Status().CaughtUp })
	}
}

// commitUntilPruned commits until the servers have pruned the block after height.
func (c *cluster) commitUntilPruned(height int64, servers ...int) {
	c.t.Helper()
	for _, s := range servers {
		for c.node(s).chain.disk.snapshots()[0].height <= height {
			c.commit(servers...)
		}
	}
}

// startedCluster returns a cluster in which the given servers have committed a statement.
func startedCluster(t testing.TB, servers ...int) *cluster {
	t.Helper()
	c := newCluster(t, 0)
	c.start(servers...)
	c.commit(servers...)
	return c
}

// resume gives each server its operator's word, as soon as it asks for that.
func (c *cluster) resume(servers ...int) {
	c.t.Helper()
	for _, s := range servers {
		n := c.node(s)
		c.await(fmt.Sprintf("server %d to ask for its operator's word", s), func() bool { return n.Resume(n.Status().Hold) == nil })
	}
}

// freeze cuts every link, and returns the height at which the servers then rest.
// Every server stays up and still answers.
func (c *cluster) freeze(servers ...int) (height int64) {
	c.t.Helper()
	c.unlinked.Store(true)
	c.await("the log to stop", func() bool {
		height = c.node(servers[0]).Status().Height
		return !slices.ContainsFunc(servers, func(s int) bool {
			n := c.node(s)
			e := n.currentEngine()
			return e == nil || len(e.network.liveLinks()) > 0 || n.Status().Height != height || time.Since(n.chain.head().appliedAt) < idleInterval
		})
	})
	return height
}

func without(servers []int, out ...int) []int {
	return slices.DeleteFunc(slices.Clone(servers), func(s int) bool { return slices.Contains(out, s) })
}
