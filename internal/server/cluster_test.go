package server_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/bits"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/bulletin"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// waitTimeout bounds waits for what must happen. No test passes by being quick.
const waitTimeout = 3 * time.Minute

// unauthenticatedTimeout is how long a server keeps a connection whose key is not enrolled.
const unauthenticatedTimeout = 30 * time.Second

var allServers = []int{1, 2, 3, 4, 5, 6, 7}

// A testCluster is seven real servers in this process, with the test standing at their
// boundaries. It delays their votes to close and to give up, as a network
// might, so that a test moves a round on step by step at any machine's speed.
type testCluster struct {
	*localnet.Net
	t   *testing.T
	fed *federation.Federation

	stops      [8]func()
	logs       [8]lockedBuffer
	mayEndWith error // that a test expects of a server
	// adjust, if set, has the last word on a server's configuration.
	adjust func(ctx context.Context, n int, config server.Config) server.Config

	mu          sync.Mutex
	closable    uint64                   // rounds below this may close
	holdBack    func(ledger.Signed) bool // further statements to keep from the log
	allowGiveUp bool                     // whether votes to give up get through
	heldBack    []heldStatement
	statements  []ledger.Signed // all that servers have submitted
	released    []ledger.Signed // those that have gone on to the log
	// intercept sees each message from one server to another, and may change or drop it.
	intercept func(from, to int, m wire.Message) wire.Message
	// forged has the batches of [testCluster.packAs], and submitters each server's way into the log, past the cluster's delays.
	forged     []forgedBatch
	submitters [8]func(statement []byte)
	// subscriptions has those that have arrived and not ended, with their connections.
	subscriptions map[subscription]wire.Conn

	// allowStalls lets votes to close name absent servers. Otherwise the cluster takes the names out,
	// since it holds rounds up far beyond their deadlines itself.
	allowStalls atomic.Bool

	// noOperators leaves it to the test to give the word. Otherwise a server that waits only for stopped ones gets it.
	noOperators atomic.Bool
	running     [8]atomic.Bool

	lostTime atomic.Int64 // the time for which this process was kept waiting

	dialWith wire.DialFunc // for sources; nil is the default

	invited uint32
	saved   []*submission.Header // with factored tables
	round   uint64               // the one now filling
}

type subscription struct {
	from, to int
	round    uint64
}

type heldStatement struct {
	ledger.Signed
	submit func()
}

type lockedBuffer struct {
	mu sync.Mutex
	b  bytes.Buffer
}

func (l *lockedBuffer) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.b.Write(p)
}

func (l *lockedBuffer) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.b.String()
}

// createCluster makes a federation's folders, and starts nothing.
func createCluster(t *testing.T, tables federation.Tables) *testCluster {
	return createClusterWith(t, federation.Federation{Period: 2 * time.Second, Tables: tables, Capacity: 10, MinCrowd: 1})
}

// clusterSlots has a place for each cluster that may run at once. One has up to 1,900 files open, and
// a process may be allowed only 20,000.
var clusterSlots = make(chan struct{}, 9)

func createClusterWith(t *testing.T, rules federation.Federation) *testCluster {
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	addresses, release, err := localnet.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	net := must.Get(localnet.Create(t.TempDir(), localnet.Plan{Rules: rules, Quota: federation.MaxQuota, Addresses: addresses}))
	g := &testCluster{Net: net, t: t, fed: net.Federation, round: 2, subscriptions: map[subscription]wire.Conn{}}
	go g.countLostTime()
	t.Cleanup(func() {
		g.stop(allServers...)
		for _, n := range allServers {
			if t.Failed() {
				t.Logf("server %d:\n%s", n, &g.logs[n])
			}
		}
	})
	return g
}

// countLostTime adds up by how much short sleeps are too long, where that is by much.
func (g *testCluster) countLostTime() {
	const interval = 50 * time.Millisecond
	for began := time.Now(); wait.Sleep(g.t.Context(), interval); began = time.Now() {
		if late := time.Since(began) - interval; late > interval {
			g.lostTime.Add(int64(late))
		}
	}
}

