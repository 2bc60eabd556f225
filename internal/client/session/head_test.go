package session

import (
	"testing"

	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

type headSocket struct {
	nopSocket
	heads []record.Head
	last  wire.Message
}

func (s *headSocket) Send(messages ...wire.Message) {
	for _, m := range messages {
		s.last = m
		if head, ok := m.(*wire.Head); ok {
			s.heads = append(s.heads, record.Head(*head))
		}
	}
}

func TestAServerThatLacksTheLatestRecordIsShownItsHead(t *testing.T) {
	for next, want := range map[uint64]int{1: 1, 2: 0} {
		s, socket := start(), new(headSocket)
		link := s.servers.peers[0].link
		link.socket, link.status = socket, nil
		s.fromFirst(&wire.Status{Next: next, Stalled: true})
		s.fromFirst(&wire.Status{Next: next})
		if len(socket.heads) != want || want == 1 && (socket.heads[0].Round != 1 || socket.heads[0].Verify(s.fed) != nil) {
			t.Errorf("a server that needs round %d was shown %d heads, or a false one", next, len(socket.heads))
		}
	}
}

// The server expects the body next. Heads and enrolments answer a link's first Status, so no offer may precede that.
func TestNothingComesBetweenAnOfferAndItsBody(t *testing.T) {
	s, up := built(period / 2)
	up.submission.Body = []byte{1}
	link, socket := s.servers.peers[0].link, new(headSocket)
	link.socket, link.status, s.servers.entry = socket, nil, nil
	if s.step(Event{}); socket.last != nil {
		t.Fatalf("%T was sent before the Status", socket.last)
	}
	clear(s.follower.lastFollow[:])
	s.sendFirstStatus()
	if _, ok := socket.last.(*wire.Offer); !ok || len(socket.heads) != 1 {
		t.Errorf("%d heads were sent, and last of all %T", len(socket.heads), socket.last)
	}
}
