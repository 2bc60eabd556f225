package clientport

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/front/link"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/roundtest"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// wantTrouble checks why the server would not vouch. An empty want means that it would.
func (p *testPort) wantTrouble(want string) {
	p.t.Helper()
	if settle(); p.Trouble() != want {
		p.t.Errorf("the trouble is %q, want %q", p.Trouble(), want)
	}
}

func TestTrapDeadFrontsKeepAServerFromVouching(t *testing.T) {
	withPort(t, func(t *testing.T, p *testPort) {
		told := make(chan bool, 100)
		go p.watchFronts(t.Context(), func(down bool) { told <- down })
		p.runFront("", 100)
		p.SetFronts([]string{"a"})
		p.wantTrouble("front a is not linked") // the server has restarted, and its name may lead only there
		a := p.runFront("a", 100)
		p.wantTrouble("")
		p.SetFronts(strings.Fields("a b c d"))
		p.wantTrouble("") // they have only been added
		b := p.runFront("b", 100)
		p.runFront("c", 100)
		a.kill()
		time.Sleep(time.Hour / 6)
		p.wantTrouble("front a is not linked")
		p.runFront("d", 100)
		p.wantTrouble("") // that is only a quarter
		b.kill()
		p.wantTrouble("front a is not linked, and front b is not linked")
		p.SetFronts(strings.Fields("c d"))
		p.wantTrouble("")
		if got := drain(told, 100); len(got) < 6 || !got[0] || got[len(got)-1] {
			t.Errorf("the rounds were told %v", got)
		}
	})
}

func TestTrapAFullFrontKeepsAServerFromVouchingButStrangersFillNone(t *testing.T) {
	for name, want := range map[string]string{"": "the server's own client port is full", "a": "front a is full"} {
		withPort(t, func(t *testing.T, p *testPort) {
			const seats = 4
			p.SetFronts(strings.Fields(name))
			p.enrol(seats + 1)
			f := p.runFront(name, seats)
			for range 5 * seats {
				f.connect(99)
			}
			for i := range uint32(seats - 1) {
				settle()
				f.connect(i + 1)
			}
			p.wantTrouble("")
			last := f.connect(seats)
			settle()
			f.dial(roundtest.ClientKey(seats + 1))
			p.wantTrouble(want)
			if got := p.Fronts()[len(name)]; got.Used != seats || got.TurnedAway != 1 {
				t.Errorf("it reports %+v", got)
			}
			last.Close()
			p.wantTrouble("")
		})
	}
}

// Three servers that do not vouch abort a round, and nobody is excluded for holding a seat.
func TestMembersWhoHoldEverySeatAndSendNothingAbortNoRound(t *testing.T) {
	knownbug.Mark(t, "full-seats")
	withPort(t, func(t *testing.T, p *testPort) {
		const seats = 4
		p.SetFronts(nil)
		p.enrol(seats)
		f := p.runFront("", seats)
		for i := range uint32(seats) {
			settle()
			f.connect(i + 1)
		}
		p.wantTrouble("")
	})
}

func TestTrapASickFrontKeepsAServerFromVouching(t *testing.T) {
	withPort(t, func(t *testing.T, p *testPort) {
		p.SetFronts([]string{"a"})
		f := p.rawFront("a")
		p.wantTrouble("front a is not listening")
		f.figures.Store(&link.Figures{Seats: 100, LateHandshakes: 9})
		p.wantTrouble("") // any stranger can make handshakes late
		f.figures.Store(&link.Figures{Seats: 100, LateWakes: 1})
		p.wantTrouble("front a is short of processor time")
		time.Sleep(lateFor)
		p.wantTrouble("")
		f.paused.Store(true)
		time.Sleep(2 * time.Second)
		p.wantTrouble("front a is silent")
		time.Sleep(9 * time.Second)
		p.wantTrouble("front a is not linked")
	})
}

