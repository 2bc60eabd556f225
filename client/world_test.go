package client_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/client/trace"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/internal/whole/upload"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// A world is a federation in virtual time, for what real servers cannot be made
// to do on cue, and for timings that must be compared exactly. It speaks TLS,
// signs records and receipts, and decrypts what the one real client sends. Its
// first round to fill is 2, and each record comes a second after its deadline.
type world struct {
	t       *testing.T
	ctx     context.Context
	fed     *federationtest.Federation
	start   time.Time
	secrets [7]*submission.SealingSecret
	keys    [7][]byte
	running sync.WaitGroup

	mu                sync.Mutex
	changed           chan struct{}
	manner            [8]manner
	log               *recordtest.Log
	sources           []*update.Source
	digested          []uint64             // rounds whose digests have been sent
	edit              func(*record.Record) // may change each record before it is signed
	others            int                  // posts in each round that are not the client's
	rotates           bool                 // each server changes its sealing key every ten rounds, and nothing is decrypted
	halted            bool                 // no round closes
	admitIn           time.Duration        // from a body to its admission
	admitted          map[uint64]*submission.Submission
	offers            map[uint64][]int
	uploads           map[uint64][]int
	headers           map[uint64]map[string]bool
	offered           map[uint64][]time.Time
	seen              []string // all that the network and the disk saw the client do
	read              []string // every text that the client was sent
	events            []client.Event
	dials, handshakes int

	autosaves bool
	keeps     bool // the client keeps recent posts
	recent    *client.Recent
	folder    *spyFolder
	client    *client.Client
	stop      func()
	hooks     trace.Hooks
}

// A manner is how one server behaves. The zero one is honest.
type manner struct {
	dead      bool // refuses and drops connections
	paused    bool // neither reads nor writes
	stalled   bool
	silent    bool // never answers an offer
	hides     bool // sends no records
	stingy    bool // sends records without their digests or posts
	noReceipt bool // passes bodies on, and keeps the receipts
	withhold  bool // takes bodies, and drops them
	cuts      bool // hangs up in the middle of a body
	chatty    bool // repeats an old record whenever it has nothing to say
	slowRead  time.Duration
	drip      time.Duration // between records
	dawdle    time.Duration // before answering an offer
	status    func(*wire.Status)
	reply     *wire.Reply

	moves        []wire.Message // are sent before its greeting
	floods       wire.Message   // is sent whenever it has nothing to say
	hangsUpAfter int            // bytes sent on a connection
}

const clientNumber = 77

// A setting is the kind of federation and client that a world has.
type setting struct {
	tables    federation.Tables
	reads     bool
	autosaves bool // as a client with a page does
}

var (
	whole    = setting{tables: federation.Whole}
	factored = setting{tables: federation.Factored}
	reading  = setting{tables: federation.Factored, reads: true}
	paged    = setting{tables: federation.Factored, reads: true, autosaves: true}
)

// simulate runs a test in a world with whole tables, whose client does not read.
func simulate(t *testing.T, period time.Duration, seed byte, test func(*world)) {
	whole.simulate(t, period, seed, test)
}

// simulateBoth runs it with each kind of table.
func simulateBoth(t *testing.T, period time.Duration, seed byte, test func(*world)) {
	for _, s := range []setting{whole, factored} {
		before := t.Failed()
		if s.simulate(t, period, seed, test); t.Failed() && !before {
			t.Logf("that was with %s tables", s.tables)
		}
	}
}

// simulate runs a test in a new world. The seed fixes the client's schedule.
func (s setting) simulate(t *testing.T, period time.Duration, seed byte, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		fed := federationtest.New(federationtest.Options{Period: period, Tables: s.tables, Capacity: 10, Seed: "world"})
		ctx, cancel := context.WithCancel(context.Background())
		w := &world{
			t: t, ctx: ctx, fed: fed, start: time.Now(), log: recordtest.New(fed), changed: make(chan struct{}),
			edit: func(*record.Record) {}, admitIn: 300 * time.Millisecond, stop: func() {}, hooks: trace.Hooks{Seed: &[32]byte{seed}},
			admitted: map[uint64]*submission.Submission{}, offers: map[uint64][]int{}, uploads: map[uint64][]int{},
			headers: map[uint64]map[string]bool{}, offered: map[uint64][]time.Time{}, autosaves: s.autosaves,
		}
		for i := range w.keys {
			var secret []byte
			secret, w.keys[i] = submission.GenerateSealingKey()
			w.secrets[i] = must.Get(submission.ParseSealingSecret(secret))
		}
		w.folder = &spyFolder{w: w}
		if err := client.Create(client.Config{Folder: w.folder, Read: s.reads}, fed.Federation, fed.Invite(1)); err != nil {
			t.Fatal(err)
		}
		w.running.Go(w.publish)
		defer w.running.Wait()
		defer cancel()
		defer func() { w.stop() }()
		test(w)
		w.stop()
		w.do(func() {
			for round, headers := range w.headers {
				if len(headers) > 1 || len(w.uploads[round]) > 3 {
					t.Errorf("round %d: %d headers and %d uploads", round, len(headers), len(w.uploads[round]))
				}
			}
		})
	})
}

