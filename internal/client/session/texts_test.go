package session

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A textsSocket is a socket that notes the requests for texts.
type textsSocket struct {
	nopSocket
	link  *Link
	asked *[]*Link
}

func (x textsSocket) Send(messages ...wire.Message) {
	for _, m := range messages {
		if _, ok := m.(*wire.WantTexts); ok {
			*x.asked = append(*x.asked, x.link)
		}
	}
}

type textsNetwork struct{ asked []*Link }

func (n *textsNetwork) Dial(l *Link, _ int) Socket { return textsSocket{link: l, asked: &n.asked} }

// withheld has the entry send the next round less its post, and returns both forms.
func (s *testSession) withheld() (n *textsNetwork, filled *[]*record.Record, whole, less *wire.Update) {
	n, filled = new(textsNetwork), new([]*record.Record)
	s.servers.network, s.texts.filled = n, func(r *record.Record) { *filled = append(*filled, r) }
	whole = s.publish(3 * period)
	less = update.NewSource(s.fed, s.log.Without(s.log.Rounds[whole.Round], "why", 1), false).Message(nil, wire.Posts)
	s.fromFirst(less)
	return n, filled, whole, less
}

func (s *testSession) sendAllStatuses() {
	for _, p := range slices.Clone(s.servers.peers) {
		if p.link != nil && !p.link.hasStatus() {
			s.step(Event{Link: p.link, Message: &wire.Status{Standing: federation.Enrolled, Now: uint64(s.time.Wall.UnixMilli())}})
		}
	}
}

func TestANoticeDelaysNothingAndTheTextIsFound(t *testing.T) {
	s := start()
	liar := s.servers.peers[0]
	n, filled, whole, less := s.withheld()
	if s.schedule.next != 3 || s.schedule.round(4) == nil {
		t.Fatal("the round was not settled at once")
	}
	s.fromFirst(whole)
	if len(*filled) > 0 {
		t.Fatal("a copy that nobody asked for was verified")
	}
	s.sendAllStatuses()
	s.advance(s.shortTimeout) // the first that it asks is silent
	s.sendAllStatuses()
	forged := *whole
	forged.Detail, forged.Details = wire.Posts, (&record.Record{Posts: []record.Post{{Text: "forged"}}}).PostBytes()
	s.step(Event{Link: n.asked[1], Message: &forged})
	if n.asked[1].isOpen() {
		t.Error("a forgery cost nothing")
	}
	s.advance(s.shortTimeout)
	s.sendAllStatuses()
	s.step(Event{Link: n.asked[2], Message: less})
	s.sendAllStatuses()
	s.step(Event{Link: n.asked[3], Message: whole})
	if len(*filled) != 1 || !(*filled)[0].Complete() || len(n.asked) != 4 || s.servers.peers[6] != liar {
		t.Fatalf("it asked %d, and found %v", len(n.asked), *filled)
	}
	if len(s.texts.searches) > 0 || n.asked[3].isOpen() {
		t.Error("it goes on searching")
	}
}

func TestSearchesEnd(t *testing.T) {
	s := start()
	n, _, _, _ := s.withheld()
	for range 40 * period / time.Second {
		s.sendAllStatuses()
		s.advance(time.Second)
	}
	if len(s.texts.searches) > 0 || len(n.asked) < 2*6 || len(n.asked) > searchPasses*6 {
		t.Errorf("it has asked %d times, and has %d searches", len(n.asked), len(s.texts.searches))
	}
}

func TestNoRequestForTextsComesBetweenAnOfferAndItsBody(t *testing.T) {
	s := start()
	n, _, _, _ := s.withheld()
	l := s.servers.peers[1].link
	l.hasOffer = true
	s.texts.sendRequests(l)
	if len(n.asked) > 0 {
		t.Error("it asked")
	}
}

func TestALateAnswerAboutTextsIsNoFault(t *testing.T) {
	s := start()
	n, filled, whole, _ := s.withheld()
	s.sendAllStatuses()
	l := n.asked[0]
	chained := update.NewSource(s.fed, s.log.Rounds[2], false).Message(s.log.Rounds[1].Brief(s.fed), wire.Posts)
	if err := s.texts.onUpdate(l, chained); err != nil {
		t.Errorf("a copy that it was following anyway: %v", err)
	}
	s.texts.searches = nil
	if s.texts.onUpdate(l, whole) != nil || len(*filled) > 0 {
		t.Error("an answer after the search was over")
	}
}

// A reader that has been away gets many rounds at once, each without its post.
func TestNoSearchIsDroppedForLaterOnes(t *testing.T) {
	const rounds = 3 * maxSearches
	s, n, found := start(), new(textsNetwork), map[uint64]bool{}
	s.servers.network, s.texts.filled = n, func(r *record.Record) { found[r.Number] = r.Complete() }
	wholes := map[uint64]*wire.Update{}
	for range rounds {
		whole := s.publish(3 * period)
		wholes[whole.Round] = whole
		s.texts.onRecord(s.servers.peers[0].link, &s.log.Without(s.log.Rounds[whole.Round], "why", 1).Record)
	}
	for range rounds {
		s.advance(time.Millisecond)
		s.sendAllStatuses()
		for _, l := range slices.Clone(n.asked) {
			for _, round := range slices.Clone(s.texts.requests.of(l).sent) {
				s.texts.onUpdate(l, wholes[round])
			}
		}
	}
	for round := range wholes {
		if !found[round] {
			t.Errorf("round %d keeps its notice", round)
		}
	}
}

// An earlier session left more notices than there are places. No server has the texts of most.
func TestASessionTakesUpEarlierSearchesAndLeavesRoomForNewOnes(t *testing.T) {
	s, n, found := start(), new(textsNetwork), map[uint64]bool{}
	s.servers.network, s.texts.filled = n, func(r *record.Record) { found[r.Number] = r.Complete() }
	for hopeless := range uint64(2 * maxSearches) {
		s.texts.inherited = append(s.texts.inherited, 1000+hopeless)
	}
	s.texts.inherited = slices.Insert(s.texts.inherited, 1, 0)
	s.advance(time.Millisecond)
	s.sendAllStatuses()
	whole := update.NewSource(s.fed, s.log.Rounds[0], false).Message(nil, wire.Posts)
	s.step(Event{Link: s.servers.entry, Message: whole})
	if !found[0] || slices.Contains(s.servers.peers, nil) {
		t.Errorf("it found %v, and its servers are %v", found, s.servers.peers)
	}
	if s.withheld(); len(s.texts.waiting) > 0 {
		t.Error("a new search has to wait")
	}
}

func TestEarlierSearchesWaitForAnEntry(t *testing.T) {
	s := start()
	s.Session = New(Config{Federation: s.fed, Confirmed: true, Reads: true, NewEra: true, Lacking: []uint64{0}, Network: s, Queue: s}, s.time)
	if s.step(Event{}); len(s.texts.inherited) != 1 || s.links() > 0 {
		t.Error("it searches while the servers are starting")
	}
}
