package server_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"maps"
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
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// patience bounds waits for what must happen. No test passes by being quick.
const patience = 3 * time.Minute

// lobbyPatience is how long a server keeps a connection whose key is not enrolled.
const lobbyPatience = 30 * time.Second

var everyone = []int{1, 2, 3, 4, 5, 6, 7}

// A rig is seven real servers in this process, with the test standing at their
// boundaries. It delays their votes to close and to give up, as a network
// might, so that a test moves a round on step by step at any machine's speed.
type rig struct {
	*localnet.Net
	t   *testing.T
	fed *federation.Federation

	stops [8]func()
	logs  [8]lockedBuffer
	// adjust, if set, has the last word on a server's configuration.
	adjust func(ctx context.Context, n int, config server.Config) server.Config

	mu         sync.Mutex
	closable   uint64                   // rounds below this may close
	delay      func(ledger.Signed) bool // further entries to keep from the log
	giveUp     bool                     // whether votes to give up get through
	delayed    []delayedEntry
	statements []ledger.Signed // all that servers have submitted
	released   []ledger.Signed // those that have gone on to the log
	// bend sees each message from one server to another, and may change or drop it.
	bend func(from, to int, m wire.Message) wire.Message
	// forwards has those that have arrived, and those that bend has dropped.
	forwards map[forward]bool
	// subscriptions has those that have arrived and not ended, with their connections.
	subscriptions map[subscription]wire.Conn

	// stalls lets servers say that they were stalled. Otherwise the rig takes that for a
	// vote to close, since it holds rounds up far beyond their deadlines itself.
	stalls atomic.Bool

	lost atomic.Int64 // the time for which this process was kept waiting

	dialWith wire.DialFunc // for sources; nil is the default

	invited uint32
	saved   []*submission.Header // with factored tables
	round   uint64               // the one now filling
}

type forward struct {
	from, to int
	header   string
}

type subscription struct {
	from, to int
	round    uint64
}