// do changes or reads the world.
func (w *world) do(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
	close(w.changed)
	w.changed = make(chan struct{})
}

func (w *world) set(m manner, servers ...int) {
	w.do(func() {
		for _, n := range servers {
			w.manner[n] = m
		}
	})
}

var everyone = []int{1, 2, 3, 4, 5, 6, 7}

// await waits until done, called under the lock, is true.
func (w *world) await(ctx context.Context, done func() bool) bool {
	for {
		w.mu.Lock()
		ok, changed := done(), w.changed
		w.mu.Unlock()
		if ok {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

func (w *world) deadline(round uint64) time.Time {
	return w.start.Add(time.Duration(int64(round)-1) * w.fed.Period)
}

// until sleeps until the given share of a round's window has gone.
func (w *world) until(round uint64, share float64) {
	time.Sleep(time.Until(w.deadline(round).Add(time.Duration((share - 1) * float64(w.fed.Period)))))
	synctest.Wait()
}

func (w *world) note(format string, args ...any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.seen = append(w.seen, fmt.Sprintf("%015d ", time.Since(w.start))+fmt.Sprintf(format, args...))
}

func (w *world) publish() {
	time.Sleep(time.Microsecond) // the test sets the scene first
	for round := uint64(0); ; round++ {
		if round >= 2 && !sleep(w.ctx, time.Until(w.deadline(round))+time.Second) || !w.await(w.ctx, func() bool { return !w.halted }) {
			return
		}
		w.do(func() {
			if w.rotates && round%10 == 0 {
				for i := range w.keys {
					_, w.keys[i] = submission.GenerateSealingKey()
				}
			}
			r := w.log.Record()
			r.Closed, r.Next.Deadline, r.Next.SealingKeys = w.deadline(round), w.deadline(round+2), w.keys
			if sub := w.admitted[round]; sub != nil && !w.rotates {
				r.Posts = w.decrypt(sub)
			}
			for i := range w.others {
				r.Posts = append(r.Posts, record.Post{Text: fmt.Sprintf("z%0159d", i), Nonce: uint64(i)})
			}
			record.Sort(r.Posts)
			r.Count = len(r.Posts)
			w.edit(&r)
			w.sources = append(w.sources, update.NewSource(w.fed.Federation, w.log.Add(r), false))
		})
	}
}

// unmask is decrypt for a factored table.
func (w *world) unmask(sub *submission.Submission) []record.Post {
	d := &submission.Draft{Header: sub.Header}
	for i, packet := range sub.Packets[:3] {
		seeds := must.Get(w.secrets[i].Unseal(sub.Header, i+1, packet))
		for k, pair := range submission.PairsOf(i + 1) {
			d.Seeds[pair] = seeds[k]
		}
	}
	var v claim.Values
	_, stated := claim.Split(sub.Header.Claim)
	copy(v.Text[:], stated)
	for pair := range submission.Pair(submission.Pairs) {
		claim.OfDraft(d)(v.Text[:], claim.PartValues, pair)
	}
	if post, ok := v.Text.Post(); ok {
		return []record.Post{post}
	}
	return nil
}

func (w *world) decrypt(sub *submission.Submission) []record.Post {
	if w.fed.Tables == federation.Factored {
		return w.unmask(sub)
	}
	scheme := upload.Scheme{Federation: w.fed.ID(), Round: sub.Header.Round, Shape: table.ShapeFor(w.fed.Capacity)}
	var pads [7]field.Vector
	for i := range 5 {
		seeds := must.Get(w.secrets[i].Unseal(sub.Header, i+1, sub.Packets[i]))
		pads[i] = scheme.Pads().Pad(scheme.KeyShare(i+1, []submission.Held{{Header: sub.Header, Seeds: seeds}}))
	}
	pad, _ := share.Open(pads, len(field.Elements(sub.Body)))
	plain := slices.Clone(field.Elements(sub.Body))
	plain.Sub(pad.Secret())
	return table.Posts(scheme.Shape.Peel(scheme.Shape.TagElements(plain), 1).Solve(plain))
}

// crowded adds that many other people's posts to every round.
func (w *world) crowded(posts int) { w.do(func() { w.others = posts }) }

// abort makes a round end in the given way. If that is Published, every post is unrecovered.
func (w *world) abort(round uint64, outcome record.Outcome) {
	w.do(func() {
		w.edit = func(r *record.Record) {
			if r.Number == round {
				if r.Outcome, r.Posts = outcome, nil; outcome == record.Published {
					r.Unrecovered = r.Count
				} else {
					r.Count = 0
				}
			}
		}
	})
}

func (w *world) dial(ctx context.Context, _, address string) (net.Conn, error) {
	n := 1 + slices.IndexFunc(everyone, func(n int) bool { return w.fed.Server(n).ClientAddress == address })
	w.note("dial %d", n)
	w.do(func() { w.dials++ })
	// A server is dead or not when the call arrives, so a test that kills it does not race the dial.
	dead := !sleep(ctx, latency(n))
	if w.do(func() { dead = dead || w.manner[n].dead }); dead {
		return nil, errors.New("connection refused")
	}
	w.do(func() { w.handshakes++ })
	near, far := net.Pipe()
	w.running.Go(func() { (&server{world: w, n: n, Conn: far}).run() })
	return &spyConn{near, w, n}, nil
}

// latency differs by server, so that no two messages arrive at the same instant.
func latency(server int) time.Duration {
	return time.Duration(20_000+server*server*317) * time.Microsecond
}

type spyConn struct {
	net.Conn
	w      *world
	server int
}

func (c *spyConn) Write(p []byte) (int, error) {
	c.w.note("write %d bytes to %d", len(p), c.server)
	return c.Conn.Write(p)
}

// A spyFolder reports writes, and can fail them.
type spyFolder struct {
	client.Memory
	w            *world
	lose, refuse bool          // the write does not land; it reports an error
	only         string        // if set, the one file to which those apply
	slow         time.Duration // for a write of the changes
}

func (f *spyFolder) WriteFile(name string, data []byte) (err error) {
	f.w.note("sync %d bytes to %s", len(data), name)
	if name == folder.ChangesFile {
		time.Sleep(f.slow)
	}
	f.w.mu.Lock()
	defer f.w.mu.Unlock()
	if f.only != "" && f.only != name {
		return f.Memory.WriteFile(name, data)
	}
	if !f.lose {
		f.Memory.WriteFile(name, data)
	}
	if f.refuse {
		return errors.New("no space left on device")
	}
	return nil
}

// run starts the client from its folder.
func (w *world) run() {
	cfg := client.Config{Folder: w.folder, Dial: w.dial, Guards: client.Unguarded, Autosave: w.autosaves}
	cfg.OnEvent = func(e client.Event) {
		if e.Kind == client.Verified {
			if w.keeps {
				w.recent.Add(e.Record)
			}
			for _, post := range e.Record.Posts {
				w.read = append(w.read, post.Text)
			}
		} else if e.Post != 0 {
			time.Sleep(time.Millisecond) // which must not show
			w.do(func() { w.events = append(w.events, e) })
		}
	}
	w.client = must.Get(client.Open(cfg))
	if w.keeps {
		w.recent = must.Get(w.client.Recent())
	}
	ctx, cancel := context.WithCancel(trace.With(w.ctx, &w.hooks))
	done := make(chan error)
	go func() {
		if w.autosaves {
			time.Sleep(7 * time.Nanosecond) // or a save would tie with a cut-off, or with the test's next step
		}
		done <- w.client.Run(ctx)
	}()
	w.stop = sync.OnceFunc(func() { cancel(); <-done })
}

// crash stops the client without its last write.
func (w *world) crash() {
	w.do(func() { w.folder.lose = true })
	w.stop()
	w.do(func() { w.folder.lose = false })
}

func (w *world) post(text string) client.PostID { return must.Get(w.client.Post(text)) }

// wantPublished checks the rounds in which a text has appeared.
func (w *world) wantPublished(text string, want ...uint64) {
	w.t.Helper()
	if got := w.published(text); !slices.Equal(got, want) {
		w.t.Errorf("%q is in rounds %v, want %v; its way: %s", text, got, want, w.story())
	}
}

func (w *world) published(text string) (rounds []uint64) {
	w.do(func() {
		for _, r := range w.log.Rounds {
			if slices.ContainsFunc(r.Posts, func(p record.Post) bool { return p.Text == text }) {
				rounds = append(rounds, r.Number)
			}
		}
	})
	return rounds
}

func (w *world) wantStory(want string) {
	w.t.Helper()
	if got := w.story(); got != want {
		w.t.Errorf("events:%s, want%s", got, want)
	}
}

func (w *world) story() (s string) {
	w.do(func() {
		for _, e := range w.events {
			if s += " " + string(e.Kind); e.Round != 0 {
				s += fmt.Sprint(e.Round)
			}
		}
	})
	return s
}

// traffic returns the servers that had offers and bodies in a round.
func (w *world) traffic(round uint64) (offers, uploads []int, admitted bool) {
	w.do(func() {
		offers, uploads, admitted = slices.Clone(w.offers[round]), slices.Clone(w.uploads[round]), w.admitted[round] != nil
	})
	return offers, uploads, admitted
}

// A server is the far end of one connection.
type server struct {
	*world
	net.Conn
	n   int
	ctx context.Context

	repeats submission.PacketCache
	written int

	// Under the world's lock.
	out       []wire.Message
	told      *wire.Status
	toldMoves int
	follow    *wire.Follow // for the next record
	dripped   time.Time
	waiting   []uint64 // rounds whose receipts are owed
}

func (s *server) Read(p []byte) (int, error) {
	var m manner
	s.await(s.ctx, func() bool { m = s.manner[s.n]; return !m.paused })
	sleep(s.ctx, m.slowRead)
	return s.Conn.Read(p)
}

func (s *server) Write(p []byte) (int, error) {
	s.mu.Lock()
	most := s.manner[s.n].hangsUpAfter
	s.mu.Unlock()
	if s.written += len(p); most > 0 && s.written > most {
		return 0, errors.New("hung up")
	}
	return s.Conn.Write(p)
}

func (s *server) run() {
	var cancel func()
	s.ctx, cancel = context.WithCancel(s.world.ctx)
	defer cancel()
	context.AfterFunc(s.ctx, func() { s.Close() })
	door := must.Get(wire.NewAcceptor(s.fed.Key(s.n).Identity, func(ed25519.PublicKey) bool { return true }))
	conn, _, err := door.Accept(s.ctx, s)
	if err != nil {
		return
	}
	s.running.Go(func() {
		defer cancel()
		var m wire.Message
		for s.await(s.ctx, func() bool { m = s.say(); return m != nil || s.manner[s.n].dead }) && m != nil &&
			sleep(s.ctx, latency(s.n)) && conn.Send(m) == nil {
		}
	})
	for s.hear(conn) == nil {
	}
}

// say returns the next thing that the server has to say, or nil.
func (s *server) say() (m wire.Message) {
	manner, next := s.manner[s.n], uint64(len(s.log.Rounds))
	switch {
	case manner.dead || manner.paused:
		return nil
	case s.toldMoves < len(manner.moves):
		s.toldMoves++
		return manner.moves[s.toldMoves-1]
	case s.told == nil || s.told.Stalled != manner.stalled:
		s.told = &wire.Status{Standing: federation.Enrolled, Client: clientNumber, Next: next, Stalled: manner.stalled, Now: uint64(time.Now().UnixMilli())}
		status := *s.told
		if manner.status != nil {
			manner.status(&status)
		}
		return &status
	case len(s.out) > 0:
		m, s.out = s.out[0], s.out[1:]
		return m
	case s.follow != nil && s.follow.From < next && !manner.hides && !manner.stalled && time.Since(s.dripped) >= manner.drip:
		s.dripped = time.Now()
		return s.nextUpdate()
	case len(s.waiting) > 0 && s.admitted[s.waiting[0]] != nil && !manner.withhold && !manner.noReceipt:
		header := s.admitted[s.waiting[0]].Header
		tree := receipt.NewTree(s.fed.Federation, header.Round, 0, []receipt.Member{{Client: header.Client, Header: header.Hash()}})
		var signatures [7][]byte
		for i := range 5 {
			signatures[i] = tree.Sign(s.fed.Key(i + 1))
		}
		s.waiting = s.waiting[1:]
		return &wire.Receipt{Round: header.Round, Bytes: tree.Receipt(0, signatures).Bytes()}
	case manner.chatty:
		return s.sources[0].Message(nil, wire.NoDetail)
	case s.follow != nil:
		return manner.floods
	}
	return nil
}

func (s *server) nextUpdate() *wire.Update {
	f := *s.follow
	s.follow = &wire.Follow{From: f.From + 1, Chained: true}
	if f.Detail == wire.Posts {
		s.follow.Detail = wire.Posts
	}
	if s.manner[s.n].stingy {
		f.Detail = wire.NoDetail
	} else if f.Detail == wire.Digests {
		s.digested = append(s.digested, f.From)
	}
	var previous *record.Brief
	if f.Chained {
		previous = s.sources[f.From-1].Brief
	}
	return s.sources[f.From].Message(previous, f.Detail)
}

func (s *server) hear(conn wire.Conn) error {
	m, err := conn.Receive(wire.Small)
	switch m := m.(type) {
	case *wire.Follow:
		time.Sleep(time.Microsecond) // or it would tie with the choice of the next record
		s.note("follow %+v at %d", *m, s.n)
		s.do(func() { s.follow = m })
	case *wire.WantFederation:
		s.note("asked for the file at %d", s.n)
		s.do(func() { s.out = append(s.out, &wire.Data{Bytes: s.fed.Marshal()}) })
	case *wire.Enrol:
		s.do(func() { s.out = append(s.out, &wire.Refusal{Reason: wire.Used}) })
	case *wire.Offer:
		header := must.Get(submission.ParseHeader(m.Header))
		var dawdle time.Duration
		s.do(func() { dawdle = s.manner[s.n].dawdle })
		sleep(s.ctx, dawdle)
		if manner, reply := s.answer(header); reply == wire.Send && !manner.silent {
			return s.takeBody(conn, header, manner)
		}
	}
	return err
}

func (s *server) answer(header *submission.Header) (m manner, reply wire.Reply) {
	round := header.Round
	s.do(func() {
		if s.offers[round] = append(s.offers[round], s.n); s.headers[round] == nil {
			s.headers[round] = map[string]bool{}
		}
		s.offered[round] = append(s.offered[round], time.Now())
		s.headers[round][string(header.Bytes())] = true
		switch m = s.manner[s.n]; {
		case m.silent:
			return
		case m.reply != nil:
			reply = *m.reply
		case m.stalled:
			reply = wire.Stalled
		case header.Client != clientNumber:
			reply = wire.Refused
		case s.admitted[round] != nil && !m.withhold:
			reply, s.waiting = wire.Admitted, []uint64{round}
		case time.Now().After(s.deadline(round)):
			reply = wire.Closed
		}
		s.out = append(s.out, &wire.OfferReply{Round: round, Reply: reply})
	})
	return m, reply
}

func (s *server) takeBody(conn wire.Conn, header *submission.Header, m manner) error {
	next, err := conn.Receive(1 << 20)
	if err != nil {
		return err
	}
	sub, round := &submission.Submission{Header: header}, header.Round
	s.do(func() { s.uploads[round] = append(s.uploads[round], s.n) })
	if body, ok := next.(*wire.Body); ok { // a factored table has none
		sub.Body = body.Bytes
		next, err = conn.Receive(1 << 20)
	}
	if err != nil || m.cuts {
		return errors.New("cut")
	}
	for i := range sub.Packets {
		sub.Packets[i] = s.repeats.Restore(i+1, next.(*wire.Packets).Sealed[i])
	}
	var wait time.Duration
	s.do(func() { s.waiting, wait = []uint64{round}, s.admitIn })
	s.running.Go(func() {
		if !m.withhold && sleep(s.world.ctx, wait) && time.Now().Before(s.deadline(round)) {
			s.do(func() { s.admitted[round] = sub })
		}
	})
	return nil
}
