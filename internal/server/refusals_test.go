package server_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// What these tests send is right in everything but one thing, so that only one
// check stands in its way.

// dialAs connects to server n as its peer.
func (g *testCluster) dialAs(peer, n int) wire.Conn {
	card := g.fed.Server(n)
	conn := must.Get(wire.Dial(g.t.Context(), nil, card.PeerAddress, g.Secrets.Key(peer).Identity, card.Identity))
	g.t.Cleanup(func() { conn.Close() })
	conn.SetReadDeadline(time.Now().Add(waitTimeout))
	return conn
}

func (g *testCluster) rejectedParts(n int) (count float64) {
	_, value, _ := strings.Cut(string(g.getPrivate(n, "/metrics")), "\nlanternwall_rejected_parts_total ")
	fmt.Sscan(value, &count)
	return count
}

// Otherwise one server could get any honest client excluded.
func TestDealingThatItsClientDidNotSignIsNotPassed(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, testDealingThatItsClientDidNotSignIsNotPassed)
}

func testDealingThatItsClientDidNotSignIsNotPassed(t *testing.T, g *testCluster) {
	victim := g.enrol()
	forger := &manualClient{g: g, key: g.Secrets.Key(7).Identity, id: victim.id}
	forgery := forger.build("not my words", nil)
	genuine := g.enrol().build("", nil)
	g.packAs(7, forgery, genuine)
	g.waitUntil("the batch is judged", func() bool { return len(g.passers(genuine)) >= federation.Quorum })
	if passers := g.passers(forgery); len(passers) > 0 {
		t.Fatalf("servers %v passed a dealing that its client did not sign", passers)
	}
	victim.save(1, victim.build("my words", nil))
	wantPosts(t, g.finishRound(), "my words")
}

// A server that passes on a false enrolment is barred from enrolling anyone for
// the rest of the round.
func TestFalseEnrolmentIsRefusedBeforeTheLog(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	key, other := federation.NewNewsroomKey(), federation.NewNewsroomKey()
	unsigned := g.Invite(1).Enrol(key).Bytes()
	unsigned[len(unsigned)-1] ^= 1
	for name, enrolment := range map[string][]byte{
		"a false signature": unsigned,
		"another's":         g.Invite(2).Enrol(other).Bytes(),
		"cut short":         g.Invite(3).Enrol(key).Bytes()[1:],
	} {
		conn := g.dial(1, key)
		conn.Send(&wire.Enrol{Enrolment: enrolment})
		refused := make(chan wire.Message, 1)
		go func() {
			m, _ := conn.Receive(wire.MaxControlMessage)
			for is[*wire.Status](m) {
				m, _ = conn.Receive(wire.MaxControlMessage)
			}
			refused <- m
		}()
		g.waitUntil("it is refused", func() bool {
			if len(submitted(g, func(ledger.Enrol) bool { return true })) > 0 {
				t.Fatalf("%s: the enrolment was passed on", name)
			}
			return len(refused) > 0
		})
		if m, ok := (<-refused).(*wire.Refusal); !ok || m.Reason != wire.Invalid {
			t.Errorf("%s: got %+v", name, m)
		}
	}
}

func is[M wire.Message](m wire.Message) bool { _, ok := m.(M); return ok }

func TestPrivatePortTakesOnlyThisServersMotions(t *testing.T) {
	g := startCluster(t, federation.DefaultTables)
	motion := ledger.NewsroomVote{Newsroom: federation.NewNewsroomKey().Public().(ed25519.PublicKey), Name: "The Courier",
		Quota: 1, Version: 1, Expires: time.Now().Add(time.Hour)}
	lapsed := motion
	lapsed.Expires = time.Now().Add(-time.Hour)
	sign := func(n int, e ledger.Statement) []byte { return ledger.Sign(g.fed, g.Secrets.Key(n), e) }
	for _, test := range []struct {
		name      string
		statement []byte
		want      int
	}{
		{"another server's", sign(2, motion), http.StatusForbidden},
		{"not a motion", sign(1, ledger.Close{Round: g.round + 1}), http.StatusForbidden},
		{"not a statement", sign(1, motion)[1:], http.StatusForbidden},
		{"lapsed", sign(1, lapsed), http.StatusConflict},
		{"its own", sign(1, motion), http.StatusAccepted},
	} {
		response := must.Get(http.Post("http://"+g.Addresses.Local(1, localnet.Private)+"/motion", "", bytes.NewReader(test.statement)))
		response.Body.Close()
		if response.StatusCode != test.want {
			t.Errorf("%s: got %s, want %d", test.name, response.Status, test.want)
		}
	}
}

// A member has dealt twice, and server 1 was given only the dealing that was not admitted.
func TestRootsAreServedOnlyUnderTheirOwnDealing(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, testRootsAreServedOnlyUnderTheirOwnDealing)
}

func testRootsAreServedOnlyUnderTheirOwnDealing(t *testing.T, g *testCluster) {
	s := g.enrol()
	stray, d := s.build("passed by one", nil), s.draft("passed by six")
	own, admitted := d.Roots.Of(1), s.seal(d)
	want := submission.Share(g.fed.ID(), []submission.Kept{{Dealing: admitted.Dealing.Context(), Roots: own}}, g.round, 1, 7)[0]
	clear(stray.MACs[1:])
	clear(admitted.Packets[0])
	s.deliver(7, stray)
	g.waitUntil("server 1 has passed the stray", func() bool { return len(g.passers(stray)) > 0 })
	s.save(2, admitted)
	g.waitUntil("server 1 has repaired the admitted one", func() bool {
		conn := g.dialAs(7, 1)
		defer conn.Close()
		conn.Send(&wire.WantRoots{Round: g.round, Dealings: [][32]byte{admitted.Header.Dealing}})
		served := expect[*wire.Roots](t, conn).Dealings
		if len(served) > 0 && served[0].Shared != want {
			t.Fatal("it served other roots")
		}
		return len(served) > 0
	})
	g.stop(6, 7)
	wantPosts(t, g.finishRound(), "passed by six")
}

func TestAClientThatSendsNoBodyIsHungUpOn(t *testing.T) {
	g := startCluster(t, federation.Whole)
	s := g.enrol()
	sub := s.build("at the second try", nil)
	g.waitSubscribed(1, g.round)
	conn, reply := s.sendOfferUnstalled(1, sub)
	conn.Send(&wire.Follow{})
	if reply != wire.Send {
		t.Fatalf("the reply is %d", reply)
	}
	for m, err := conn.Receive(wire.MaxControlMessage); err == nil; m, err = conn.Receive(wire.MaxControlMessage) {
		if !is[*wire.Status](m) {
			t.Fatalf("it was sent %T", m)
		}
	}
	s.save(1, sub)
}
