package session

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/client/outbox"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func TestOnlyReceiptsForAnotherClaimEndATurnsLink(t *testing.T) {
	for name, c := range map[string]struct {
		from                      uint8
		oneIsRight, hasTurn, ends bool
	}{
		"three false":          {0b111, false, true, true},
		"only the two liars'":  {0b11, false, true, false},
		"one is for its claim": {0b1111, true, true, false},
		"on another link":      {0b111, false, false, false},
	} {
		s := start()
		l, up := s.servers.entry, s.uploader.uploadTo(2)
		up.firstServer, up.expected = l.peer, new(submission.Expected)
		if c.hasTurn {
			up.turns.of(l.peer).link = l
		}
		m := &wire.Receipt{Round: 2, From: c.from}
		for i := range m.MACs {
			if i > 0 || !c.oneIsRight {
				m.MACs[i][0] = 1
			}
		}
		if s.uploader.onReceipt(l, m); l.isOpen() == c.ends {
			t.Errorf("%s: the link is open: %v", name, l.isOpen())
		}
	}
}

// A record tells nothing of a post's age until the clock is confirmed.
func TestAClientThatIsAdriftAsksTheTimeBeforeItLooksBack(t *testing.T) {
	s := start()
	s.follower.adriftAt, s.follower.reads = time.Time{}, false
	entry, status := s.servers.entry, s.status(false)
	status.Next = 100
	if s.fromFirst(status); (*s.follower.lastFollow.of(entry)).From != 0 {
		t.Error("it asked for records first")
	}
	for _, p := range s.servers.peers[1:MinAgreeing] {
		s.step(Event{Link: p.link, Message: status})
	}
	if from := (*s.follower.lastFollow.of(entry)).From; from != 98-lookBack {
		t.Errorf("it follows from round %d", from)
	}
}

func TestAClientAsksAStalledServerForItsOwnRound(t *testing.T) {
	for name, adrift := range map[string]bool{"in touch": false, "adrift": true} {
		t.Run(name, func(t *testing.T) {
			s := start()
			s.unused = 3
			s.Session = New(Config{Federation: s.fed, Confirmed: true, Network: s, Queue: s, Resume: 2, Adrift: adrift}, s.time)
			s.step(Event{})
			status := s.status(true)
			status.Next = 10
			if s.fromFirst(status); *s.follower.lastFollow.of(s.servers.entry) == nil {
				t.Error("it asked for no record")
			}
		})
	}
}

// A countingQueue counts missed rounds as a client does.
type countingQueue struct {
	*testSession
	box  outbox.Outbox
	last Result
}

func (q *countingQueue) Settle(res Result) {
	q.last = res
	q.box.Count(res.Record.Number, res.Missed, res.Age, q.time.Wall)
}

// A post is written offline. The machine is then off for 30 rounds, and its clock goes on from where it stopped.
func TestAClockThatStoodStillExcusesNoRound(t *testing.T) {
	for _, confirmed := range []bool{false, true} {
		s := start()
		q := &countingQueue{testSession: s}
		q.box.UseRules(s.fed, 0)
		must.Get(0, q.box.Add(1, "x", outbox.Guards{}, s.time.Wall.Add(-time.Second)))
		s.follower.queue, s.clockSync.confirmed, s.clock.offset = q, confirmed, 30*period
		for range 29 {
			s.publish(period)
		}
		r := s.log.Record("a")
		r.Closed = s.time.Wall.Add(30 * period)
		m := update.NewSource(s.fed, s.log.Add(r), true).Message(nil, wire.Posts)
		s.follower.settle(s.servers.entry, m, must.Get(update.Verify(s.fed, m, nil)), nil)
		if q.box.Posts()[0].Kept() != outbox.Missed {
			t.Errorf("with the clock confirmed: %v, the post is not kept", confirmed)
		}
	}
}

// A post is written offline, by a clock that is 20 rounds fast. The clock is right when the client is back, 30 rounds later.
func TestAClockThatWasFastExcusesNoRound(t *testing.T) {
	knownbug.Mark(t, "fast-at-writing")
	s := start()
	q := &countingQueue{testSession: s}
	q.box.UseRules(s.fed, 0)
	must.Get(0, q.box.Add(1, "x", outbox.Guards{}, s.time.Wall.Add(20*period)))
	if q.box.Count(29, true, 0, s.time.Wall.Add(30*period)); q.box.Posts()[0].Kept() != outbox.Missed {
		t.Error("the post is not kept")
	}
}

func TestItsOwnRoundLeavesAClientAdrift(t *testing.T) {
	s := start()
	s.unused = 3
	q := &countingQueue{testSession: s}
	s.Session = New(Config{Federation: s.fed, Confirmed: true, Reads: true, Network: s, Queue: q, Resume: 2, Adrift: true}, s.time)
	s.step(Event{})
	status := s.status(true)
	status.Next = 100
	s.fromFirst(status)
	s.fromFirst(s.publish(period))
	last := *s.follower.lastFollow.of(s.servers.entry)
	if last == nil || last.From != 2 || !last.Once || !q.last.Adrift || !s.follower.isAdrift() {
		t.Errorf("it last asked for %+v, and settled with %+v", last, q.last)
	}
}

func TestAClientThatIsAdriftDatesItsOwnRoundIfItCan(t *testing.T) {
	s := start()
	s.unused = 3
	s.Session = New(Config{Federation: s.fed, Confirmed: true, Network: s, Queue: s, Resume: 2, Adrift: true}, s.time)
	s.step(Event{})
	status := s.status(false)
	status.Next = 100
	if s.fromFirst(status); *s.follower.lastFollow.of(s.servers.entry) != nil {
		t.Error("it asked for a record before it knew the time")
	}
}
