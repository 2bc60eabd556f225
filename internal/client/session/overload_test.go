package session

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// answerNewLinks lets time pass, in which every server that is dialled sends a Status. It counts those handshakes.
func (s *testSession) answerNewLinks(d time.Duration, stalled bool) (handshakes int) {
	for end := s.time.Monotonic.Add(d); s.time.Monotonic.Before(end); s.advance(100 * time.Millisecond) {
		for _, p := range s.servers.peers {
			if p.link != nil && !p.link.hasStatus() {
				handshakes++
				s.step(Event{Link: p.link, Message: s.status(stalled)})
			}
		}
	}
	return handshakes
}

func (s *testSession) status(stalled bool) *wire.Status {
	return &wire.Status{Standing: federation.Enrolled, Next: s.schedule.next, Stalled: stalled, Now: uint64(s.time.Wall.UnixMilli())}
}

func (s *testSession) links() int {
	return s.servers.count(func(p *peer) bool { return p.link != nil })
}

// startAlone is start, once the client has only its entry.
func startAlone(t *testing.T) *testSession {
	s := start()
	s.copies.hasBuilt, s.copies.afterAborts = true, 1<<62 // so that it asks nobody about copies
	s.step(Event{})
	if s.links() != 1 {
		t.Fatalf("the client has %d links", s.links())
	}
	return s
}

func TestAGeneralStallCostsFewHandshakes(t *testing.T) {
	s := startAlone(t)
	s.fromFirst(s.status(true))
	if n := s.answerNewLinks(period*4/10, true); n != 2 {
		t.Errorf("%d handshakes at first", n)
	}
	if n := s.answerNewLinks(period, true); n == 0 || n > 2 {
		t.Errorf("%d handshakes in the next period", n)
	}
}

func TestLateRecordsDoNotMakeTheClientGoRoundTheServers(t *testing.T) {
	s := startAlone(t)
	if n := s.answerNewLinks(4*period, false); n != 2 {
		t.Errorf("%d handshakes in three periods of waiting", n)
	}
	if n := s.answerNewLinks(2*period, false); n != 2 {
		t.Errorf("%d handshakes later on, when a link may have died", n)
	}
}

// No server gets round to a handshake, as after a restart of all seven.
func TestAClientQueuesAtThreeServersAndLeavesWhenItIsServed(t *testing.T) {
	s := startAlone(t)
	s.servers.hangUp(s.servers.entry)
	s.step(Event{})
	first := s.servers.peers[0].link
	s.advance(3 * s.longTimeout)
	if spare := s.servers.count(func(p *peer) bool { return p.link != nil && p.link.IsSpare() }); s.links() != 3 || spare != 2 || first.IsSpare() {
		t.Errorf("it has dialled %d servers, and %d as spare", s.links(), spare)
	}
	s.advance(3 * s.longTimeout)
	if !first.isOpen() {
		t.Fatal("it has given up its place in the queue")
	}
	if s.fromFirst(s.status(false)); s.links() != 1 {
		t.Errorf("it has an entry, and %d links", s.links())
	}
}

func TestTheOnlyWorkingLinkOutlastsALateReply(t *testing.T) {
	s := startAlone(t)
	entry := s.servers.entry
	entry.owesReply, entry.replyBy = true, s.clock.now
	if s.advance(period); !entry.isOpen() {
		t.Error("it hung up, though no other server answers")
	}
	if s.advance(period); entry.isOpen() {
		t.Error("it keeps a dead link")
	}
}

func TestSilentServersDoNotHideTheLastOne(t *testing.T) {
	s := startAlone(t)
	s.servers.hangUp(s.servers.entry)
	for end := s.time.Monotonic.Add(2 * period); s.servers.peers[6].link == nil; s.advance(100 * time.Millisecond) {
		if s.time.Monotonic.After(end) {
			t.Fatal("it never dials its last choice")
		}
	}
}

// Others were stalled a while ago. An entry that only ignores offers must not keep the client by that.
func TestOnlyAStalledEntryIsWaitedFor(t *testing.T) {
	s := startAlone(t)
	for _, p := range s.servers.peers[4:] {
		s.servers.backOff(p, errStalled)
	}
	s.servers.entry.owesReply, s.servers.entry.replyBy = true, s.clock.now
	if s.step(Event{}); s.links() != 2 {
		t.Errorf("it has %d links", s.links())
	}
}

// The entry's Status is too old to clear a round, and no other server gets round to a handshake.
func TestAskingAboutCopiesDoesNotCostTheEntry(t *testing.T) {
	s := start()
	entry := s.servers.entry
	s.unused = 3
	if s.advance(3 * s.longTimeout); !entry.isOpen() || s.links() < 1+MinAgreeing {
		t.Errorf("it has %d links, and the entry's is open: %v", s.links(), entry.isOpen())
	}
}
