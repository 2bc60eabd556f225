package server_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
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
	"github.com/lanternwall/lanternwall/internal/localnet"
	"github.com/lanternwall/lanternwall/internal/must"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/table"
	"github.com/lanternwall/lanternwall/internal/wait"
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

	mu       sync.Mutex
	closable uint64                   // rounds below this may close
	delay    func(ledger.Signed) bool // further entries to keep from the log
	giveUp   bool                     // whether votes to give up get through
	delayed  []delayedEntry
	entries  []ledger.Signed // all that servers have submitted
	// bend sees each message from one server to another, and may change or drop it.
	bend func(from, to int, m wire.Message) wire.Message
	// forwards has those that have arrived, and those that bend has dropped.
	forwards map[forward]bool
	// subscriptions has those that have arrived and not ended, with their connections.
	subscriptions map[subscription]wire.Conn

	lost atomic.Int64 // the time for which this process was kept waiting

	dialWith wire.DialFunc // for sources; nil is the default

	invited uint32
	round   uint64 // the one now filling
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
func layOut(t *testing.T) *rig {
	return layOutWith(t, federation.Federation{Period: 2 * time.Second, Capacity: 10, MinCrowd: 1})
}

func layOutWith(t *testing.T, rules federation.Federation) *rig {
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
	for began := time.Now(); wait.For(g.t.Context(), nap); began = time.Now() {
		if late := time.Since(began) - nap; late > nap {
			g.lost.Add(int64(late))
		}
	}
}

// newRig starts a federation, and moves it on to a round that names every
// server's sealing key.
func newRig(t *testing.T) *rig {
	t.Parallel()
	g := layOut(t)
	g.start(everyone...)
	g.untilAllKeys()
	return g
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
				entry := must.Get(ledger.Parse(g.fed, raw))
				g.set(func() {
					g.entries = append(g.entries, entry)
					g.delayed = append(g.delayed, delayedEntry{entry, func() { submit(raw) }})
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
		vote, closing := e.Entry.(ledger.Close)
		_, givingUp := e.Entry.(ledger.GiveUp)
		if closing && vote.Round >= g.closable || givingUp && !g.giveUp || g.delay != nil && g.delay(e.Signed) {
			return false
		}
		e.submit()
		return true
	})
}