type delayedEntry struct {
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

// layOut makes a federation's folders, and starts nothing.
func layOut(t *testing.T, tables federation.Tables) *rig {
	return layOutWith(t, federation.Federation{Period: 2 * time.Second, Tables: tables, Capacity: 10, MinCrowd: 1})
}

// rigs has a place for each rig that may run at once. One has up to 1,900 files open, and
// a process may be allowed only 20,000.
var rigs = make(chan struct{}, 9)

func layOutWith(t *testing.T, rules federation.Federation) *rig {
	rigs <- struct{}{}
	t.Cleanup(func() { <-rigs })
	addresses, release, err := localnet.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	net := must.Get(localnet.Create(t.TempDir(), localnet.Plan{Rules: rules, Addresses: addresses}))
	g := &rig{Net: net, t: t, fed: net.Federation, round: 2, forwards: map[forward]bool{}, subscriptions: map[subscription]wire.Conn{}}
	go g.countLostTime()
	t.Cleanup(func() {
		g.stop(everyone...)
		for _, n := range everyone {
			if t.Failed() {
				t.Logf("server %d:\n%s", n, &g.logs[n])
			}
		}
	})
	return g
}

// countLostTime adds up by how much short sleeps are too long, where that is by much.
func (g *rig) countLostTime() {
	const nap = 50 * time.Millisecond
	for began := time.Now(); wait.Sleep(g.t.Context(), nap); began = time.Now() {
		if late := time.Since(began) - nap; late > nap {
			g.lost.Add(int64(late))
		}
	}
}

// newRig starts a federation, and moves it on to a round that names every
// server's sealing key.
func newRig(t *testing.T, tables federation.Tables) *rig {
	t.Parallel()
	g := layOut(t, tables)
	g.start(everyone...)
	g.untilAllKeys()
	return g
}

// eachKind runs a test on a new rig for each kind of table.
func eachKind(t *testing.T, test func(*testing.T, *rig)) {
	t.Parallel()
	for _, tables := range []federation.Tables{federation.Factored, federation.Whole} {
		t.Run(string(tables), func(t *testing.T) { test(t, newRig(t, tables)) })
	}
}

func (g *rig) untilAllKeys() {
	for slices.ContainsFunc(everyone, func(n int) bool { return g.terms().SealingKeys[n-1] == nil }) {
		g.finish()
	}
}

func (g *rig) start(servers ...int) {
	for _, n := range servers {
		g.set(func() {
			maps.DeleteFunc(g.subscriptions, func(s subscription, _ wire.Conn) bool { return s.from == n || s.to == n })
		})
		config := must.Get(server.Load(g.Home(n)))
		config.Logger = slog.New(slog.NewTextHandler(&g.logs[n], nil))
		config.WrapPeer = func(to int, conn wire.Conn) wire.Conn { return bentConn{conn, g, n, to} }
		config.WrapSubmit = func(submit func([]byte)) func([]byte) {
			return func(raw []byte) {
				statement := must.Get(ledger.Parse(g.fed, raw))
				if stall, ok := statement.Statement.(ledger.Stall); ok && !g.stalls.Load() {
					statement.Statement = ledger.Close(stall)
					raw = ledger.Sign(g.fed, config.Key, statement.Statement)
				}
				g.set(func() {
					g.statements = append(g.statements, statement)
					g.delayed = append(g.delayed, delayedEntry{statement, func() { submit(raw) }})
				})
			}
		}
		ctx, cancel := context.WithCancel(context.Background())
		if g.adjust != nil {
			config = g.adjust(ctx, n, config)
		}
		done := make(chan error)
		go func() { done <- server.Run(ctx, config) }()
		g.stops[n] = func() {
			cancel()
			if err := <-done; err != nil {
				g.t.Errorf("server %d: %v", n, err)
			}
		}
	}
}

func (g *rig) stop(servers ...int) {
	for _, n := range servers {
		if g.stops[n] != nil {
			g.stops[n]()
			g.stops[n] = nil
		}
	}
}

// set changes the rig's rules, and lets through the entries that they now allow.
func (g *rig) set(change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change()
	g.delayed = slices.DeleteFunc(g.delayed, func(e delayedEntry) bool {
		vote, closing := e.Statement.(ledger.Close)
		_, givingUp := e.Statement.(ledger.GiveUp)
		if closing && vote.Round >= g.closable || givingUp && !g.giveUp || g.delay != nil && g.delay(e.Signed) {
			return false
		}
		g.released = append(g.released, e.Signed)
		e.submit()
		return true
	})
}

// logged returns all that the log has been given so far.
func (g *rig) logged() []ledger.Signed {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.released
}

// submitted returns the servers that have submitted an entry that matches.
func submitted[E ledger.Statement](g *rig, match func(E) bool) (servers []int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, statement := range g.statements {
		if e, ok := statement.Statement.(E); ok && match(e) && !slices.Contains(servers, statement.From) {
			servers = append(servers, statement.From)
		}
	}
	return servers
}

type bentConn struct {
	wire.Conn
	g        *rig
	from, to int
}

func (c bentConn) Send(m wire.Message) error {
	c.g.mu.Lock()
	if _, ok := m.(*wire.Done); ok {
		maps.DeleteFunc(c.g.subscriptions, func(_ subscription, conn wire.Conn) bool { return conn == c.Conn })
	}
	f, forwarding := m.(*wire.Forward)
	if c.g.bend != nil {
		m = c.g.bend(c.from, c.to, m)
	}
	if forwarding && m == nil {
		c.g.forwards[forward{c.from, c.to, string(f.Header)}] = true
	}
	c.g.mu.Unlock()
	if m == nil {
		return nil
	}
	return c.Conn.Send(m)
}

func (c bentConn) Receive(limit int) (wire.Message, error) {
	m, err := c.Conn.Receive(limit)
	switch m := m.(type) {
	case *wire.Forward:
		c.g.set(func() { c.g.forwards[forward{c.to, c.from, string(m.Header)}] = true })
	case *wire.Subscribe:
		c.g.set(func() { c.g.subscriptions[subscription{c.to, c.from, m.Round}] = c.Conn })
	}
	return m, err
}

func (g *rig) until(what string, done func() bool) {
	g.t.Helper()
	for start := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > patience {
			g.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// private returns a page of a server's private port, or nothing.
func (g *rig) private(n int, path string) []byte {
	response, err := http.Get("http://" + g.Addresses.Local(n, localnet.Private) + path)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return body
}

func (g *rig) status(n int) (status health.Status) {
	json.Unmarshal(g.private(n, "/status"), &status)
	return status
}

// serving waits until the servers are level and have the filling round.
func (g *rig) serving(servers ...int) {
	g.t.Helper()
	for _, n := range servers {
		g.until("a server is serving", func() bool { s := g.status(n); return s.State == health.Serving && s.NextRound == g.round })
	}
}

// blocks waits until server n has seen some more blocks. It gives what must not
// happen a fair chance to.
func (g *rig) blocks(n int, count int64) {
	from := g.status(n).Height
	g.until("the log has advanced", func() bool { return g.status(n).Height >= from+count })
}

// published waits for a round, from the given server or from any.
func (g *rig) published(number uint64, from ...int) *record.Round {
	g.t.Helper()
	var urls []string
	for _, n := range from {
		urls = append(urls, g.fed.Server(n).URL)
	}
	ctx, cancel := context.WithTimeout(g.t.Context(), patience)
	defer cancel()
	for round, err := range bulletin.NewReader(g.fed, urls...).Follow(ctx, number) {
		if err == nil {
			return round
		}
	}
	g.t.Fatalf("round %d was not published", number)
	return nil
}

func (g *rig) terms() record.Terms { return g.published(g.round - 2).Next }

// close lets the filling round close, and returns its number.
func (g *rig) close() uint64 {
	g.round++
	g.set(func() { g.closable = g.round })
	return g.round - 1
}

func (g *rig) finish() *record.Round { return g.published(g.close()) }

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
