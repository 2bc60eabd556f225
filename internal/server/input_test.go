package server

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/server/datadir"
	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/internal/withhold"
)

// These tests give malformed input to a server that is put together, but does not run.

func idleServer(t *testing.T) (*seatedServer, *federationtest.Federation) {
	fed := federationtest.New(federationtest.Options{})
	s := &seatedServer{fed: fed.Federation, self: 1, logger: slog.New(slog.DiscardHandler)}
	s.Key, s.Now, s.WrapSubmit = fed.Key(1), time.Now, func(submit func([]byte)) func([]byte) { return submit }
	s.WrapKind = func(kind round.Kind) round.Kind { return kind }
	s.data = must.Get(datadir.Open(t.TempDir(), s.fed, s.self, s.logger))
	t.Cleanup(s.data.Close)
	s.archive = must.Get(archive.Open(s.data.Path(datadir.ArchiveDir), s.fed))
	t.Cleanup(func() { s.archive.Close() })
	s.withheld = withhold.NewKeeper(filepath.Join(t.TempDir(), withhold.File))
	must.Get(0, s.withheld.Apply(s.archive))
	s.withheld.Learn(nil) // as if its log had been current
	if err := s.connect(); err != nil {
		t.Fatal(err)
	}
	return s, fed
}

// linksToFakePeer returns the links of server 1. At every peer's address is server 2, which
// answers with handler.
func linksToFakePeer(t *testing.T, fed *federationtest.Federation, handler peer.Handler) *peer.Links {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	links := func(self int) *peer.Links {
		config := peer.Config{Self: self, Key: fed.Key(self).Identity, MaxConnAge: time.Hour,
			Locate: func(int) string { return listener.Addr().String() },
			Meter:  func(c net.Conn) net.Conn { return c }, Wrap: func(_ int, c wire.Conn) wire.Conn { return c }}
		for i, card := range fed.Servers {
			config.Keys[i] = card.Identity
		}
		return must.Get(peer.New(config))
	}
	go links(2).Run(t.Context(), listener, handler)
	return links(1)
}

// A sentConn records what is sent on it.
type sentConn struct {
	wire.Conn
	sent []wire.Message
}

func (c *sentConn) Send(m wire.Message) error { c.sent = append(c.sent, m); return nil }

// A proposer can put anything in a block, and three servers can vouch for any snapshot.
func TestTheLedgerTakesNoJunkFromTheLog(t *testing.T) {
	s, fed := idleServer(t)
	key := ledger.Sign(s.fed, fed.Key(2), ledger.SealingKey{Serial: 1, Key: []byte("key")})
	if _, err := s.replica.Check(key[1:]); err == nil {
		t.Error("a malformed statement passes")
	}
	s.replica.Apply(order.Block{Time: time.Now(), Statements: [][]byte{key[1:], key}})
	if s.replica.Restore([]byte("junk")) == nil {
		t.Error("a malformed snapshot was restored")
	}
	var serial uint64
	s.replica.View(func(l *ledger.Ledger) { _, serial, _ = l.SealingKey(2) })
	if serial != 1 {
		t.Error("the valid statement was lost")
	}
}

func TestAMotionIsNotReadWithoutEnd(t *testing.T) {
	s, _ := idleServer(t)
	body := bytes.NewReader(make([]byte, 2*order.MaxStatement))
	port := &privatePort{fed: s.fed, self: s.self, replica: s.replica, log: s.log}
	port.handleMotion(httptest.NewRecorder(), httptest.NewRequest("POST", "/motion", body))
	if body.Len() == 0 {
		t.Error("it was read to its end")
	}
}

func TestTheLogsRequestsGetOneReplyOrNone(t *testing.T) {
	s, fed := idleServer(t)
	conn := new(sentConn)
	s.peerHandler(nil).reply(t.Context(), 2, &wire.LogRequest{Bytes: []byte("junk")}, conn)
	if len(conn.sent) > 0 {
		t.Errorf("a malformed request got %+v", conn.sent[0])
	}

	data := &wire.Data{Bytes: []byte("answer")}
	replies := map[string][]wire.Message{"one": {data}, "none": {}, "two": {data, data}, "another kind": {&wire.Share{}}}
	links := linksToFakePeer(t, fed, func(_ context.Context, _ int, m wire.Message, conn wire.Conn) error {
		for _, reply := range replies[string(m.(*wire.LogRequest).Bytes)] {
			conn.Send(reply)
		}
		return conn.Send(&wire.Done{})
	})
	for name := range replies {
		_, err := callLog(t.Context(), links, 2, []byte(name))
		for errors.Is(err, context.DeadlineExceeded) { // the handshake, on a busy machine
			_, err = callLog(t.Context(), links, 2, []byte(name))
		}
		if (err == nil) != (name == "one") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
