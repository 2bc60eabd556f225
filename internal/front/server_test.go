package front

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/front/link"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

var fed = federationtest.New(federationtest.Options{Seed: "front", Period: 30 * time.Second})

// A testServer stands in for the server's end of a link. Package clientport tests a front against the real one.
type testServer struct {
	*link.Conn
	t       *testing.T
	rounds  []*update.Source
	members sync.Map // from key to number
	// message is given what clients send. It runs in the goroutine that reads the link.
	message func(session uint64, m wire.Message)

	revision, fetches       atomic.Uint64
	noTexts, broken, drains atomic.Bool
	statusTakes, heldUp     atomic.Int64
	oldRoundsHang           atomic.Bool

	port  *connlimit.ChanListener
	drain chan struct{}
	cut   context.CancelFunc
	ended chan error // what Run returned
}

// newTestServer returns a server whose round 0 has so many posts, and is no longer recent.
func newTestServer(t *testing.T, posts int) (*testServer, net.Conn) {
	near, far := net.Pipe()
	s := &testServer{Conn: link.New(near, true), t: t, message: func(uint64, wire.Message) {}}
	log, texts := recordtest.New(fed), make([]string, posts)
	for i := range texts {
		texts[i] = fmt.Sprintf("%0160d", i)
	}
	for range 1 + update.RecentRounds {
		s.rounds, texts = append(s.rounds, update.NewSource(fed.Federation, log.Publish(texts...), false)), nil
	}
	var ctx context.Context
	ctx, s.cut = context.WithCancel(t.Context())
	go s.Run(ctx, link.Handler{Frame: s.handle})
	return s, far
}

func (s *testServer) handle(f link.Frame) error {
	switch f.Kind {
	case link.Hello:
		s.Put(link.Published, uint64(len(s.rounds)), nil)
		go s.Stream(s.t.Context(), link.Welcome, 0, &wire.Data{Bytes: fed.Marshal()})
	case link.Opened:
		status := new(wire.Status)
		if number, ok := s.members.Load(string(f.Payload[:32])); ok {
			status.Standing, status.Client = federation.Enrolled, number.(uint32)
		}
		time.Sleep(time.Duration(s.statusTakes.Load()))
		s.PutMessage(link.Message, f.ID, status)
		s.Put(link.Done, f.ID, nil)
	case link.Message:
		s.message(f.ID, f.Message())
	case link.HeldUp:
		s.heldUp.Add(1)
	case link.Draining:
		s.drains.Store(true)
		s.Put(link.Draining, 0, nil)
	case link.Fetch:
		if reply := s.fetch(f.Message()); reply != nil {
			go s.Stream(s.t.Context(), link.Fetched, f.ID, reply)
		}
	}
	return nil
}

func (s *testServer) fetch(m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.WantKeys:
		return &wire.Keys{Round: m.Round, SealingKeys: [federation.Size][]byte{[]byte("key")}}
	case *wire.WantTexts:
		if !s.noTexts.Load() {
			return &wire.Data{Bytes: binary.BigEndian.AppendUint64(nil, s.revision.Load())}
		}
	case *wire.Follow:
		if s.fetches.Add(1); m.From == 0 && s.oldRoundsHang.Load() {
			return nil
		} else if !s.broken.Load() {
			return s.rounds[m.From].Message(nil, m.Detail)
		}
	}
	return &wire.Done{}
}

// senderWithOldRound returns the part of a front that sends rounds, and its server.
func senderWithOldRound(t *testing.T, posts int) (*updateSender, *testServer) {
	s, conn := newTestServer(t, posts)
	f := &front{link: link.New(conn, true), fed: fed.Federation}
	f.updates.init(newFetcher(f.link))
	f.updates.rounds.fed = fed.Federation
	f.updates.rounds.next.Store(uint64(len(s.rounds)))
	f.updates.rounds.start(t.Context(), &f.tasks)
	go f.link.Run(t.Context(), link.Handler{Frame: f.handle})
	return &f.updates, s
}

// runFront runs a front in the test's bubble.
func runFront(t *testing.T, seats int) *testServer {
	s, conn := newTestServer(t, 1)
	s.port, s.drain, s.ended = connlimit.NewChanListener(), make(chan struct{}), make(chan error, 1)
	listen := func(context.Context, *federation.Federation) ([]net.Listener, error) {
		return []net.Listener{s.port}, nil
	}
	go func() {
		s.ended <- Run(t.Context(), conn, Config{Identity: fed.Key(1).Identity, Seats: seats, Listen: listen, Drain: s.drain})
	}()
	t.Cleanup(func() { time.Sleep(time.Second) }) // for Run to end
	return s
}

// dial returns a connection that has no buffer, so a byte is sent when it is read.
func (s *testServer) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	s.port.Deliver(far)
	return near, nil
}

// key returns a member's key. Number 0 is a stranger.
func (s *testServer) key(number uint32) ed25519.PrivateKey {
	key := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032d", number))
	if number > 0 {
		s.members.Store(string(key.Public().(ed25519.PublicKey)), number)
	}
	return key
}

// connect returns a connection that has had its first Status.
func (s *testServer) connect(number uint32) wire.Conn {
	conn := must.Get(wire.Dial(s.t.Context(), s.dial, "", s.key(number), fed.Server(1).Identity))
	must.Get(conn.Receive(wire.MaxControlMessage))
	return conn
}

// next returns a client's next message, or nil if the connection ends or a minute passes.
func next(conn wire.Conn) wire.Message {
	conn.SetReadDeadline(time.Now().Add(time.Minute))
	m, _ := conn.Receive(1 << 20)
	return m
}

// hangsUp reports whether a connection ends at once, with no further message.
func hangsUp(conn wire.Conn) bool {
	began := time.Now()
	return next(conn) == nil && time.Since(began) < time.Second
}

// member returns a session in good standing.
func member(ctx context.Context, conn wire.Conn) *session {
	return &session{ctx: ctx, conn: conn, standing: federation.Enrolled, budget: newBudget(1)}
}
