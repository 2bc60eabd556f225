// Package front holds clients' connections for one server: the handshakes, the seats and the budgets.
// It passes their requests up a link, and sends them the replies and the published rounds. It has no
// ledger and no secret of any round. See "Fronts" in docs/protocol/fronts.md.
//
// Start at [Run]. A server has one front inside it, and may have more in other processes.
package front

import (
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/front/link"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Config is what a front needs beside its link.
type Config struct {
	// Identity is the server's key, and is for the front inside it. Any other front makes
	// a key, which the server certifies.
	Identity ed25519.PrivateKey
	Seats    int // see [MaxConnections]
	// Listen is called once, when the server has welcomed the front. Its context lasts as long as the link.
	Listen func(context.Context, *federation.Federation) ([]net.Listener, error)
	// Drain, once closed, makes the front stop listening and send its clients elsewhere. It may be nil.
	Drain <-chan struct{}
	// EraEnded, if set, is called when the server says that the link is about to end with its era.
	EraEnded func()
	// Wrap, if set, is applied to each connection after its handshake.
	Wrap func(key ed25519.PublicKey, conn wire.Conn) wire.Conn
}

type front struct {
	Config
	link  *link.Conn
	tasks sync.WaitGroup

	// Set by the server's welcome.
	welcome  link.Pieces
	welcomed chan struct{}
	fed      *federation.Federation
	fedFile  []byte

	certificate atomic.Pointer[wire.FrontCertificate]
	changed     wait.Signal // there is a new round, or a new certificate
	budgets     budgetTable
	updates     updateSender

	used                       atomic.Int32
	turnedAway, lateWakes      atomic.Uint64
	lateHandshakes, lateSpares atomic.Uint64
	listening, draining        atomic.Bool
	drainHeard                 chan struct{}

	farewell atomic.Pointer[wire.Era] // the next, once this one has ended
	eraEnded chan struct{}            // closed then

	mu       sync.Mutex
	sessions map[uint64]*session
	lastID   uint64
	moves    [federation.Size]*wire.Moved // each server's newest
}

var errDrained = errors.New("drained")

// ChangePatience is the longest that a change of era makes anyone wait. Then they are told that the server cannot serve.
const ChangePatience = 15 * time.Second

// Run serves clients for as long as one link lasts. It closes the link, the listeners and every connection.
// It returns nil after a drain, or once ctx has ended.
func Run(ctx context.Context, conn net.Conn, c Config) error {
	f := &front{
		Config: c, link: link.New(conn, c.Identity != nil), sessions: map[uint64]*session{},
		welcomed: make(chan struct{}), drainHeard: make(chan struct{}, 1), eraEnded: make(chan struct{}),
	}
	f.updates.init(newFetcher(f.link))
	key, hello := c.Identity, ed25519.PublicKey(nil)
	if key == nil {
		hello, key, _ = ed25519.GenerateKey(nil) // it never fails
	}
	f.link.Put(link.Hello, 0, hello)

	linked, end := context.WithCancelCause(ctx)
	f.tasks.Go(func() {
		select {
		case <-f.welcomed:
			end(f.serve(linked, key))
		case <-c.Drain:
			end(errDrained)
		case <-linked.Done():
		}
	})
	end(f.link.Run(linked, link.Handler{Frame: f.handle, Beat: f.figures}))
	f.tasks.Wait()
	if err := context.Cause(linked); err != errDrained && ctx.Err() == nil {
		return err
	}
	return nil
}

// handle takes a frame from the server. It never waits.
func (f *front) handle(frame link.Frame) error {
	switch frame.Kind {
	case link.Beat:
	case link.Draining:
		select {
		case f.drainHeard <- struct{}{}:
		default:
		}
	case link.More, link.Fetched, link.Welcome:
		if f.fed == nil {
			return f.takeWelcome(frame)
		}
		f.updates.rounds.server.take(frame)
	case link.Certificate:
		m, _ := frame.Message().(*wire.FrontCertificate)
		if m == nil {
			return link.ErrBadFrame
		}
		f.certificate.Store(m)
		f.changed.Broadcast()
	case link.Published:
		f.updates.rounds.next.Store(frame.ID)
		f.changed.Broadcast()
	case link.Moved:
		m, _ := frame.Message().(*wire.Moved)
		if m == nil {
			return link.ErrBadFrame
		}
		f.announce(m)
	case link.Message, link.Read, link.Done, link.Close:
		if frame.ID == link.Everyone {
			if next, ok := frame.Message().(*wire.Era); ok && f.farewell.CompareAndSwap(nil, next) {
				if close(f.eraEnded); f.EraEnded != nil {
					f.EraEnded()
				}
			}
		}
		f.mu.Lock()
		s := f.sessions[frame.ID]
		f.mu.Unlock()
		if s != nil {
			s.take(frame)
		}
	default:
		return link.ErrBadFrame
	}
	return nil
}

func (f *front) takeWelcome(frame link.Frame) (err error) {
	if f.welcome.Add(frame); frame.Kind == link.Welcome {
		file, _ := f.welcome.Message().(*wire.Data)
		if file == nil {
			return link.ErrBadFrame
		}
		if f.fed, err = federation.Parse(file.Bytes); err == nil {
			f.fedFile, f.updates.rounds.fed = file.Bytes, f.fed
			close(f.welcomed)
		}
	}
	return err
}

// announce sends a move to every client, now and later.
func (f *front) announce(m *wire.Moved) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.moves[m.Server-1] = m
	for _, s := range f.sessions {
		s.post(letter{message: m})
	}
}

