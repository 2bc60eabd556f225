package server

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/lobby"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	// maxConnections leaves a quarter of 20,000 open files for everything else.
	maxConnections = 15_000
	maxStrangers   = 4096 // of those, how many may be from keys not known to be enrolled
	maxPerClient   = 4
	maxSpare       = 512              // of all the clients' connections beyond their first
	patience       = 30 * time.Second // for a stranger to shake hands and enrol
)

func anyKey(ed25519.PublicKey) bool { return true }

// serveClients never learns more of a connection's failure than that it failed:
// network errors name addresses.
func (s *server) serveClients(ctx context.Context, l net.Listener, door *wire.Acceptor) {
	limits := lobby.Limits{Strangers: maxStrangers, Total: maxConnections, Patience: patience}
	lobby.Serve(ctx, l, limits, func(ctx context.Context, raw net.Conn, known func()) {
		conn, key, err := door.Accept(ctx, s.metrics.meter(raw))
		if err != nil {
			return
		}
		c := &session{s: s, conn: s.WrapClient(key, conn), key: key, known: known, follow: make(chan uint64, 1)}
		ctx, c.hangUp = context.WithCancel(ctx)
		context.AfterFunc(ctx, func() { c.conn.Close() })
		c.run(ctx)
	})
}

// A session is one client's connection.
type session struct {
	s      *server
	conn   wire.Conn
	key    ed25519.PublicKey
	known  func()
	hangUp context.CancelFunc
	follow chan uint64 // from listen to speak

	repeats submission.Repeats // belongs to listen

	mu      sync.Mutex
	told    *wire.Status  // the last one sent
	limiter *rate.Limiter // the session's own, and its client's once that is known
	client  *clientState
}

// An honest client sends a few messages a round, and fetches one round; more
// after a sleep.
func newClientLimiter() *rate.Limiter { return rate.NewLimiter(20, 100) }

func (c *session) run(ctx context.Context) {
	c.limiter = newClientLimiter()
	defer func() { c.s.clients.leave(c) }()
	if c.sendStatus() != nil {
		c.hangUp()
		return
	}
	var speaker sync.WaitGroup
	speaker.Go(func() { c.speak(ctx); c.hangUp() })
	c.listen(ctx)
	c.hangUp()
	speaker.Wait()
}

// pace waits until the client may have another message read or round sent.
func (c *session) pace(ctx context.Context) error {
	c.mu.Lock()
	limiter := c.limiter
	c.mu.Unlock()
	return limiter.Wait(ctx)
}

// listen handles the client's messages until one is wrong or the connection ends.
func (c *session) listen(ctx context.Context) {
	for err := error(nil); err == nil; err = errors.Join(err, c.pace(ctx)) {
		var m wire.Message
		m, err = c.conn.Receive(wire.Small)
		switch m := m.(type) {
		case *wire.Enrol:
			err = c.enrol(ctx, m)
		case *wire.Offer:
			err = c.offer(m)
		case *wire.Follow:
			select {
			case c.follow <- m.From:
			case <-ctx.Done():
			}
		default:
			return
		}
	}
}

// speak sends the client each change of status, and the rounds that it follows.
func (c *session) speak(ctx context.Context) {
	next, following := uint64(0), false
	for {
		news := c.s.news.next() // before looking, or a change in between is missed
		if c.sendStatus() != nil {
			return
		}
		if following && next < c.s.archive.Next() {
			if c.pace(ctx) != nil || c.s.serveRounds(c.conn, next, 1) != nil {
				return
			}
			next++
			news = rung
		}
		select {
		case next = <-c.follow:
			following = true
		case <-news:
		case <-ctx.Done():
			return
		}
	}
}

// rung is a bell that has already rung.
var rung = func() <-chan struct{} { ch := make(chan struct{}); close(ch); return ch }()

// standing returns what the ledger says of a key.
func (s *server) standing(key ed25519.PublicKey) (id uint32, standing wire.Standing) {
	s.chain.view(func(l *ledger.Ledger) {
		var ok bool
		if id, ok = l.Lookup(key); ok {
			client, _ := l.Client(id)
			standing = standings[client.Standing]
		}
	})
	return id, standing
}

var standings = map[ledger.Standing]wire.Standing{
	ledger.Enrolled: wire.Enrolled, ledger.Suspended: wire.Suspended, ledger.Excluded: wire.Excluded,
}

