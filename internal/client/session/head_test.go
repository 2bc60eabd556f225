package session

import (
	"testing"

	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

type headSocket struct {
	nopSocket
	heads []record.Head
}

func (s *headSocket) Send(messages ...wire.Message) {
	for _, m := range messages {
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

// An offer may be sent before the link's first Status has come. The server then expects the body next.
func TestNoHeadComesBetweenAnOfferAndItsBody(t *testing.T) {
	s, socket := start(), new(headSocket)
	link := s.servers.peers[0].link
	link.socket, link.status, link.owesReply, link.replyBy = socket, nil, true, s.clock.after(s.minTurn)
	s.fromFirst(&wire.Status{Next: 1})
	if len(socket.heads) > 0 {
		t.Error("a head was sent")
	}
}
