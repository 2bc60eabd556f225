package front

import (
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// serveTwoMembers runs a front in the test's bubble. The function that it returns connects as
// member 0 or 1, and waits for the first Status.
func serveTwoMembers(t *testing.T) (connect func(member uint32) *tls.Conn) {
	s := runFront(t, 1000)
	return func(member uint32) *tls.Conn {
		near, _ := s.dial(t.Context(), "", "")
		anyKey := func(ed25519.PublicKey) bool { return true }
		conn := tls.Client(near, must.Get(wire.PinnedTLS(s.key(1+member), anyKey, wire.PeerProtocol(0))))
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
		dribble := func(member uint32, records int) {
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

func TestABudgetIsForgottenOnlyWhenItIsAsGoodAsNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table budgetTable
		table.acquire(1)
		spent := table.acquire(2)
		spent.messages.AllowN(time.Now(), messageBurst)
		table.release(spent)
		for _, want := range []int{2, 1} {
			if table.forgetIdle(); len(table.byClient) != want {
				t.Errorf("it has %d budgets, want %d", len(table.byClient), want)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestSeatsFollowTheLimitOnOpenFiles(t *testing.T) {
	for files, want := range map[uint64]int{1024: 512, 20_000: 15_000, 65_536: 60_536, 1<<64 - 1: 500_000} {
		if got := maxConnectionsFor(files); got != want {
			t.Errorf("%d files give %d seats, want %d", files, got, want)
		}
	}
}