func TestTrapAServerWhoseFrontsHaveAllDrainedDoesNotVouch(t *testing.T) {
	withPort(t, func(t *testing.T, p *testPort) {
		p.SetFronts(strings.Fields("a b"))
		p.enrol(1)
		p.runFront("", 100)
		a, b := p.runFront("a", 100), p.runFront("b", 100)
		conn := b.connect(1)
		close(a.drain)
		p.wantTrouble("")
		close(b.drain)
		p.wantTrouble("every front has been drained")
		p.runFront("b", 100) // the new version, beside the old
		p.wantTrouble("")
		if hangsUp(conn) {
			t.Error("the old one was cut off")
		}
		if p.SetFronts(nil); !hangsUp(conn) {
			t.Error("the old one has outlived its removal")
		}
		p.wantTrouble("")
	})
}

func TestAFrontHasOneLinkAndOnlyWhileItIsListed(t *testing.T) {
	withPort(t, func(t *testing.T, p *testPort) {
		p.SetFronts([]string{"a"})
		first := p.rawFront("a")
		p.rawFront("b").wantEnd(errUnlisted)
		p.rawFront("a").wantEnd(ErrLinked)
		first.wantEnd(nil)
		first.paused.Store(true) // its machine has died
		time.Sleep(2 * time.Second)
		second := p.rawFront("a")
		first.wantEnd(errReplaced)
		p.SetFronts(nil)
		second.wantEnd(errUnlisted)
	})
}

// Silent callers overfill the queue while member 2 and a stranger are in it.
func TestAFrontReportsTheMembersThatItHeldUp(t *testing.T) {
	eachFront(t, func(t *testing.T, p *testPort, f *testFront) {
		told := p.watchHeldUp()
		p.enrol(2)
		f.connect(1)
		for range 500 {
			f.pipe(t.Context(), "", "")
		}
		for _, client := range []uint32{2, 99} {
			pipe, _ := f.pipe(t.Context(), "", "")
			settle()
			f.pipe(t.Context(), "", "")
			settle()
			dial := func(context.Context, string, string) (net.Conn, error) { return pipe, nil }
			next(must.Get(wire.ClientPortOf(p.fed.Federation, 1).Dial(t.Context(), dial, "", roundtest.ClientKey(client))))
		}
		if got := told(); !slices.Equal(got, []round.HeldUp{{Member: 2, Turn: time.Second / 2000}}) {
			t.Errorf("the rounds were told of %v", got)
		}
	})
}

func TestTrapAHeldUpStrangerCountsForNothing(t *testing.T) {
	withPort(t, func(t *testing.T, p *testPort) {
		told := p.watchHeldUp()
		p.SetFronts([]string{"a"})
		f := p.rawFront("a")
		f.Put(link.Opened, 1, caller(99))
		f.Put(link.HeldUp, 1, nil)
		if f.wantEnd(nil); len(told()) > 0 {
			t.Error("the rounds were told of it")
		}
	})
}

func TestTheRoundsAreToldHowLongAHeldUpMembersTurnTook(t *testing.T) {
	withPort(t, func(t *testing.T, p *testPort) {
		told := p.watchHeldUp()
		p.enrol(2)
		p.SetFronts([]string{"a"})
		f := p.rawFront("a")
		f.Put(link.Opened, 1, caller(2))
		f.Put(link.HeldUp, 1, link.AppendTurn(nil, 7*time.Millisecond))
		f.Put(link.HeldUp, 1, nil)
		want := []round.HeldUp{{Member: 2, Turn: 7 * time.Millisecond}, {Member: 2, Turn: time.Second / 2000}}
		if f.wantEnd(nil); !slices.Equal(told(), want) {
			t.Errorf("want %v", want)
		}
	})
}

// watchHeldUp returns what gives the members of whom the rounds have been told.
func (p *testPort) watchHeldUp() func() []round.HeldUp {
	told := make(chan []round.HeldUp, 10)
	p.noteHeldUp = func(members ...round.HeldUp) { told <- members }
	return func() []round.HeldUp { settle(); return slices.Concat(drain(told, cap(told))...) }
}
