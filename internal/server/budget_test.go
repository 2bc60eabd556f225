package server

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"net"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// An eager connection reads everything at once.
type eager struct{ wire.Conn }

func (eager) Send(wire.Message) error { return nil }

// inTenSeconds returns how often f can be called in that time, up to a limit.
func inTenSeconds(limit int, f func()) (calls int) {
	for began := time.Now(); time.Since(began) < 10*time.Second && calls < limit; calls++ {
		f()
	}
	return calls
}

func TestAPeersDownloadsArePaced(t *testing.T) {
	s := withOldRound(t, 6000) // 1 MB
	s.data = t.TempDir()
	os.WriteFile(s.bequestFile(0), make([]byte, 1<<20), 0o600)
	for _, request := range []wire.Message{&wire.WantTexts{}, &wire.WantEraSnapshot{}} {
		synctest.Test(t, func(t *testing.T) {
			s.peers[1].init()
			s.peers[2].init()
			if n := inTenSeconds(200, func() { s.answerPeer(t.Context(), 2, request, eager{}) }); n > 120 {
				t.Errorf("%T: a peer was sent %d MB in 10 s", request, n)
			}
			began := time.Now()
			pacedConn{eager{}, t.Context(), s.peers[1].replies}.Send(&wire.Data{Bytes: make([]byte, 1000)})
			if s.answerPeer(t.Context(), 3, request, eager{}); time.Since(began) > 0 {
				t.Errorf("%T: a report, or another peer, was kept waiting", request)
			}
		})
	}
}

func TestAClientsDownloadsArePacedAcrossConnections(t *testing.T) {
	s := withOldRound(t, 25_000) // 4 MB
	synctest.Test(t, func(t *testing.T) {
		s.clients.byNumber = map[uint32]*clientState{}
		if n := inTenSeconds(20, func() {
			c := &session{s: s, conn: eager{}}
			c.client = s.clients.join(1, c)
			c.sendNext(t.Context(), &update.Follower{Follow: wire.Follow{Detail: wire.Posts}})
			s.clients.leave(c)
		}); n > 15 {
			t.Errorf("a client was sent %d MB in 10 s", 4*n)
		}
	})
}

// newcomer returns server 1 of a later era, whose peers all answer a request for the
// bequest with send. The true bequest is returned too.
func newcomer(t *testing.T, send func(conn wire.Conn, bequest []byte) error) (*server, []byte) {
	founded := federationtest.New(federationtest.Options{})
	bequest := ledger.New(founded.Federation).Snapshot()
	succession := federation.Succession{First: 10, SnapshotHash: sha256.Sum256(bequest),
		Change: federation.Change{Period: 2 * founded.Period, MinCrowd: founded.MinCrowd}}
	for n := 1; n <= federation.Quorum; n++ {
		succession.Signatures[n-1] = founded.SignSuccession(founded.Key(n), succession)
	}
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	links := func(self int) *peer.Links {
		config := peer.Config{Self: self, Key: founded.Key(self).Identity, MaxRequest: wire.Small, Renew: time.Hour,
			Locate: func(int) string { return listener.Addr().String() },
			Meter:  func(c net.Conn) net.Conn { return c }, Wrap: func(_ int, c wire.Conn) wire.Conn { return c }}
		for i, card := range founded.Servers {
			config.Keys[i] = card.Identity
		}
		return must.Get(peer.New(config))
	}
	go links(2).Run(t.Context(), listener, func(_ context.Context, _ int, _ wire.Message, conn wire.Conn) error {
		if err := send(conn, bequest); err != nil {
			return err
		}
		return conn.Send(&wire.Done{})
	})
	return &server{fed: must.Get(founded.NextEra(succession)), links: links(1)}, bequest
}

