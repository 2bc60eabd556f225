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
	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/internal/whole/share"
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

// partFor returns what an entry forwards to server n.
func partFor(n int, sub *submission.Submission) *wire.Forward {
	part := &wire.Forward{Header: sub.Header.Bytes(), Packet: sub.Packets[n-1]}
	if len(sub.Body) > 0 {
		fragment := make(field.Vector, share.FragmentLen(len(field.Elements(sub.Body))))
		share.Fragment(fragment, field.Elements(sub.Body), n)
		part.Attachment = fragment.Bytes()
	}
	return part
}

func (g *testCluster) rejectedParts(n int) (count float64) {
	_, value, _ := strings.Cut(string(g.getPrivate(n, "/metrics")), "\nlanternwall_rejected_parts_total ")
	fmt.Sscan(value, &count)
	return count
}

// Otherwise one server could get any honest client excluded.
func TestForwardThatItsClientDidNotSignIsNotHeld(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, testForwardThatItsClientDidNotSignIsNotHeld)
}

func testForwardThatItsClientDidNotSignIsNotHeld(t *testing.T, g *testCluster) {
	victim := g.enrol()
	forger := &manualClient{g: g, key: g.Secrets.Key(7).Identity, id: victim.id}
	forgery := forger.build("not my words", nil)
	g.waitSubscribed(1, g.round)
	g.dialAs(7, 1).Send(partFor(1, forgery))
	g.waitUntil("the forgery is rejected", func() bool {
		if len(g.holders(forgery)) > 0 {
			t.Fatal("a server holds a submission that its client did not sign")
		}
		return g.rejectedParts(1) > 0
	})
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

// Seeds are served for repair only for the header that the log has admitted.
func TestOnlyWhatIsAdmittedIsServedForRepair(t *testing.T) {
	slowtest.Mark(t)
	eachKind(t, testOnlyWhatIsAdmittedIsServedForRepair)
}

func testOnlyWhatIsAdmittedIsServedForRepair(t *testing.T, g *testCluster) {
	s := g.enrol()
	stray, admitted := s.build("held by one", nil), s.build("held by six", nil)
	serves := func(n int) bool {
		conn := g.dialAs(7, n)
		conn.Send(&wire.WantHeld{Round: g.round, Clients: []uint32{s.id}})
		return is[*wire.Held](must.Get(conn.Receive(wire.MaxControlMessage)))
	}
	g.waitSubscribed(1, g.round)
	g.dialAs(7, 1).Send(partFor(1, stray))
	g.waitUntil("server 1 holds the stray", func() bool { return len(g.holders(stray)) > 0 })
	if serves(1) {
		t.Fatal("a submission that is not admitted was served for repair")
	}

	// Server 1 asks for a repair once it has seen the other header admitted.
	repairing := false
	g.update(func() {
		g.intercept = func(from, to int, m wire.Message) wire.Message {
			repairing = repairing || from == 1 && (is[*wire.WantHeld](m) || is[*wire.WantBucket](m))
			if to == 1 && (is[*wire.Forward](m) || is[*wire.Held](m)) {
				return nil
			}
			return m
		}
	})
	s.save(2, admitted)
	g.waitUntil("server 1 knows what is admitted", func() (ok bool) { g.update(func() { ok = repairing }); return ok })
	if serves(1) {
		t.Error("a submission was served for repair though another of its client is admitted")
	}
	g.waitUntil("the admitted one is served for repair", func() bool { return serves(2) })
}

func TestAClientThatSendsNoBodyIsHungUpOn(t *testing.T) {
	g := startCluster(t, federation.DefaultTables)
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
