package session

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// An expiredSession is a testSession that notes its rejoin requests, and the numbers that it builds with.
type expiredSession struct {
	*testSession
	nopSocket
	rejoins []federation.RejoinRequest
	built   []uint32
}

func (a *expiredSession) Dial(*Link, int) Socket { return a }

func (a *expiredSession) Send(messages ...wire.Message) {
	if m, ok := messages[0].(*wire.Rejoin); ok {
		a.rejoins = append(a.rejoins, m.RejoinRequest)
	}
}

func (a *expiredSession) Build(round uint64, terms record.Terms, cutOff time.Time, number uint32, keys *SealingKeys) (*submission.Submission, error) {
	a.built = append(a.built, number)
	return a.testSession.Build(round, terms, cutOff, number, keys)
}

// startExpired returns a client with the number 1, whose entry has just called it expired.
func startExpired() *expiredSession {
	a := &expiredSession{testSession: start()}
	a.servers.network, a.uploader.queue, a.servers.entry.socket = a, a, a
	a.membership.key, a.membership.number = ed25519.NewKeyFromSeed(make([]byte, 32)), 1
	a.statusFrom(0, wire.Status{Standing: federation.Expired, Ticket: federation.Ticket{7}})
	return a
}

// statusFrom takes in a status from the server at that place in the client's order.
func (a *expiredSession) statusFrom(place int, m wire.Status) {
	p := a.servers.peers[place]
	if p.link == nil {
		a.servers.connect(p)
	}
	m.Now = uint64(a.time.Wall.UnixMilli())
	a.step(Event{Link: p.link, Message: &m})
}

func TestAnExpiredClientTakesTheNumberThatThreeGiveIt(t *testing.T) {
	a := startExpired()
	a.statusFrom(1, wire.Status{Standing: federation.Expired})
	a.step(Event{})
	if len(a.rejoins) != 2 || a.rejoins[0].Ticket[0] != 7 || !a.rejoins[0].Verify(a.fed) || a.servers.peers[1].link == nil {
		t.Fatalf("it sent %d rejoin requests, or hung up on one", len(a.rejoins))
	}
	a.statusFrom(0, wire.Status{Standing: federation.Enrolled, Client: 9})
	a.statusFrom(1, wire.Status{Standing: federation.Enrolled, Client: 9})
	a.statusFrom(1, wire.Status{Standing: federation.Enrolled, Client: 9})
	a.statusFrom(2, wire.Status{Standing: federation.Enrolled, Client: 9, Stalled: true})
	a.statusFrom(3, wire.Status{Standing: federation.Suspended, Client: 9})
	a.statusFrom(4, wire.Status{Standing: federation.Enrolled, Client: 8})
	a.advance(period - time.Second)
	if a.membership.number != 1 || len(a.built) > 0 {
		t.Fatalf("its number is %d, and it built with %v", a.membership.number, a.built)
	}
	a.statusFrom(5, wire.Status{Standing: federation.Enrolled, Client: 9})
	a.step(Event{})
	if !slices.Equal(a.built, []uint32{9}) {
		t.Errorf("it built with %v", a.built)
	}
}

func TestTrapTwoLiarsCannotTakeAClientsNumber(t *testing.T) {
	for _, lie := range []wire.Status{{Standing: federation.Expired}, {Standing: federation.Enrolled, Client: 9}, {Standing: federation.Removed}} {
		a := startExpired()
		a.statusFrom(0, lie)
		a.statusFrom(1, lie)
		if a.servers.peers[2].link == nil {
			t.Fatalf("%+v: the client waits for the liars", lie)
		}
		a.statusFrom(2, wire.Status{Standing: federation.Enrolled, Client: 1})
		a.advance(period)
		if !slices.Equal(a.built, []uint32{1}) || a.lastStatus.Entry != a.servers.peers[2].server || a.lastStatus.Problem == ErrRemoved {
			t.Errorf("%+v: it built with %v, and shows %+v", lie, a.built, a.lastStatus)
		}
	}
}

func TestNoRejoinComesBetweenAnOfferAndItsBody(t *testing.T) {
	a := startExpired()
	a.servers.entry.hasOffer, a.servers.entry.replyBy = true, a.clock.after(a.minTurn)
	a.statusFrom(0, wire.Status{Standing: federation.Expired})
	if len(a.rejoins) != 1 {
		t.Errorf("%d rejoin requests", len(a.rejoins))
	}
}

func TestARemovedClientIsToldSo(t *testing.T) {
	a := startExpired()
	if a.servers.entry.isHealthy() {
		t.Error("a server that calls the client expired would be offered a header")
	}
	for place := range MinAgreeing {
		a.statusFrom(place, wire.Status{Standing: federation.Removed})
	}
	if a.lastStatus.Problem != ErrRemoved {
		t.Errorf("it shows %v", a.lastStatus.Problem)
	}
}

// After a restart, the client would look for the wrong number among the convicted.
func TestReceiptsUnderAnOldNumberDoNotCount(t *testing.T) {
	for number, want := range map[uint32]bool{0: true, 1: false} {
		s, up := built(period / 2)
		s.step(Event{})
		s.membership.number = number
		m := &wire.Receipt{Round: up.round.number}
		for i, expected := range up.expected {
			m.Add(i+1, expected.Stands)
		}
		if s.fromFirst(m); up.hasReceipt != want {
			t.Errorf("with number %d, they count: %v", number, up.hasReceipt)
		}
	}
}
