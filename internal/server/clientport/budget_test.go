package clientport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// serveTwoMembers serves a port in the test's bubble. The function that it returns connects as
// member 0 or 1, and waits for the first Status.
func serveTwoMembers(t *testing.T) (connect func(member int) *tls.Conn) {
	p, fed := idlePort(t)
	keys := []ed25519.PrivateKey{federation.NewNewsroomKey(), federation.NewNewsroomKey()}
	enrolled := ledger.New(fed.Federation)
	enrolled.Apply(time.Now(), []ledger.Signed{{From: 1, Statement: ledger.Enrol{
		Enrolments: []federation.Enrolment{fed.Invite(1).Enrol(keys[0]), fed.Invite(2).Enrol(keys[1])},
	}}})
	p.config.Replica.StartFrom(enrolled)
	port := connlimit.NewChanListener()
	ctx, stop := context.WithCancel(t.Context())
	go p.Serve(ctx, port, connlimit.NewChanListener(), must.Get(NewAcceptor(fed.Key(1).Identity)))
	t.Cleanup(func() { stop(); time.Sleep(time.Second) }) // for Serve to end
	return func(member int) *tls.Conn {
		near, far := net.Pipe() // has no buffer, so a byte is sent when it is read
		port.Deliver(far)
		anyKey := func(ed25519.PublicKey) bool { return true }
		conn := tls.Client(near, must.Get(wire.PinnedTLS(keys[member], anyKey, wire.PeerProtocol(0))))
		must.Get(wire.Read(conn, wire.MaxControlMessage))
		go io.Copy(io.Discard, near)
		return conn
	}
}

func TestAMemberPaysForItsHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connect, began := serveTwoMembers(t), time.Now()
		for range handshakeBurst {
			connect(0).NetConn().Close()
		}
		if time.Since(began) > handshakeBurst*time.Second/2000 { // every handshake waits for its turn
			t.Error("the first connections were kept waiting")
		}
		for range 10 * handshakeRate {
			connect(0).NetConn().Close()
		}
		connect(1)
		if took := time.Since(began).Round(time.Millisecond); took != 10*time.Second {
			t.Errorf("ten seconds' worth of connections, and another member's, took %v", took)
		}
	})
}

func TestAMemberPaysForRecordsOfOneByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connect, began := serveTwoMembers(t), time.Now()
		dribble := func(member, records int) {
			conn := connect(member)
			must.Get(conn.Write([]byte{2, 0, 0, 16, 0})) // an Enrol of 4 KiB
			for range records {
				must.Get(conn.Write([]byte{0}))
			}
		}
		dribble(0, pieceBurst-10)
		dribble(1, pieceBurst-10)
		if time.Since(began) > 0 {
			t.Error("the first records were kept waiting")
		}
		dribble(0, 10*pieceRate) // on a new connection
		if took := time.Since(began); took < 9*time.Second {
			t.Errorf("ten seconds' worth of records took %v", took)
		}
	})
}