var errUnseated = errors.New("the client has lost its standing")

// sendStatus tells the client where it and the server stand, if that is news.
// Only a client in good standing has a seat. Others wait with the strangers, or
// neither excluding nor suspending them would give their connections back.
func (c *session) sendStatus() error {
	s := c.s
	c.mu.Lock()
	defer c.mu.Unlock()
	status := &wire.Status{Next: s.archive.Next(), Stalled: s.stalled.Load(), Now: uint64(s.Now().UnixMilli())}
	status.Client, status.Standing = s.standing(c.key)
	if c.told != nil && c.told.Standing == status.Standing && c.told.Stalled == status.Stalled {
		return nil
	}
	if status.Standing == wire.Enrolled && c.client == nil {
		c.client = s.clients.join(status.Client, c)
		c.limiter = c.client.limiter
		c.known()
	}
	c.told = status
	err := c.conn.Send(status)
	if status.Standing != wire.Enrolled && c.client != nil {
		return errUnseated
	}
	return err
}

// clients are the enrolled clients that have connected to this server.
type clients struct {
	mu       sync.Mutex
	byNumber map[uint32]*clientState
	sessions int
	spare    int // sessions beyond each client's first
}

// clientState outlasts connections, so that reconnecting buys nothing.
type clientState struct {
	limiter  *rate.Limiter
	sessions []*session // oldest first; guarded by clients.mu
}

// join adds a session, and ends the client's oldest if it now has too many:
// that one is most likely dead already. Spare sessions are few in all, so that
// filling a server takes as many enrolled clients as it has seats.
func (cs *clients) join(id uint32, c *session) *clientState {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	state := cs.byNumber[id]
	if state == nil {
		state = &clientState{limiter: newClientLimiter()}
		cs.byNumber[id] = state
	}
	state.sessions = append(state.sessions, c)
	cs.sessions++
	if len(state.sessions) > 1 {
		cs.spare++
	}
	allowed := maxPerClient
	if cs.spare > maxSpare {
		allowed = 1
	}
	for _, old := range state.sessions[:max(len(state.sessions)-allowed, 0)] {
		old.hangUp()
	}
	return state
}

func (cs *clients) leave(c *session) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c.client != nil {
		c.client.sessions = slices.DeleteFunc(c.client.sessions, func(other *session) bool { return other == c })
		cs.sessions--
		if len(c.client.sessions) > 0 {
			cs.spare--
		}
	}
}

func (cs *clients) count() int {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.sessions
}

// enrol puts a client's enrolment in the log, and waits for the outcome.
func (c *session) enrol(ctx context.Context, m *wire.Enrol) error {
	s := c.s
	e, err := federation.ParseEnrolment(m.Enrolment)
	if err != nil || !c.key.Equal(e.Client) || e.Verify(s.fed) != nil {
		return c.conn.Send(&wire.Refusal{Reason: wire.Invalid})
	}
	var refusal error
	queued := false
	if err := s.chain.changed.await(ctx, func() bool {
		var enrolled bool
		s.chain.view(func(l *ledger.Ledger) { _, enrolled = l.Lookup(c.key); refusal = l.CanEnrol(e) })
		if enrolled {
			refusal = nil
			return true
		}
		if !s.log.Status().Level {
			return false // an old ledger may not know the newsroom, or the client
		}
		if refusal == nil && !queued {
			select {
			case s.enrolments <- e:
				queued = true
			default:
			}
		}
		return refusal != nil
	}); err != nil {
		return err
	}
	switch {
	case refusal == nil:
		return c.sendStatus()
	case errors.Is(refusal, ledger.ErrUsed):
		return c.conn.Send(&wire.Refusal{Reason: wire.Used})
	case errors.Is(refusal, ledger.ErrSuspended):
		return c.conn.Send(&wire.Refusal{Reason: wire.Withdrawn})
	}
	return c.conn.Send(&wire.Refusal{Reason: wire.NoQuota})
}

// postEnrolments posts the enrolments that sessions have checked, in batches.
func (s *server) postEnrolments(ctx context.Context) {
	for sleep(ctx, tick) {
		batch := make([]federation.Enrolment, min(len(s.enrolments), ledger.MaxEnrolments))
		for i := range batch {
			batch[i] = <-s.enrolments
		}
		if len(batch) > 0 {
			s.post(ledger.Enrol{Enrolments: batch})
		}
	}
}