func TestAFalseBequestIsNotHeld(t *testing.T) {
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
		s, _ := newcomer(t, func(conn wire.Conn, bequest []byte) error {
			if asked.Add(1) <= trueCopies {
				return conn.Send(&wire.Data{Bytes: bequest})
			}
			chunk := &wire.Data{Bytes: make([]byte, bequestChunk)}
			for ; sent.Load() < junkSize; sent.Add(bequestChunk) {
				if err := conn.Send(chunk); err != nil {
					return err
				}
			}
			grown.Store(live() - before)
			return nil
		})
		for sent.Load() == 0 { // a handshake can time out on a busy machine
			if first, _ := s.fetchBequest(t.Context(), 2, newBulkLimiter()); first != nil {
				t.Fatalf("%s: it was taken", name)
			}
		}
		if grown.Load() > junkSize/3 || asked.Load() != trueCopies+1 {
			t.Errorf("%s: the server grew by %d MB, and asked %d times", name, grown.Load()>>20, asked.Load())
		}
	}
}

func TestABequestComesInPiecesOfBoundedSize(t *testing.T) {
	s, bequest := newcomer(t, func(conn wire.Conn, bequest []byte) error {
		for piece := range slices.Chunk(bequest, 100) {
			conn.Send(&wire.Data{Bytes: piece})
		}
		return nil
	})
	for try := 0; ; try++ { // a handshake can time out on a busy machine
		if first, got := s.fetchBequest(t.Context(), 2, newBulkLimiter()); first != nil && slices.Equal(got, bequest) {
			break
		} else if try == 5 {
			t.Fatal("a true bequest was refused")
		}
	}
	for _, reply := range []wire.Message{&wire.Data{Bytes: make([]byte, 2*bequestChunk)}, &wire.Round{}} {
		s, _ = newcomer(t, func(conn wire.Conn, _ []byte) error { return conn.Send(reply) })
		if size := s.readBequest(t.Context(), 2, newBulkLimiter(), sha256.New(), maxBequest); size > 0 {
			t.Errorf("%d bytes were read in one message", size)
		}
	}
}

// A slower machine only makes the bound easier to keep.
func TestWhoeverSendsAFalseFileIsLeftAloneForAWhile(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	door := must.Get(wire.NewAcceptor(fed.Key(1).Identity, func(ed25519.PublicKey) bool { return true }))
	ctx, end := context.WithCancelCause(t.Context())
	defer end(nil)
	var asked [2]atomic.Int64
	known := *fed.Federation
	for i, reply := range []wire.Message{&wire.Data{Bytes: []byte("junk")}, &wire.Done{}} {
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		known.Servers[i].ClientAddress = listener.Addr().String()
		go func() {
			for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
				if conn, _, err := door.Accept(ctx, raw); err == nil {
					conn.Receive(wire.Small)
					conn.Send(reply)
					conn.Close()
					asked[i].Add(1)
				}
			}
		}()
	}
	for i := 2; i < federation.Size; i++ {
		known.Servers[i].ClientAddress = "127.0.0.1:1"
	}
	began := time.Now()
	askAround(ctx, end, func() *federation.Federation { return &known }, time.Millisecond, func() bool {
		if asked[0].Load() > 0 && asked[1].Load() >= 20 {
			end(nil)
		}
		return true
	})
	if most := 1 + int64(time.Since(began)/afterFalseFile); asked[0].Load() > most {
		t.Errorf("the liar was asked %d times, and an honest server %d", asked[0].Load(), asked[1].Load())
	}
}

// An impatient connection hangs up after ten messages.
type impatient struct {
	wire.Conn
	sizes []int
}

func (c *impatient) Send(m wire.Message) error {
	if c.sizes = append(c.sizes, len(m.(*wire.Data).Bytes)); len(c.sizes) == 10 {
		return net.ErrClosed
	}
	return nil
}

func TestABequestIsSentInPieces(t *testing.T) {
	s, conn := &server{fed: federationtest.New(federationtest.Options{}).Federation, data: t.TempDir()}, new(impatient)
	os.WriteFile(s.bequestFile(0), make([]byte, bequestChunk+1), 0o600)
	if err := s.sendBequest(conn); err != nil || !slices.Equal(conn.sizes, []int{bequestChunk, 1}) {
		t.Errorf("it sent %v: %v", conn.sizes, err)
	}
}