// figures returns the payload of a beat.
func (f *front) figures() []byte {
	if !f.listening.Load() {
		return nil
	}
	return coder.Append(nil, (&link.Figures{
		Seats: uint32(f.Seats), Used: uint32(f.used.Load()), TurnedAway: f.turnedAway.Load(),
		LateWakes: f.lateWakes.Load(), LateHandshakes: f.lateHandshakes.Load(), LateSpares: f.lateSpares.Load(),
		Received: f.link.Received.Load(), Sent: f.link.Sent.Load(),
	}).Serialize)
}

// late is how long a timer or a handshake must be overdue to show that clients cannot get in when they need to.
const late = time.Second

// serve starts serving clients. It returns when a drain is over, or ctx ends. The front never learns
// more of a connection's failure than that it failed, because network errors name addresses.
func (f *front) serve(ctx context.Context, key ed25519.PrivateKey) error {
	acceptor, err := f.newAcceptor(key)
	if err != nil {
		return err
	}
	listeners, err := f.Listen(ctx, f.fed)
	if err != nil {
		return err
	}
	f.listening.Store(true)
	f.link.Put(link.Beat, 0, f.figures())

	limits := connlimit.Limits{
		Unauthenticated: min(maxUnauthenticated, f.Seats/2),
		Total:           f.Seats,
		Timeout:         unauthenticatedTimeout,
		Full:            func() { f.turnedAway.Add(1) },
	}
	// A connection's first message does not wait for this limiter, so a flood delays no enrolment.
	shared := connlimit.NewThrottle(unauthenticatedRate)
	acceptor = acceptor.InTurn(f.awaitTurn)
	f.updates.rounds.start(ctx, &f.tasks)
	f.tasks.Go(func() {
		connlimit.Serve(ctx, listeners[0], limits, func(ctx context.Context, raw net.Conn, markAuthenticated func()) {
			conn, key, liftByteLimit, err := acceptor.AcceptUnauthenticated(ctx, raw, unauthenticatedBytes)
			if err != nil {
				return
			}
			s := f.newSession(ctx, conn, key, shared)
			s.markAuthenticated = func(b *budget) {
				conn.ChargeReads(func(pieces int) error { return wait.Tokens(s.ctx, b.pieces, pieces) })
				markAuthenticated()
				liftByteLimit()
			}
			caller := link.Caller{Key: [ed25519.PublicKeySize]byte(key)}
			if f.Identity == nil {
				caller.Binding = conn.Binding()
			}
			f.serveSession(s, caller)
		}, listeners[1:]...)
	})
	f.tasks.Go(func() { f.spreadNews(ctx) })
	f.tasks.Go(func() {
		for last := time.Now(); wait.Sleep(ctx, link.BeatInterval); last = time.Now() {
			if time.Since(last) > link.BeatInterval+late {
				f.lateWakes.Add(1)
			}
		}
	})
	select {
	case <-f.Drain:
		f.drain(ctx, listeners)
	case <-f.eraEnded:
		f.dismiss(listeners)
		<-ctx.Done()
	case <-ctx.Done():
	}
	return errDrained
}

func (f *front) newAcceptor(key ed25519.PrivateKey) (*wire.Acceptor, error) {
	if f.Identity != nil {
		return NewAcceptor(key)
	}
	return wire.NewFrontAcceptor(key, f.certificate.Load)
}

// awaitTurn lets the log and accepted uploads have the processor before a handshake does.
// See "Overload" in docs/protocol/round.md.
func (f *front) awaitTurn(ctx context.Context, spare bool) error {
	rank, lateOnes := connlimit.Needed, &f.lateHandshakes
	if spare {
		rank, lateOnes = connlimit.Spare, &f.lateSpares
	}
	began := time.Now()
	err := connlimit.AwaitTurn(ctx, rank)
	if time.Since(began) > late {
		lateOnes.Add(1)
	}
	return err
}

// serveSession makes a session known to the server, and serves it to its end.
func (f *front) serveSession(s *session, caller link.Caller) {
	f.mu.Lock()
	if next := f.farewell.Load(); next != nil {
		s.outbox = append(s.outbox, letter{message: next, last: true})
	} else if era := f.fed.Era(); era > 0 {
		s.outbox = append(s.outbox, letter{message: &wire.Era{Number: uint32(era)}})
	}
	for _, m := range f.moves {
		if m != nil {
			s.outbox = append(s.outbox, letter{message: m})
		}
	}
	f.lastID++
	s.id, f.sessions[f.lastID] = f.lastID, s
	f.link.Put(link.Opened, s.id, coder.Append(nil, caller.Serialize))
	f.mu.Unlock()

	if s.awaitReplies() == nil {
		s.readLoop()
	}
	s.end()
	f.link.Put(link.Closed, s.id, nil)
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.sessions, s.id)
}

func (f *front) allSessions() []*session {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.AppendSeq(make([]*session, 0, len(f.sessions)), maps.Values(f.sessions))
}

// spreadNews has every session send each new round and certificate, until ctx ends.
func (f *front) spreadNews(ctx context.Context) {
	f.changed.Await(ctx, func() bool {
		for i, s := range f.allSessions() {
			s.renew(f.certificate.Load())
			s.wake(&s.following)
			if i%256 == 255 {
				runtime.Gosched() // or every session would have a second stack at once
			}
		}
		f.budgets.forgetIdle()
		f.updates.forgetIdle()
		return false
	})
}
