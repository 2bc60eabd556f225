package server

import (
	"context"
	"crypto/sha256"
	"net"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// frozenLedger returns a ledger whose era has had its last round.
func frozenLedger(fed *federationtest.Federation) *ledger.Ledger {
	l, now := ledger.New(fed.Federation), time.Now()
	change := federation.Change{Period: 2 * fed.Period, MinCrowd: fed.MinCrowd}
	for _, e := range []ledger.Statement{
		ledger.SealingKey{Serial: 1, Key: []byte("key")}, ledger.ChangeVote{Change: change, Expires: now.Add(time.Hour)},
		ledger.Close{Round: 2, Absent: ledger.AllAbsent}, ledger.Close{Round: 3, Absent: ledger.AllAbsent},
	} {
		var block []ledger.Signed
		for n := 1; n <= federation.Size; n++ {
			block = append(block, ledger.Signed{From: n, Statement: e})
		}
		l.Apply(now, block)
	}
	return l
}

// newcomer returns the snapshots of server 1 of a later era, whose peers all answer a request
// for the snapshot with send. The true snapshot is returned too.
func newcomer(t *testing.T, send func(conn wire.Conn, snapshot []byte) error) (*eraSnapshots, []byte) {
	founded := federationtest.New(federationtest.Options{})
	snapshot := frozenLedger(founded).NextEraSnapshot()
	succession := federation.Succession{First: 10, SnapshotHash: sha256.Sum256(snapshot),
		Change: federation.Change{Period: 2 * founded.Period, MinCrowd: founded.MinCrowd}}
	for n := 1; n <= federation.Quorum; n++ {
		succession.Signatures[n-1] = founded.SignSuccession(founded.Key(n), succession)
	}
	links := linksToFakePeer(t, founded, func(_ context.Context, _ int, _ wire.Message, conn wire.Conn) error {
		if err := send(conn, snapshot); err != nil {
			return err
		}
		return conn.Send(&wire.Done{})
	})
	return &eraSnapshots{fed: must.Get(founded.NextEra(succession)), links: links}, snapshot
}

func TestAFalseEraSnapshotIsNotHeld(t *testing.T) {
	const junkSize = 48 << 20
	live := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	for name, trueCopies := range map[string]int64{"at once": 0, "after a true one": 1} {
		var asked, grown, sent atomic.Int64
		before := live()
		s, _ := newcomer(t, func(conn wire.Conn, snapshot []byte) error {
			if asked.Add(1) <= trueCopies {
				return conn.Send(&wire.Data{Bytes: snapshot})
			}
			chunk := &wire.Data{Bytes: make([]byte, snapshotChunk)}
			for sent.Add(snapshotChunk) <= junkSize { // counted first, since the fetch may end before Send returns
				if err := conn.Send(chunk); err != nil {
					return err
				}
			}
			grown.Store(live() - before)
			return nil
		})
		for sent.Load() == 0 { // a handshake can time out on a busy machine
			if first, _ := s.fetch(t.Context(), 2, newBulkLimiter()); first != nil {
				t.Fatalf("%s: it was taken", name)
			}
		}
		if grown.Load() > junkSize/3 || asked.Load() != trueCopies+1 {
			t.Errorf("%s: the server grew by %d MB, and asked %d times", name, grown.Load()>>20, asked.Load())
		}
	}
}

func TestOnlyTheEraSnapshotThatTheSuccessionNamesIsTaken(t *testing.T) {
	s, snapshot := newcomer(t, nil)
	if s.firstLedger(snapshot) == nil {
		t.Error("the true one was refused")
	}
	if snapshot[len(snapshot)-1]++; s.firstLedger(snapshot) != nil {
		t.Error("another was taken")
	}
}

func TestAnEraSnapshotComesInPiecesOfBoundedSize(t *testing.T) {
	s, snapshot := newcomer(t, func(conn wire.Conn, snapshot []byte) error {
		for piece := range slices.Chunk(snapshot, 100) {
			conn.Send(&wire.Data{Bytes: piece})
		}
		return nil
	})
	for try := 0; ; try++ { // a handshake can time out on a busy machine
		if first, got := s.fetch(t.Context(), 2, newBulkLimiter()); first != nil && slices.Equal(got, snapshot) {
			break
		} else if try == 5 {
			t.Fatal("a true snapshot was refused")
		}
	}
	for _, reply := range []wire.Message{&wire.Data{Bytes: make([]byte, 2*snapshotChunk)}, &wire.Round{}} {
		s, _ = newcomer(t, func(conn wire.Conn, _ []byte) error { return conn.Send(reply) })
		if size := s.download(t.Context(), 2, newBulkLimiter(), sha256.New(), maxSnapshot); size > 0 {
			t.Errorf("%d bytes were read in one message", size)
		}
	}
}

// A tenMessageConn fails at the tenth message.
type tenMessageConn struct {
	wire.Conn
	sizes []int
}

func (c *tenMessageConn) Send(m wire.Message) error {
	c.sizes = append(c.sizes, len(m.(*wire.Data).Bytes))
	if len(c.sizes) == 10 {
		return net.ErrClosed
	}
	return nil
}

func TestAnEraSnapshotIsSentInPieces(t *testing.T) {
	server, _ := idleServer(t)
	s, conn := server.snapshots, new(tenMessageConn)
	os.WriteFile(s.data.EraSnapshotPath(0), make([]byte, snapshotChunk+1), 0o600)
	if err := s.send(conn); err != nil || !slices.Equal(conn.sizes, []int{snapshotChunk, 1}) {
		t.Errorf("it sent %v: %v", conn.sizes, err)
	}
}
