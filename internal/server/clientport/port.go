// Package clientport serves the port to which clients connect. It enrols them, hands their
// uploads to the rounds, and sends them their status and the published rounds.
//
// Start at [Port.Serve]. Each connection has a read loop and a write loop.
package clientport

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
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A Port is one server's client port, for one era.
type Port struct {
	config         Config
	federationFile func() []byte

	slots    slotTable
	status   statusSender
	requests requestHandler
	updates  updateSender
}

// New returns a port that is not yet serving.
func New(c Config) *Port {
	p := &Port{config: c, federationFile: sync.OnceValue(c.Federation.Marshal)}
	p.status = statusSender{replica: c.Replica, archive: c.Archive, notifier: c.Notifier, slots: &p.slots, now: c.Now}
	p.requests = requestHandler{
		fed: c.Federation, replica: c.Replica, log: c.Log, status: &p.status,
		enrolments:    make(chan federation.Enrolment, maxUnauthenticated),
		rejoins:       make(chan federation.RejoinRequest, maxUnauthenticated),
		cancellations: make(chan federation.Cancellation, 16),
	}
	p.updates.mayServeTexts = c.MayServeTexts
	p.updates.cache = roundCache{fed: c.Federation, archive: c.Archive}
	return p
}

// Connections returns the number of connections from enrolled clients.
func (p *Port) Connections() int { return p.slots.count() }

// MaxConnections returns the most connections that the port takes.
func (p *Port) MaxConnections() int { return p.config.MaxConnections }

// SubmitMembershipRequests submits the clients' enrolments, rejoin requests and cancellations to the
// log, until ctx ends.
func (p *Port) SubmitMembershipRequests(ctx context.Context) { p.requests.submitQueued(ctx) }

// Serve serves the connections of both listeners until ctx ends. It never learns more of a
// connection's failure than that it failed, because network errors name addresses.
func (p *Port) Serve(ctx context.Context, l, tunnels net.Listener, acceptor *wire.Acceptor) {
	limits := connlimit.Limits{
		Unauthenticated: min(maxUnauthenticated, p.config.MaxConnections/2),
		Total:           p.config.MaxConnections,
		Timeout:         unauthenticatedTimeout,
	}
	// A connection's first message does not wait for this limiter, so a flood delays no enrolment.
	shared := connlimit.NewThrottle(unauthenticatedRate)
	acceptor = acceptor.InTurn(p.awaitTurn)
	connlimit.Serve(ctx, l, limits, func(ctx context.Context, raw net.Conn, markAuthenticated func()) {
		conn, key, liftByteLimit, err := acceptor.AcceptUnauthenticated(ctx, raw, unauthenticatedBytes)
		if err != nil || p.payForHandshake(ctx, key) != nil {
			return
		}
		s := &session{conn: p.config.Wrap(key, conn), key: key, follow: make(chan wire.Follow, 1), limiter: shared}
		ctx, s.disconnect = context.WithCancel(ctx)
		s.markAuthenticated = func(client *clientState) {
			conn.ChargeReads(func(pieces int) error { return wait.Tokens(ctx, client.pieces, pieces) })
			markAuthenticated()
			liftByteLimit()
		}
		context.AfterFunc(ctx, func() { s.conn.Close() })
		p.serveSession(ctx, s)
	}, tunnels)
}

// lateHandshake is how long a handshake must wait to show that clients cannot get in when they need to.
const lateHandshake = time.Second

// awaitTurn lets the log and accepted uploads have the processor before a handshake does.
// See "Overload" in docs/protocol.md.
func (p *Port) awaitTurn(ctx context.Context, spare bool) error {
	if spare {
		return connlimit.AwaitTurn(ctx, connlimit.Spare)
	}
	began := time.Now()
	err := connlimit.AwaitTurn(ctx, connlimit.Needed)
	if time.Since(began) > lateHandshake {
		p.config.Rounds.NoteLateHandshake()
	}
	return err
}

