package session

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Its first choice is a paused server, whose link is still starting. Its entry was taken as better than none.
func TestAClientWithAUsableEntryHasItsNumber(t *testing.T) {
	now := time.Unix(1, 0)
	paused, working := new(peer), new(peer)
	paused.link = &Link{peer: paused, openedAt: now}
	working.link = &Link{peer: working, openedAt: now, status: &wire.Status{Standing: federation.Enrolled, Client: 7}}
	e := entryChooser{
		timing: &timing{shortTimeout: time.Second}, clock: &clock{now: now}, membership: new(membership),
		servers: &serverPool{peers: []*peer{paused, working}, entry: working.link},
	}
	if e.choose(); !e.hasUsable() || e.membership.number != 7 {
		t.Errorf("usable: %v, with the number %d", e.hasUsable(), e.membership.number)
	}
}
