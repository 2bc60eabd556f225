package server

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// These tests give malformed input to a server that is put together, but does not run.

func idle(t *testing.T) (*server, *federationtest.Federation) {
	fed := federationtest.New(federationtest.Options{})
	s := &server{fed: fed.Federation, self: 1, data: t.TempDir(), replica: newReplica(fed.Federation), logger: slog.New(slog.DiscardHandler)}
	s.Key, s.Now, s.WrapSubmit = fed.Key(1), time.Now, func(submit func([]byte)) func([]byte) { return submit }
	s.metrics, s.archive = newMetrics(s), must.Get(archive.Open(s.data, s.fed))
	t.Cleanup(func() { s.archive.Close() })
	if err := s.connect(); err != nil {
		t.Fatal(err)
	}
	return s, fed
}

// A proposer can put anything in a block, and three servers can vouch for any snapshot.
func TestTheLedgerTakesNoJunkFromTheLog(t *testing.T) {
	s, fed := idle(t)
	key := ledger.Sign(s.fed, fed.Key(2), ledger.SealingKey{Serial: 1, Key: []byte("key")})
	if _, err := s.replica.Check(key[1:]); err == nil {
		t.Error("a malformed slip passes")
	}
	s.replica.Apply(order.Block{Time: time.Now(), Statements: [][]byte{key[1:], key}})
	if s.replica.Restore([]byte("junk")) == nil {
		t.Error("a malformed snapshot was restored")
	}
	if _, serial, _ := s.replica.ledger.SealingKey(2); serial != 1 {
		t.Error("the sound entry was lost")
	}
}

// A script is a connection that says these things, and then hangs up.
type script struct {
	wire.Conn
	says, heard []wire.Message
}

func (c *script) SetReadDeadline(time.Time) error { return nil }
func (c *script) Send(m wire.Message) error       { c.heard = append(c.heard, m); return nil }

func (c *script) Receive(int) (m wire.Message, err error) {
	if len(c.says) == 0 {
		return nil, io.EOF
	}
	m, c.says = c.says[0], c.says[1:]
	return m, nil
}

func TestAClientIsNotHeardAfterAMalformedOffer(t *testing.T) {
	s, _ := idle(t)
	conn := &script{says: []wire.Message{&wire.Offer{}, &wire.Offer{Header: new(submission.Header).Bytes()}}}
	if (&session{s: s, conn: conn, limiter: newClientLimiter()}).listen(t.Context()); len(conn.heard) > 0 {
		t.Errorf("it was told %+v", conn.heard[0])
	}
}

func TestAClientThatLosesItsStandingLosesItsSeat(t *testing.T) {
	s, _ := idle(t)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if (&session{s: s, conn: new(script), client: new(clientState)}).speak(ctx); ctx.Err() != nil {
			t.Error("the session went on")
		}
	})
}

// It has expired and come back through another server, and its seat is under its old number.
func TestAClientWhoseNumberChangesLosesItsSeat(t *testing.T) {
	s, fed := idle(t)
	e := fed.Invite(1).Enrol(federation.NewNewsroomKey())
	s.replica.ledger.Apply(time.Now(), []ledger.Signed{{From: 1, Statement: ledger.Enrol{Enrolments: []federation.Enrolment{e}}}})
	c := &session{s: s, conn: new(script), key: e.Client, client: new(clientState), told: &wire.Status{Standing: federation.Enrolled, Client: 9}}
	if err := c.sendStatus(); err != errUnseated {
		t.Errorf("the session goes on: %v", err)
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := c.enrol(ctx, &wire.Enrol{Enrolment: e.Bytes()}); err != nil || len(c.conn.(*script).heard) != 1 {
			t.Errorf("enrolling again is refused, or it is told what it knows: %v", err)
		}
	})
}