// payForHandshake waits until an enrolled client's budget allows a new connection. Meanwhile the
// connection stays unauthenticated, so the client has gained nothing that a stranger lacks.
func (p *Port) payForHandshake(ctx context.Context, key ed25519.PublicKey) error {
	var number uint32
	var standing federation.Standing
	p.config.Replica.View(func(l *ledger.Ledger) { number, standing = l.Lookup(key) })
	if standing != federation.Enrolled {
		return nil
	}
	return p.slots.stateOf(number).handshakes.Wait(ctx)
}

func (p *Port) serveSession(ctx context.Context, s *session) {
	defer func() { p.slots.release(s.slot) }()
	era := p.config.Federation.Era()
	if era > 0 && s.conn.Send(&wire.Era{Number: uint32(era)}) != nil || p.status.send(s) != nil {
		s.disconnect()
		return
	}
	var writer sync.WaitGroup
	writer.Go(func() { p.writeLoop(ctx, s); s.disconnect() })
	p.readLoop(ctx, s)
	s.disconnect()
	writer.Wait()
}

// readLoop handles the client's messages until one is invalid or the connection ends.
func (p *Port) readLoop(ctx context.Context, s *session) {
	var hearOnce sync.Once
	uploader := &round.Client{Key: s.key, Conn: s.conn}
	for err := error(nil); err == nil; err = errors.Join(err, s.throttle(ctx)) {
		var m wire.Message
		m, err = s.conn.Receive(wire.MaxControlMessage + submission.MaxClaim)
		switch m := m.(type) {
		case *wire.Enrol:
			err = p.requests.enrol(ctx, s, m)
		case *wire.Rejoin:
			err = p.requests.rejoin(ctx, s, m)
		case *wire.Cancel:
			err = p.requests.cancel(ctx, s, m)
		case *wire.WantInvitationStates:
			err = p.requests.sendInvitationStates(ctx, s, m)
		case *wire.Offer:
			err = p.config.Rounds.HandleOffer(uploader, m, p.config.Notifier.Stalled())
		case *wire.WantFederation:
			sendFederation(s.conn, m, p.config.Federation.Era(), p.federationFile)
			return // one file for one handshake
		case *wire.Head:
			hearOnce.Do(func() { p.config.Hear(m) })
		case *wire.WantTexts:
			p.sendTexts(ctx, s, m)
		case *wire.Follow:
			select {
			case s.follow <- *m:
			case <-ctx.Done():
			}
		default:
			return
		}
	}
}

// sendTexts sends one round's posts, within the limits on following. A client that gets
// no reply asks again.
func (p *Port) sendTexts(ctx context.Context, s *session, m *wire.WantTexts) {
	if m.Round < p.config.Archive.NextRound() {
		p.updates.sendNext(ctx, s, &update.Follower{Follow: wire.Follow{From: m.Round, Detail: wire.Posts}})
	}
}

// writeLoop sends the client each change of status, and the rounds that the client follows.
func (p *Port) writeLoop(ctx context.Context, s *session) {
	notifier := p.config.Notifier
	var follower *update.Follower // nil until the client follows
	wasStalled := notifier.Stalled()
	for {
		wake := notifier.signal.Next() // before reading the state, or a change in between is missed
		if notifier.Stalled() && !wasStalled {
			p.delayStallNotice(ctx)
		}
		wasStalled = notifier.Stalled()
		if p.status.send(s) != nil {
			return
		}
		if follower != nil && follower.From < p.config.Archive.NextRound() {
			if s.throttle(ctx) != nil {
				return
			}
			if err := p.updates.sendNext(ctx, s, follower); err == nil {
				wake = closedChan // there may be more to send
			} else if err != errNotEntitled { // the client's standing may yet change
				return
			}
		}
		select {
		case m := <-s.follow:
			follower = &update.Follower{Follow: m}
		case <-wake:
		case <-ctx.Done():
			return
		}
	}
}

// delayStallNotice waits a random while, or until the stall is over. A client that hears
// of a stall tries the other six servers. If the log is slow because the links are full,
// the whole crowd doing so at once keeps the links full.
func (p *Port) delayStallNotice(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, rand.N(p.config.Federation.Period/4))
	defer cancel()
	p.config.Notifier.signal.Await(ctx, func() bool { return !p.config.Notifier.Stalled() })
}

var closedChan = func() <-chan struct{} { ch := make(chan struct{}); close(ch); return ch }()
