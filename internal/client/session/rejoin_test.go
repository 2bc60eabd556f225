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

// An absentee is a script that notes its returns, and the numbers that it builds with.
type absentee struct {
	*script
	silence
	returns []federation.RejoinRequest
	built   []uint32
}

func (a *absentee) Dial(*Link, int) Socket { return a }

func (a *absentee) Send(messages ...wire.Message) {
	if m, ok := messages[0].(*wire.Rejoin); ok {
		a.returns = append(a.returns, m.RejoinRequest)
	}
}

func (a *absentee) Build(round uint64, terms record.Terms, cutOff time.Time, number uint32) (*submission.Submission, error) {
	a.built = append(a.built, number)
	return a.script.Build(round, terms, cutOff, number)
}

// absent returns a client with the number 1, whose entry has just called it expired.
func absent() *absentee {
	a := &absentee{script: start()}
	a.network, a.queue, a.entry.socket = a, a, a
	a.key, a.number = ed25519.NewKeyFromSeed(make([]byte, 32)), 1
	a.hear(0, wire.Status{Standing: federation.Expired, Ticket: federation.Ticket{7}})
	return a
}

// hear takes in a status from the server at that place in the client's order.
func (a *absentee) hear(place int, m wire.Status) {
	p := a.peers[place]
	if p.link == nil {
		a.connect(p)
	}
	m.Now = uint64(a.time.Wall.UnixMilli())
	a.step(Event{Link: p.link, Message: &m})
}

func TestAnExpiredClientTakesTheNumberThatThreeGiveIt(t *testing.T) {
	a := absent()
	a.hear(1, wire.Status{Standing: federation.Expired})
	if a.step(Event{}); len(a.returns) != 2 || a.returns[0].Ticket[0] != 7 || !a.returns[0].Verify(a.fed) || a.peers[1].link == nil {
		t.Fatalf("it sent %d returns, or hung up on one", len(a.returns))
	}
	a.hear(0, wire.Status{Standing: federation.Enrolled, Client: 9})
	a.hear(1, wire.Status{Standing: federation.Enrolled, Client: 9})
	a.hear(1, wire.Status{Standing: federation.Enrolled, Client: 9})
	a.hear(2, wire.Status{Standing: federation.Enrolled, Client: 9, Stalled: true})
	a.hear(3, wire.Status{Standing: federation.Suspended, Client: 9})
	a.hear(4, wire.Status{Standing: federation.Enrolled, Client: 8})
	if a.pass(period - time.Second); a.number != 1 || len(a.built) > 0 {
		t.Fatalf("its number is %d, and it built with %v", a.number, a.built)
	}
	a.hear(5, wire.Status{Standing: federation.Enrolled, Client: 9})
	if a.step(Event{}); !slices.Equal(a.built, []uint32{9}) {
		t.Errorf("it built with %v", a.built)
	}
}

func TestTrapTwoLiarsCannotTakeAClientsNumber(t *testing.T) {
	for _, lie := range []wire.Status{{Standing: federation.Expired}, {Standing: federation.Enrolled, Client: 9}, {Standing: federation.Removed}} {
		a := absent()
		a.hear(0, lie)
		a.hear(1, lie)
		if a.peers[2].link == nil {
			t.Fatalf("%+v: the client waits for the liars", lie)
		}
		a.hear(2, wire.Status{Standing: federation.Enrolled, Client: 1})
		if a.pass(period); !slices.Equal(a.built, []uint32{1}) || a.shown.Entry != a.peers[2].server || a.shown.Problem == ErrRemoved {
			t.Errorf("%+v: it built with %v, and shows %+v", lie, a.built, a.shown)
		}
	}
}

func TestNoReturnComesBetweenAnOfferAndItsBody(t *testing.T) {
	a := absent()
	a.entry.exchange, a.entry.offeredAt = owesAnswer, a.now
	if a.hear(0, wire.Status{Standing: federation.Expired}); len(a.returns) != 1 {
		t.Errorf("%d returns", len(a.returns))
	}
}

func TestARemovedClientIsToldSo(t *testing.T) {
	a := absent()
	if a.entry.working() {
		t.Error("a server that calls the client expired would be offered a header")
	}
	for place := range MinAgreeing {
		a.hear(place, wire.Status{Standing: federation.Removed})
	}
	if a.shown.Problem != ErrRemoved {
		t.Errorf("it shows %v", a.shown.Problem)
	}
}