// Its ledger may be too old to know the newsroom, and the client would believe a refusal.
func TestAServerThatIsBehindRefusesNoEnrolment(t *testing.T) {
	s, fed := idle(t)
	key := federation.NewNewsroomKey()
	synctest.Test(t, func(t *testing.T) {
		aMinute := func() context.Context {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			t.Cleanup(cancel)
			return ctx
		}
		conn := new(script)
		c := &session{s: s, conn: conn, key: key.Public().(ed25519.PublicKey)}
		for _, err := range []error{
			c.enrol(aMinute(), &wire.Enrol{Enrolment: federation.Invite(fed.Federation, key, 1).Enrol(key).Bytes()}),
			c.rejoin(aMinute(), &wire.Rejoin{RejoinRequest: federation.NewRejoinRequest(fed.Federation, key, federation.Ticket{})}),
			c.cancel(aMinute(), &wire.Cancel{Cancellation: federation.NewCancellation(fed.Federation, key, 1, 1)}),
			c.sendFates(aMinute(), &wire.WantInvitationStates{}),
		} {
			if err == nil || len(conn.heard) > 0 {
				t.Errorf("it said %+v, and ended with %v", conn.heard, err)
			}
		}
	})
}

// One that a server passed on would bar it from enrolling anyone for a round.
func TestAForgedRequestIsRefusedAtOnce(t *testing.T) {
	s, _ := idle(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	conn := new(script)
	c := &session{s: s, conn: conn}
	c.rejoin(ctx, &wire.Rejoin{RejoinRequest: federation.RejoinRequest{Client: [32]byte(s.fed.Newsrooms[0].Key)}})
	c.cancel(ctx, &wire.Cancel{Cancellation: federation.Cancellation{Newsroom: [32]byte(s.fed.Newsrooms[0].Key), First: 1, Last: 1}})
	if len(conn.heard) != 2 {
		t.Errorf("it said %+v", conn.heard)
	}
}

func TestAMotionIsNotReadWithoutEnd(t *testing.T) {
	s, _ := idle(t)
	body := bytes.NewReader(make([]byte, 2*order.MaxStatement))
	if s.takeMotion(httptest.NewRecorder(), httptest.NewRequest("POST", "/motion", body)); body.Len() == 0 {
		t.Error("it was read to its end")
	}
}

func TestTheLogsQuestionsGetOneAnswerOrNone(t *testing.T) {
	s, fed := idle(t)
	conn := new(script)
	if s.reply(t.Context(), 2, &wire.LogRequest{Bytes: []byte("junk")}, conn); len(conn.heard) > 0 {
		t.Errorf("a malformed question got %+v", conn.heard[0])
	}

	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	links := func(self int) *peer.Links {
		config := peer.Config{Self: self, Key: fed.Key(self).Identity, MaxRequest: wire.Small, Renew: time.Hour,
			Locate: func(int) string { return listener.Addr().String() },
			Meter:  func(c net.Conn) net.Conn { return c }, Wrap: func(_ int, c wire.Conn) wire.Conn { return c }}
		for i, card := range fed.Servers {
			config.Keys[i] = card.Identity
		}
		return must.Get(peer.New(config))
	}
	data := &wire.Data{Bytes: []byte("answer")}
	replies := map[string][]wire.Message{"one": {data}, "none": {}, "two": {data, data}, "another kind": {&wire.Share{}}}
	go links(2).Run(t.Context(), listener, func(_ context.Context, _ int, m wire.Message, conn wire.Conn) error {
		for _, reply := range replies[string(m.(*wire.LogRequest).Bytes)] {
			conn.Send(reply)
		}
		return conn.Send(&wire.Done{})
	})
	s.links = links(1)
	for name := range replies {
		_, err := s.ask(t.Context(), 2, []byte(name))
		for errors.Is(err, context.DeadlineExceeded) { // the handshake, on a busy machine
			_, err = s.ask(t.Context(), 2, []byte(name))
		}
		if (err == nil) != (name == "one") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