// startCluster starts a federation, and moves it on to a round that names every
// server's sealing key.
func startCluster(t *testing.T, tables federation.Tables) *testCluster {
	t.Parallel()
	g := createCluster(t, tables)
	g.start(allServers...)
	g.waitForAllKeys()
	return g
}

// eachKind runs a test on a new cluster for each kind of table.
func eachKind(t *testing.T, test func(*testing.T, *testCluster)) {
	t.Parallel()
	for _, tables := range []federation.Tables{federation.Factored, federation.Whole} {
		t.Run(string(tables), func(t *testing.T) { test(t, startCluster(t, tables)) })
	}
}

func (g *testCluster) waitForAllKeys() {
	for slices.ContainsFunc(allServers, func(n int) bool { return g.terms().SealingKeys[n-1] == nil }) {
		g.finishRound()
	}
}

func (g *testCluster) start(servers ...int) {
	for _, n := range servers {
		g.update(func() {
			maps.DeleteFunc(g.subscriptions, func(s subscription, _ wire.Conn) bool { return s.from == n || s.to == n })
		})
		config := must.Get(server.Load(g.Home(n)))
		config.Logger = slog.New(slog.NewTextHandler(&g.logs[n], nil))
		config.WrapPeer = func(to int, conn wire.Conn) wire.Conn { return interceptedConn{conn, g, n, to} }
		config.WrapSubmit = func(submit func([]byte)) func([]byte) {
			g.update(func() { g.submitters[n] = submit })
			return func(raw []byte) {
				statement := must.Get(ledger.Parse(g.fed, raw))
				if vote, ok := statement.Statement.(ledger.Close); ok && !g.allowStalls.Load() {
					statement.Statement = ledger.Close{Round: vote.Round}
					raw = ledger.Sign(g.fed, config.Key, statement.Statement)
				}
				g.update(func() {
					g.statements = append(g.statements, statement)
					g.heldBack = append(g.heldBack, heldStatement{statement, func() { submit(raw) }})
				})
			}
		}
		ctx, cancel := context.WithCancel(context.Background())
		if g.adjust != nil {
			config = g.adjust(ctx, n, config)
		}
		done := make(chan error)
		go func() { done <- server.Run(ctx, config) }()
		g.running[n].Store(true)
		var attending sync.WaitGroup
		attending.Go(func() { g.attend(ctx, n) })
		g.stops[n] = func() {
			cancel()
			attending.Wait()
			g.running[n].Store(false)
			if err := <-done; err != nil && !errors.Is(err, g.mayEndWith) {
				g.t.Errorf("server %d: %v", n, err)
			}
		}
	}
}

// attend is the operator of server n, who knows that the stopped servers hold no later round.
func (g *testCluster) attend(ctx context.Context, n int) {
	for private := operator.PrivatePort(g.Addresses.Local(n, localnet.Private)); wait.Sleep(ctx, 500*time.Millisecond); {
		s, _ := private.Status(ctx)
		if s != nil && s.State.TakesPart() {
			return
		}
		if s == nil || s.Waiting == nil || g.noOperators.Load() {
			continue
		}
		needed := s.Waiting.Cause == health.WaitsForVotes && len(s.Waiting.Missing) >= federation.Faulty
		if (needed || s.Waiting.Cause == health.WaitsForMissing) &&
			!slices.ContainsFunc(s.Waiting.Missing, func(peer int) bool { return g.running[peer].Load() }) {
			operator.Resume(ctx, g.Home(n), health.NewestRound(s.RoundsOut()))
		}
	}
}

func (g *testCluster) stop(servers ...int) {
	for _, n := range servers {
		if g.stops[n] != nil {
			g.stops[n]()
			g.stops[n] = nil
		}
	}
}

// update changes the cluster's rules, and lets through the statements that they now allow.
func (g *testCluster) update(change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change()
	g.heldBack = slices.DeleteFunc(g.heldBack, func(e heldStatement) bool {
		vote, closing := e.Statement.(ledger.Close)
		closing = closing && bits.OnesCount8(vote.Absent) <= federation.Faulty
		_, givingUp := e.Statement.(ledger.GiveUp)
		if closing && vote.Round >= g.closable || givingUp && !g.allowGiveUp || g.holdBack != nil && g.holdBack(e.Signed) {
			return false
		}
		g.released = append(g.released, e.Signed)
		e.submit()
		return true
	})
}

