package session

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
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
			if adrift {
				knownbug.Mark(t, "adrift-in-a-stall")
			}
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
