package clientport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/front/link"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Limits on one link. A front's own limits keep it well within these.
const (
	maxMembersRequests   = link.MaxSeats // under way at once: one each, so that none can keep another out
	maxStrangersRequests = 8192
	requestRate          = 20_000 // new sessions and requests a second; bare claims are free
)

// A frontLink is the server's end of one front's link. One goroutine reads it, and does itself all that is
// quick: sessions and bare claims. Any other request gets a goroutine.
type frontLink struct {
	port  *Port
	conn  *link.Conn
	inner bool // its clients have the server's own key at the other end, so nothing is signed for them
	ctx   context.Context
	cut   context.CancelCauseFunc
	tasks sync.WaitGroup
	news  news

	// Each has a place for every goroutine at work.
	members, strangers, fetches, oldRound chan struct{}

	// These belong to the goroutine that reads.
	greeted bool
	tlsKey  ed25519.PublicKey
	lastID  uint64
	pace    *rate.Limiter
	uploads []round.Upload // that the last read has brought
	heldUp  []round.HeldUp // the members of whom it has said so

	mu       sync.Mutex
	sessions map[uint64]*session // only the goroutine that reads changes it
	since    time.Time           // when the link began, or ended
	figures  link.Figures
	lateAt   time.Time
	draining bool
}

func (p *Port) newLink(ctx context.Context, conn net.Conn, inner bool) *frontLink {
	l := &frontLink{
		port: p, conn: link.New(conn, inner), inner: inner, sessions: map[uint64]*session{}, since: p.config.Now(),
		members: make(chan struct{}, maxMembersRequests), strangers: make(chan struct{}, maxStrangersRequests),
		fetches: make(chan struct{}, link.MaxFetches), oldRound: make(chan struct{}, 1),
		pace: rate.NewLimiter(requestRate, 5*requestRate),
	}
	l.ctx, l.cut = context.WithCancelCause(ctx)
	return l
}

// serve returns once the link and all its work have ended.
func (l *frontLink) serve() error {
	l.cut(l.conn.Run(l.ctx, link.Handler{Frame: l.handle, Idle: l.finishRead}))
	l.mu.Lock()
	sessions := l.sessions
	l.sessions, l.since = nil, l.port.config.Now()
	l.mu.Unlock()
	for _, s := range sessions {
		s.end()
	}
	l.tasks.Wait()
	return context.Cause(l.ctx)
}

// handle takes a frame from the front. Nothing that a client sends can make it fail.
func (l *frontLink) handle(f link.Frame) error {
	if l.greeted == (f.Kind == link.Hello) {
		return link.ErrBadFrame
	}
	switch f.Kind {
	case link.Hello:
		return l.greet(f.Payload)
	case link.Beat:
		return l.takeFigures(f.Payload)
	case link.Draining:
		l.mu.Lock()
		l.draining = true
		l.mu.Unlock()
		l.conn.Put(link.Draining, 0, nil)
	case link.Opened:
		return l.open(f)
	case link.Fetch:
		if request := f.Message(); !l.start(l.fetches, func() { l.serveFetch(f.ID, request) }) {
			l.conn.PutMessage(link.Fetched, f.ID, &wire.Done{})
		}
	case link.Message, link.More, link.Closed, link.HeldUp:
		return l.handleForSession(f)
	default:
		return link.ErrBadFrame
	}
	return nil
}

func (l *frontLink) greet(tlsKey []byte) error {
	if !l.inner && len(tlsKey) != ed25519.PublicKeySize {
		return link.ErrBadFrame
	}
	l.greeted, l.tlsKey = true, bytes.Clone(tlsKey)
	l.tasks.Go(func() {
		l.announce()
		l.conn.Stream(l.ctx, link.Welcome, 0, &wire.Data{Bytes: l.port.federationFile()})
		l.keepInformed()
	})
	return nil
}

func (l *frontLink) takeFigures(payload []byte) error {
	var now link.Figures
	if len(payload) > 0 && !coder.Parse(payload, now.Serialize) {
		return link.ErrBadFrame
	}
	if now.LateSpares > l.figures.LateSpares {
		l.port.config.Rounds.NoteLateSpare()
	}
	if now.LateHandshakes > l.figures.LateHandshakes {
		l.port.config.Rounds.NoteLateHandshake()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.LateWakes > l.figures.LateWakes {
		l.lateAt = time.Now()
	}
	l.figures = now
	return nil
}

func (l *frontLink) open(f link.Frame) error {
	s := &session{link: l, id: f.ID}
	if !coder.Parse(f.Payload, s.caller.Serialize) || f.ID <= l.lastID || len(l.sessions) >= link.MaxSeats+maxStrangersRequests {
		return link.ErrBadFrame
	}
	s.client = round.Client{Key: s.caller.Key[:], Conn: s}
	l.mu.Lock()
	l.lastID, l.sessions[f.ID] = f.ID, s
	l.mu.Unlock()
	s.sendStatus(true)
	l.pace.Reserve()
	return nil
}

func (l *frontLink) handleForSession(f link.Frame) error {
	switch s := l.sessions[f.ID]; {
	case s == nil:
		return link.ErrBadFrame
	case f.Kind == link.Closed:
		l.mu.Lock()
		delete(l.sessions, f.ID)
		l.mu.Unlock()
		s.end()
	case f.Kind == link.HeldUp:
		s.mu.Lock()
		if s.lastStatus.Standing == federation.Enrolled {
			l.heldUp = append(l.heldUp, round.HeldUp{Member: s.lastStatus.Client, Turn: f.Turn()})
		}
		s.mu.Unlock()
	case !s.take(f):
		s.disconnect()
	}
	return nil
}

// finishRead deals with all that one read has brought, and waits until that is paid for.
func (l *frontLink) finishRead() {
	l.takeUploads()
	if len(l.heldUp) > 0 {
		l.port.noteHeldUp(l.heldUp...)
		l.heldUp = nil
	}
	wait.Tokens(l.ctx, l.pace, 0)
}

// takeUploads hands the rounds the bare claims that have gathered.
func (l *frontLink) takeUploads() {
	if len(l.uploads) > 0 {
		l.port.config.Rounds.HandleUploads(l.port.config.Notifier.Stalled(), l.uploads...)
		l.uploads = slices.Delete(l.uploads, 0, len(l.uploads))
	}
}

// start does some work in a goroutine, if there is a place for it.
func (l *frontLink) start(places chan struct{}, work func()) bool {
	l.pace.Reserve()
	select {
	case places <- struct{}{}:
		l.tasks.Go(func() { work(); <-places })
		return true
	default:
		return false
	}
}

func (l *frontLink) allSessions() []*session {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.AppendSeq(make([]*session, 0, len(l.sessions)), maps.Values(l.sessions))
}