// logged returns all that the log has been given so far.
func (g *testCluster) logged() []ledger.Signed {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.released
}

// submitted returns the servers that have submitted a statement that matches.
func submitted[E ledger.Statement](g *testCluster, match func(E) bool) (servers []int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, statement := range g.statements {
		if e, ok := statement.Statement.(E); ok && match(e) && !slices.Contains(servers, statement.From) {
			servers = append(servers, statement.From)
		}
	}
	return servers
}

type interceptedConn struct {
	wire.Conn
	g        *testCluster
	from, to int
}

func (c interceptedConn) Send(m wire.Message) error {
	c.g.mu.Lock()
	if _, ok := m.(*wire.Done); ok {
		maps.DeleteFunc(c.g.subscriptions, func(_ subscription, conn wire.Conn) bool { return conn == c.Conn })
	}
	if c.g.intercept != nil {
		m = c.g.intercept(c.from, c.to, m)
	}
	c.g.mu.Unlock()
	if m == nil {
		return nil
	}
	return c.Conn.Send(m)
}

func (c interceptedConn) Receive(limit int) (wire.Message, error) {
	m, err := c.Conn.Receive(limit)
	c.g.serveForged(c.from, c.to, m, c.Conn)
	if m, ok := m.(*wire.Subscribe); ok {
		c.g.update(func() { c.g.subscriptions[subscription{c.to, c.from, m.Round}] = c.Conn })
	}
	return m, err
}

func (g *testCluster) waitUntil(what string, done func() bool) {
	g.t.Helper()
	for start := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > waitTimeout {
			g.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// getPrivate returns a page of a server's private port, or nothing.
func (g *testCluster) getPrivate(n int, path string) []byte {
	response, err := http.Get("http://" + g.Addresses.Local(n, localnet.Private) + path)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return body
}

func (g *testCluster) status(n int) (status health.Status) {
	json.Unmarshal(g.getPrivate(n, "/status"), &status)
	return status
}

// waitServing waits until the servers have caught up and have the filling round. A server that has
// lost its sealing key stays keyless until the test closes the open rounds, and that is allowed.
func (g *testCluster) waitServing(servers ...int) {
	g.t.Helper()
	for _, n := range servers {
		g.waitUntil("a server is serving", func() bool {
			s := g.status(n)
			return (s.State == health.Serving || s.State == health.Keyless) && s.NextRound == g.round
		})
	}
}

// waitBlocks waits until server n has seen some more blocks. It gives what must not
// happen a fair chance to.
func (g *testCluster) waitBlocks(n int, count int64) {
	from := g.status(n).Height
	g.waitUntil("the log has advanced", func() bool { return g.status(n).Height >= from+count })
}

// waitPublished waits for a round, from the given server or from any.
func (g *testCluster) waitPublished(number uint64, from ...int) *record.Round {
	g.t.Helper()
	var urls []string
	for _, n := range from {
		urls = append(urls, g.fed.Server(n).URL)
	}
	ctx, cancel := context.WithTimeout(g.t.Context(), waitTimeout)
	defer cancel()
	for round, err := range bulletin.NewReader(g.fed, urls...).Follow(ctx, number) {
		if err == nil {
			return round
		}
	}
	g.t.Fatalf("round %d was not published", number)
	return nil
}

func (g *testCluster) terms() record.Terms { return g.waitPublished(g.round - 2).Next }

// closeRound lets the filling round close, and returns its number.
func (g *testCluster) closeRound() uint64 {
	g.round++
	g.update(func() { g.closable = g.round })
	return g.round - 1
}

func (g *testCluster) finishRound() *record.Round { return g.waitPublished(g.closeRound()) }

func wantPosts(t *testing.T, round *record.Round, texts ...string) {
	t.Helper()
	var got []string
	for _, post := range round.Posts {
		got = append(got, post.Text)
	}
	if round.Outcome != record.Published || !slices.Equal(got, texts) {
		t.Fatalf("round %d is %v with posts %q, want %q", round.Number, round.Outcome, got, texts)
	}
}
