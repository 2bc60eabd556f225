package clientport

import (
	"context"
	"crypto/ed25519"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/kinds"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// idlePort returns the port of a server whose log and rounds are put together, but do not run.
func idlePort(t *testing.T) (*Port, *federationtest.Federation) {
	fed := federationtest.New(federationtest.Options{})
	published := must.Get(archive.Open(t.TempDir(), fed.Federation))
	t.Cleanup(func() { published.Close() })
	ledgerCopy := replica.New(fed.Federation)
	config := order.Config{Dir: t.TempDir(), ID: fed.EraID(), Self: 1, Key: fed.Key(1).Order}
	for i, card := range fed.Servers {
		config.Keys[i] = card.Order
	}
	common := must.Get(order.New(config, ledgerCopy))
	log := replica.NewLog(common, common.Submit, fed.Federation, fed.Key(1))
	rounds := must.Get(round.New(round.Config{
		Federation: fed.Federation, Key: fed.Key(1), Kind: kinds.For(fed.Federation, 0),
		Scheduler: new(wait.Scheduler), Clock: time.Now,
		Log: struct {
			*replica.Replica
			*replica.Log
		}{ledgerCopy, log},
	}))
	return New(Config{
		MayServeTexts: func() bool { return true },
		Federation:    fed.Federation, Replica: ledgerCopy, Log: log, Rounds: rounds, Archive: published, Notifier: new(Notifier),
		MaxConnections: 1000, Now: time.Now, Wrap: func(_ ed25519.PublicKey, c wire.Conn) wire.Conn { return c },
	}), fed
}

// A scriptedConn receives the incoming messages and then ends. It records what is sent on it.
type scriptedConn struct {
	wire.Conn
	incoming, sent []wire.Message
}

func (c *scriptedConn) SetReadDeadline(time.Time) error { return nil }
func (c *scriptedConn) Send(m wire.Message) error       { c.sent = append(c.sent, m); return nil }

func (c *scriptedConn) Receive(int) (m wire.Message, err error) {
	if len(c.incoming) == 0 {
		return nil, io.EOF
	}
	m, c.incoming = c.incoming[0], c.incoming[1:]
	return m, nil
}

func TestAClientIsNotHeardAfterAMalformedOffer(t *testing.T) {
	p, _ := idlePort(t)
	conn := &scriptedConn{incoming: []wire.Message{&wire.Offer{}, &wire.Offer{Header: new(submission.Header).Bytes()}}}
	p.readLoop(t.Context(), &session{conn: conn, limiter: newClientState().messages})
	if len(conn.sent) > 0 {
		t.Errorf("it was told %+v", conn.sent[0])
	}
}

func TestAClientThatLosesItsStandingLosesItsSlot(t *testing.T) {
	p, _ := idlePort(t)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		p.writeLoop(ctx, &session{conn: new(scriptedConn), slot: new(slot)})
		if ctx.Err() != nil {
			t.Error("the session went on")
		}
	})
}

// The client has expired and come back through another server, and its slot is under its old number.
func TestAClientWhoseNumberChangesLosesItsSlot(t *testing.T) {
	p, fed := idlePort(t)
	e := fed.Invite(1).Enrol(federation.NewNewsroomKey())
	enrolled := ledger.New(fed.Federation)
	enrolled.Apply(time.Now(), []ledger.Signed{{From: 1, Statement: ledger.Enrol{Enrolments: []federation.Enrolment{e}}}})
	p.config.Replica.StartFrom(enrolled)
	s := &session{conn: new(scriptedConn), key: e.Client, slot: new(slot), lastStatus: &wire.Status{Standing: federation.Enrolled, Client: 9}}
	if err := p.status.send(s); err != errLostStanding {
		t.Errorf("the session goes on: %v", err)
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := p.requests.enrol(ctx, s, &wire.Enrol{Enrolment: e.Bytes()}); err != nil || len(s.conn.(*scriptedConn).sent) != 1 {
			t.Errorf("enrolling again is refused, or it is told what it knows: %v", err)
		}
	})
}

// The server's ledger may be too old to know the newsroom, and the client would believe a refusal.
func TestAServerThatIsBehindRefusesNoEnrolment(t *testing.T) {
	p, fed := idlePort(t)
	key := federation.NewNewsroomKey()
	synctest.Test(t, func(t *testing.T) {
		aMinute := func() context.Context {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			t.Cleanup(cancel)
			return ctx
		}
		conn := new(scriptedConn)
		s := &session{conn: conn, key: key.Public().(ed25519.PublicKey)}
		for _, err := range []error{
			p.requests.enrol(aMinute(), s, &wire.Enrol{Enrolment: federation.Invite(fed.Federation, key, 1).Enrol(key).Bytes()}),
			p.requests.rejoin(aMinute(), s, &wire.Rejoin{RejoinRequest: federation.NewRejoinRequest(fed.Federation, key, federation.Ticket{})}),
			p.requests.cancel(aMinute(), s, &wire.Cancel{Cancellation: federation.NewCancellation(fed.Federation, key, 1, 1)}),
			p.requests.sendInvitationStates(aMinute(), s, &wire.WantInvitationStates{}),
		} {
			if err == nil || len(conn.sent) > 0 {
				t.Errorf("it said %+v, and ended with %v", conn.sent, err)
			}
		}
	})
}

// A forged request that a server passed on would bar that server from enrolling anyone for a round.
func TestAForgedRequestIsRefusedAtOnce(t *testing.T) {
	p, fed := idlePort(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	conn := new(scriptedConn)
	s := &session{conn: conn}
	p.requests.rejoin(ctx, s, &wire.Rejoin{RejoinRequest: federation.RejoinRequest{Client: [32]byte(fed.Newsrooms[0].Key)}})
	p.requests.cancel(ctx, s, &wire.Cancel{Cancellation: federation.Cancellation{Newsroom: [32]byte(fed.Newsrooms[0].Key), First: 1, Last: 1}})
	if len(conn.sent) != 2 {
		t.Errorf("it said %+v", conn.sent)
	}
}
