package server

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	maxStrangers = 4096             // how many connections may be from keys not known to be enrolled
	patience     = 30 * time.Second // for a stranger to shake hands and enrol

	strangerBytes = 4 << 10 // what a stranger may send after its handshake
	strangerRate  = 2000    // messages a second, from and to all strangers together
)

func anyKey(ed25519.PublicKey) bool { return true }

// serveClients never learns more of a connection's failure than that it failed:
// network errors name addresses.
func (s *server) serveClients(ctx context.Context, l, tunnels net.Listener, door *wire.Acceptor) {
	limits := connlimit.Limits{Unauthenticated: min(maxStrangers, s.seats/2), Total: s.seats, Timeout: patience}
	// A connection's first message does not wait for this, so a flood delays no enrolment.
	strangers := connlimit.NewThrottle(strangerRate)
	connlimit.Serve(ctx, meteredListener{l, s.metrics}, limits, func(ctx context.Context, raw net.Conn, known func()) {
		conn, key, trust, err := door.AcceptUnauthenticated(ctx, raw, strangerBytes)
		if err != nil {
			return
		}
		c := &session{s: s, conn: s.WrapClient(key, conn), key: key, follow: make(chan wire.Follow, 1)}
		c.limiter = strangers
		c.known = func() { known(); trust() }
		ctx, c.hangUp = context.WithCancel(ctx)
		context.AfterFunc(ctx, func() { c.conn.Close() })
		c.run(ctx)
	}, tunnels)
}

// A session is one client's connection.
type session struct {
	s      *server
	conn   wire.Conn
	key    ed25519.PublicKey
	known  func()
	hangUp context.CancelFunc
	follow chan wire.Follow // from listen to speak

	mu      sync.Mutex
	told    *wire.Status            // the last one sent
	moves   [federation.Size]uint64 // the versions of the last ones sent
	limiter waiter                  // that of all strangers, and its client's once that is known
	client  *clientState
}

// A waiter limits the rate of something.
type waiter interface{ Wait(context.Context) error }

func (c *session) run(ctx context.Context) {
	defer func() { c.s.clients.leave(c) }()
	if era := c.s.fed.Era(); era > 0 && c.conn.Send(&wire.Era{Number: uint32(era)}) != nil || c.sendStatus() != nil {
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
	uploader := &round.Client{Key: c.key, Conn: c.conn}
	for err := error(nil); err == nil; err = errors.Join(err, c.pace(ctx)) {
		var m wire.Message
		m, err = c.conn.Receive(wire.Small + submission.MaxClaim)
		switch m := m.(type) {
		case *wire.Enrol:
			err = c.enrol(ctx, m)
		case *wire.Rejoin:
			err = c.rejoin(ctx, m)
		case *wire.Cancel:
			err = c.cancel(ctx, m)
		case *wire.WantInvitationStates:
			err = c.sendFates(ctx, m)
		case *wire.Offer:
			err = c.s.rounds.HandleOffer(uploader, m, c.s.stalled.Load())
		case *wire.WantFederation:
			sendFederation(c.conn, m, c.s.fed.Era(), c.s.file)
			return // one file for one handshake
		case *wire.WantTexts:
			c.sendTexts(ctx, m)
		case *wire.Follow:
			select {
			case c.follow <- *m:
			case <-ctx.Done():
			}
		default:
			return
		}
	}
}

// speak sends the client each change of status, and the rounds that it follows.
func (c *session) speak(ctx context.Context) {
	var f *update.Follower // nil until the client follows
	wasStalled := c.s.stalled.Load()
	for {
		news := c.s.news.Next() // before looking, or a change in between is missed
		if c.s.stalled.Load() && !wasStalled {
			c.holdBackBadNews(ctx)
		}
		if wasStalled = c.s.stalled.Load(); c.sendStatus() != nil {
			return
		}
		if f != nil && f.From < c.s.archive.Next() {
			if c.pace(ctx) != nil {
				return
			}
			if err := c.sendNext(ctx, f); err == nil {
				news = rung
			} else if err != errNoSeat { // its standing may change
				return
			}
		}
		select {
		case m := <-c.follow:
			f = &update.Follower{Follow: m}
		case <-news:
		case <-ctx.Done():
			return
		}
	}
}

// holdBackBadNews waits a random while, or until the stall is over. A client that
// hears of a stall tries the other six servers. If the log is slow because the
// links are full, the whole crowd doing so at once keeps them full.
func (c *session) holdBackBadNews(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, rand.N(c.s.fed.Period/4))
	defer cancel()
	c.s.news.Await(ctx, func() bool { return !c.s.stalled.Load() })
}

// rung is a bell that has already rung.
var rung = func() <-chan struct{} { ch := make(chan struct{}); close(ch); return ch }()

var errUnseated = errors.New("the client has lost its standing")

// sendStatus tells the client where it and the server stand, if that is news.
// Only a client in good standing has a seat. Others wait with the strangers, or
// neither excluding nor suspending them would give their connections back.
func (c *session) sendStatus() error {
	s := c.s
	c.mu.Lock()
	defer c.mu.Unlock()
	status := &wire.Status{Next: s.archive.Next(), Stalled: s.stalled.Load(), Now: uint64(s.Now().UnixMilli())}
	s.replica.view(func(l *ledger.Ledger) {
		if status.Client, status.Standing = l.Lookup(c.key); status.Standing == federation.Expired {
			status.Ticket = l.Ticket()
		}
	})
	// After reading the standing, so that a client that hears of its enrolment has
	// heard of every move before it.
	if err := c.sendMoves(); err != nil {
		return err
	}
	if c.told != nil && c.told.Standing == status.Standing && c.told.Stalled == status.Stalled && c.told.Client == status.Client && c.told.Ticket == status.Ticket {
		return nil
	}
	unseated := c.client != nil && (status.Standing != federation.Enrolled || status.Client != c.told.Client)
	if status.Standing == federation.Enrolled && c.client == nil {
		c.client = s.clients.join(status.Client, c)
		c.limiter = c.client.limiter
		c.known()
	}
	c.told = status
	err := c.conn.Send(status)
	if unseated {
		return errUnseated
	}
	return err
}