// submitted returns the servers that have submitted an entry that matches.
func submitted[E ledger.Entry](g *rig, match func(E) bool) (servers []int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, entry := range g.entries {
		if e, ok := entry.Entry.(E); ok && match(e) && !slices.Contains(servers, entry.From) {
			servers = append(servers, entry.From)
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

func (g *rig) status(n int) (status server.Status) {
	json.Unmarshal(g.private(n, "/status"), &status)
	return status
}

// serving waits until the servers are level and have the filling round.
func (g *rig) serving(servers ...int) {
	g.t.Helper()
	for _, n := range servers {
		g.until("a server is serving", func() bool { s := g.status(n); return s.State == server.Serving && s.NextRound == g.round })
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

// A source is a client made by hand, so that it does only what a test says.
type source struct {
	g   *rig
	key ed25519.PrivateKey
	id  uint32
}

func (g *rig) dial(n int, key ed25519.PrivateKey) wire.Conn {
	card := g.fed.Server(n)
	var conn wire.Conn
	g.until("a server takes a connection", func() bool {
		var err error
		conn, err = wire.Dial(g.t.Context(), g.dialWith, card.ClientAddress, key, card.Identity)
		return err == nil
	})
	g.t.Cleanup(func() { conn.Close() })
	conn.SetReadDeadline(time.Now().Add(patience))
	return conn
}

// expect returns the next message of type M.
func expect[M wire.Message](t *testing.T, conn wire.Conn) M {
	t.Helper()
	for {
		m, err := conn.Receive(record.MaxRound)
		if err != nil {
			t.Fatalf("waiting for a %T: %v", *new(M), err)
		}
		if m, ok := m.(M); ok {
			return m
		}
	}
}

func (g *rig) enrol() *source {
	_, key, _ := ed25519.GenerateKey(nil)
	g.invited++
	s := &source{g: g, key: key}
	g.until("a client is enrolled", func() bool {
		began := time.Now()
		conn := g.dial(1, key)
		defer conn.Close()
		conn.Send(&wire.Enrol{Enrolment: g.Invite(g.invited).Enrol(key).Bytes()})
		for s.id == 0 {
			m, err := conn.Receive(wire.Small)
			if err != nil && time.Since(began) < lobbyPatience {
				g.t.Fatalf("the server hung up on an enrolment: %v", err)
			} else if err != nil {
				return false // the log is slow: ask again, as the real client does
			}
			if status, ok := m.(*wire.Status); ok {
				s.id = status.Client
			}
		}
		return true
	})
	for _, n := range everyone {
		g.until("all know the client", func() bool { return g.stops[n] == nil || g.status(n).Enrolled >= int(s.id) })
	}
	return s
}

// build makes a submission to the filling round. If there is a tamper, it runs
// just before the header is signed.
func (s *source) build(text string, tamper func(*submission.Draft)) *submission.Submission {
	terms := s.g.terms()
	scheme := submission.Scheme{Federation: s.g.fed.ID(), Round: s.g.round, Shape: table.ShapeFor(terms.Capacity)}
	entry := scheme.Shape.NewEntry(record.Post{Text: text}, text != "", rand.Reader)
	d := scheme.Draw(s.id)
	d.Claim(entry)
	d.Encrypt(entry)
	d.Commit()
	if tamper != nil {
		tamper(d)
	}
	d.Sign(s.key)
	return d.Seal(terms.SealingKeys)
}

// ask shows server n the header.
func (s *source) ask(n int, sub *submission.Submission) (wire.Conn, wire.Reply) {
	conn := s.g.dial(n, s.key)
	conn.Send(&wire.Offer{Header: sub.Header.Bytes()})
	return conn, expect[*wire.Answer](s.g.t, conn).Reply
}

// askUnstalled asks again while the server says that it is stalled, as any may
// be for a moment, and returns its first other answer.
func (s *source) askUnstalled(n int, sub *submission.Submission) (conn wire.Conn, reply wire.Reply) {
	s.g.until("the entry is not stalled", func() bool {
		conn, reply = s.ask(n, sub)
		return reply != wire.Stalled
	})
	return conn, reply
}

// offer asks, and sends the body if told to.
func (s *source) offer(n int, sub *submission.Submission) (wire.Conn, wire.Reply) {
	conn, reply := s.ask(n, sub)
	if reply == wire.Send {
		sendBody(conn, sub)
	}
	return conn, reply
}

func sendBody(conn wire.Conn, sub *submission.Submission) {
	conn.Send(&wire.Ciphertext{Words: sub.Ciphertext})
	for _, packet := range sub.Packets {
		conn.Send(&wire.Packet{Sealed: packet})
	}
}

// upload offers until server n is in a state to decide.
func (s *source) upload(n int, sub *submission.Submission) (conn wire.Conn, reply wire.Reply) {
	s.g.until("the entry is ready", func() bool {
		conn, reply = s.offer(n, sub)
		return reply != wire.Stalled && reply != wire.Early
	})
	return conn, reply
}

// forwarded returns those of some servers to which entry n has sent a submission.
func (g *rig) forwarded(n int, sub *submission.Submission, servers ...int) []int {
	g.mu.Lock()
	defer g.mu.Unlock()
	header := string(sub.Header.Bytes())
	return slices.DeleteFunc(slices.Clone(servers), func(to int) bool { return !g.forwards[forward{n, to, header}] })
}

// awaitForwards waits until entry n has sent a submission to each of some peers that lack it.
// An entry waits only a period for a body and three seconds for a peer's
// handshake, and then drops the upload. So the result is false if forwards are
// overdue, but only if the machine can be to blame: if the process has lost
// a second more than it had before the upload.
func (g *rig) awaitForwards(n int, sub *submission.Submission, lostBefore int64, peers ...int) (all bool) {
	g.t.Helper()
	polls := 0 // not the clock, which runs on while the process does not
	g.until("the entry has forwarded", func() bool {
		polls++
		served := append(g.forwarded(n, sub, peers...), g.holders(sub)...)
		all = !slices.ContainsFunc(peers, func(to int) bool { return !slices.Contains(served, to) })
		return all || polls > 200 && time.Duration(g.lost.Load()-lostBefore) > time.Second
	})
	return all
}

// holders returns the servers that have announced a submission.
func (g *rig) holders(sub *submission.Submission) []int {
	member := receipt.Member{Client: sub.Header.Client, Header: sub.Header.Hash()}
	return submitted(g, func(e ledger.Holdings) bool { return slices.Contains(e.Members, member) })
}

// following waits until server n's running peers have subscribed to its feed of a round, and returns them.
func (g *rig) following(n int, round uint64) []int {
	g.t.Helper()
	peers := slices.DeleteFunc(slices.Clone(everyone), func(peer int) bool { return peer == n || g.stops[peer] == nil })
	g.until("the peers follow the round", func() (all bool) {
		g.set(func() {
			all = !slices.ContainsFunc(peers, func(peer int) bool { return g.subscriptions[subscription{peer, n, round}] == nil })
		})
		return all
	})
	return peers
}

// deliver uploads through server n, and waits until every running server has been
// sent its part or has announced it, unless the submission is admitted already.
func (s *source) deliver(n int, sub *submission.Submission) wire.Conn {
	g := s.g
	g.t.Helper()
	// A server drops forwards for a round that it has not begun.
	peers := g.following(n, sub.Header.Round)
	for { // an entry takes only three uploads
		lost := g.lost.Load()
		conn, reply := s.upload(n, sub)
		if reply != wire.Send && reply != wire.Admitted {
			g.t.Fatalf("server %d answered %d", n, reply)
		}
		if reply == wire.Admitted || g.awaitForwards(n, sub, lost, peers...) {
			return conn
		}
		g.t.Logf("the machine stalled, and server %d dropped an upload", n)
	}
}

// save uploads through server n, and returns those who signed the receipt.
func (s *source) save(n int, sub *submission.Submission) []int {
	s.g.t.Helper()
	return s.signers(s.deliver(n, sub), sub)
}

// signers waits for a submission's receipt.
func (s *source) signers(conn wire.Conn, sub *submission.Submission) []int {
	s.g.t.Helper()
	proof := must.Get(receipt.Parse(expect[*wire.Receipt](s.g.t, conn).Bytes))
	return must.Get(proof.Verify(s.g.fed, sub.Header.Round, receipt.Member{Client: s.id, Header: sub.Header.Hash()}))
}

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
