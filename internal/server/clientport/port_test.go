package clientport

import (
	"context"
	"crypto/ed25519"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/front"
	"github.com/lanternwall/lanternwall/internal/front/link"
	"github.com/lanternwall/lanternwall/internal/kinds"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/server/replica"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

// A testPort is the port of a server whose log and rounds are put together, but do not run.
type testPort struct {
	*Port
	t       testing.TB
	fed     *federationtest.Federation
	publish func(texts ...string)
}

type emptyArchive struct{ round.Archive }

func (emptyArchive) NextRound() uint64 { return 0 }

func idlePort(t testing.TB) *testPort { return idlePortAt(t, 30*time.Second) }

func idlePortAt(t testing.TB, period time.Duration) *testPort {
	fed := federationtest.New(federationtest.Options{Period: period})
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
		Scheduler: new(wait.Scheduler), Clock: time.Now, Archive: emptyArchive{},
		Log: struct {
			*replica.Replica
			*replica.Log
		}{ledgerCopy, log},
	}))
	p := &testPort{t: t, fed: fed, Port: New(Config{
		Federation: fed.Federation, Identity: fed.Key(1).Identity, Replica: ledgerCopy, Log: log, Rounds: rounds, Archive: published,
		Notifier: new(Notifier), Now: time.Now, MayServeTexts: func() bool { return true }, Hear: func(*wire.Head) {},
	})}
	records := recordtest.New(fed)
	p.publish = func(texts ...string) {
		must.Get(0, published.Append(records.Publish(texts...)))
		p.config.Notifier.Published()
	}
	ledgerCopy.Notify(rounds)
	return p
}

// withPort runs a test in a bubble.
func withPort(t *testing.T, test func(*testing.T, *testPort)) {
	synctest.Test(t, func(t *testing.T) {
		p := idlePort(t)
		t.Cleanup(func() { time.Sleep(time.Second) }) // for the fronts to end
		test(t, p)
	})
}

// log applies a block in which each of the servers says the same.
func (p *testPort) log(e ledger.Statement, servers ...int) {
	block := order.Block{Time: time.Now()}
	for _, n := range servers {
		block.Statements = append(block.Statements, ledger.Sign(p.fed.Federation, p.fed.Key(n), e))
	}
	p.config.Replica.Apply(block)
}

func (p *testPort) enrolment(client uint32) federation.Enrolment {
	return p.fed.Invite(client).Enrol(roundtest.ClientKey(client))
}

func (p *testPort) enrol(clients uint32) {
	for i := range clients {
		p.log(ledger.Enrol{Enrolments: []federation.Enrolment{p.enrolment(i + 1)}}, 1)
	}
}

// A testFront is a real front, outside the server.
type testFront struct {
	p     *testPort
	port  *connlimit.ChanListener
	kill  context.CancelFunc
	drain chan struct{}
}

// link returns a front's end of a new link, and where the server says why that ended.
func (p *testPort) link(name string) (net.Conn, <-chan error) {
	near, far := net.Pipe()
	ended := make(chan error, 1)
	go func() { ended <- p.ServeLink(p.t.Context(), name, near) }()
	return far, ended
}

func (p *testPort) runFront(name string, seats int) *testFront {
	ctx, kill := context.WithCancel(p.t.Context())
	f := &testFront{p, connlimit.NewChanListener(), kill, make(chan struct{})}
	config := front.Config{Seats: seats, Drain: f.drain}
	config.Listen = func(context.Context, *federation.Federation) ([]net.Listener, error) {
		return []net.Listener{f.port}, nil
	}
	if name == "" {
		go p.ServeInner(ctx, config)
	} else {
		conn, _ := p.link(name)
		go front.Run(ctx, conn, config)
	}
	settle()
	return f
}

// settle waits until fronts have reported.
func settle() { time.Sleep(2 * link.BeatInterval); synctest.Wait() }

func (f *testFront) dial(key ed25519.PrivateKey) (wire.Conn, error) {
	return wire.ClientPortOf(f.p.fed.Federation, 1).Dial(f.p.t.Context(), f.pipe, "", key)
}

func (f *testFront) pipe(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	f.port.Deliver(far)
	return near, nil
}

// connect returns a client's connection, which has had its first Status.
func (f *testFront) connect(client uint32) wire.Conn {
	conn := must.Get(f.dial(roundtest.ClientKey(client)))
	must.Get(conn.Receive(wire.MaxControlMessage))
	return conn
}

// next returns a client's next message, or nil if the connection ends or ten seconds pass.
func next(conn wire.Conn) wire.Message {
	conn.SetReadDeadline(time.Now().Add(10 * time.Second))
	m, _ := conn.Receive(1 << 20)
	return m
}

// hangsUp reports whether a connection ends at once, with no further message.
func hangsUp(conn wire.Conn) bool {
	began := time.Now()
	return next(conn) == nil && time.Since(began) < time.Second
}

// eachFront runs a test through the front inside the server, and through one outside.
func eachFront(t *testing.T, test func(*testing.T, *testPort, *testFront)) {
	for _, name := range []string{"", "a"} {
		withPort(t, func(t *testing.T, p *testPort) {
			p.SetFronts([]string{"a"})
			test(t, p, p.runFront(name, 1000))
		})
	}
}

func TestAClientThatLosesItsStandingLosesItsSlot(t *testing.T) {
	eachFront(t, func(t *testing.T, p *testPort, f *testFront) {
		p.enrol(1)
		conn, n := f.connect(1), p.fed.Newsrooms[0]
		p.log(ledger.NewsroomVote{
			Newsroom: n.Key, Name: n.Name, Quota: n.Quota, Suspended: true, Version: 1, Expires: time.Now().Add(time.Hour),
		}, 1, 2, 3, 4, 5)
		before := p.Connections()
		p.publish()
		status, _ := next(conn).(*wire.Status)
		if settle(); status == nil || status.Standing != federation.Suspended || !hangsUp(conn) || before != 1 || p.Connections() != 0 {
			t.Errorf("it was told %+v; %d slots were taken, and %d are", status, before, p.Connections())
		}
	})
}

func TestEnrollingAgainChangesNothing(t *testing.T) {
	eachFront(t, func(t *testing.T, p *testPort, f *testFront) {
		p.enrol(1)
		conn := f.connect(1)
		conn.Send(&wire.Enrol{Enrolment: p.enrolment(1).Bytes()})
		go conn.Send(&wire.Upload{Round: 9})
		if m, _ := next(conn).(*wire.UploadReply); m == nil || m.Reply != wire.Early {
			t.Error("enrolling again is refused, or it is told what it knows")
		}
	})
}

func TestRepliesComeInOrderAfterABareUpload(t *testing.T) {
	eachFront(t, func(t *testing.T, p *testPort, f *testFront) {
		conn := f.connect(1)
		for range 20 {
			go func() { conn.Send(&wire.Upload{Round: 9}); conn.Send(&wire.WantKeys{}) }()
			if _, first := next(conn).(*wire.UploadReply); !first || next(conn) == nil {
				t.Fatal("the front's own reply has overtaken the server's")
			}
		}
	})
}

// The server's ledger may be too old to know the newsroom, and the client would believe a refusal.
func TestAServerThatIsBehindRefusesNoEnrolment(t *testing.T) {
	eachFront(t, func(t *testing.T, p *testPort, f *testFront) {
		fed, key := p.fed.Federation, roundtest.ClientKey(1)
		for _, request := range []wire.Message{
			&wire.Enrol{Enrolment: federation.Invite(fed, key, 1).Enrol(key).Bytes()},
			&wire.Rejoin{RejoinRequest: federation.NewRejoinRequest(fed, key, federation.Ticket{})},
			&wire.Cancel{Cancellation: federation.NewCancellation(fed, key, 1, 1)},
			&wire.WantInvitationStates{},
		} {
			conn := f.connect(1)
			conn.Send(request)
			if m, _ := conn.Receive(wire.MaxControlMessage); m != nil { // a stranger's connection times out
				t.Errorf("to a %T it said %+v", request, m)
			}
		}
	})
}

// A forged request that a server passed on would bar that server from enrolling anyone for a round.
func TestAForgedRequestIsRefusedAtOnce(t *testing.T) {
	eachFront(t, func(t *testing.T, p *testPort, f *testFront) {
		conn, newsroom := f.connect(1), [32]byte(p.fed.Newsrooms[0].Key)
		for _, request := range []wire.Message{
			&wire.Enrol{Enrolment: p.enrolment(2).Bytes()},
			&wire.Rejoin{RejoinRequest: federation.RejoinRequest{Client: newsroom}},
			&wire.Cancel{Cancellation: federation.Cancellation{Newsroom: newsroom, First: 1, Last: 1}},
		} {
			conn.Send(request)
			if _, refused := next(conn).(*wire.Refusal); !refused {
				t.Errorf("a %T is not refused", request)
			}
		}
	})
}

func TestAClientFollowsThroughAFrontPastItsFirstCertificate(t *testing.T) {
	eachFront(t, func(t *testing.T, p *testPort, f *testFront) {
		var verified uint64
		port := wire.ClientPortOf(p.fed.Federation, 1)
		port.Next = func() uint64 { return verified }
		conn := must.Get(port.Dial(t.Context(), f.pipe, "", roundtest.ClientKey(1)))
		next(conn)
		p.enrol(1)
		conn.Send(&wire.Follow{Detail: wire.Posts})
		var previous *record.Brief
		for ; verified < wire.LastCertifiedRound(0, p.fed.Period)+3; verified++ {
			if p.publish(strings.Repeat("a", 160)); verified == 0 {
				next(conn) // its new standing
			}
			m, _ := next(conn).(*wire.Update)
			if m == nil || m.Detail != wire.DeflatedPosts || m.Chained != (verified > 0) {
				t.Fatalf("of round %d it was sent %+v", verified, m)
			}
			previous = must.Get(update.Verify(p.fed.Federation, m, previous)).Brief
		}
	})
}

func TestAFrontIsCertifiedForFewLongRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := idlePortAt(t, time.Hour)
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for the front to end
		p.SetFronts([]string{"a"})
		f, port := p.runFront("a", 1000), wire.ClientPortOf(p.fed.Federation, 1)
		verified := uint64(8)
		port.Next = func() uint64 { return verified }
		conn := must.Get(port.Dial(t.Context(), f.pipe, "", roundtest.ClientKey(1)))
		verified++
		if _, err := conn.Receive(wire.MaxStatus); err != wire.ErrExpired {
			t.Errorf("after nine hours the first certificate gives %v", err)
		}
	})
}

func TestOneKeysConnectionsAreCountedOverAllFronts(t *testing.T) {
	withPort(t, func(t *testing.T, p *testPort) {
		p.SetFronts([]string{"a", "b"})
		p.enrol(1)
		oldest, b := p.runFront("a", 100).connect(1), p.runFront("b", 100)
		for range maxPerClient {
			b.connect(1)
		}
		if !hangsUp(oldest) || p.Connections() != maxPerClient {
			t.Errorf("one key has %d connections", p.Connections())
		}
		b.kill()
		if settle(); p.Connections() != 0 || p.MaxConnections() != 100 {
			t.Errorf("beside a dead front, %d of %d seats are taken", p.Connections(), p.MaxConnections())
		}
	})
}
