package session

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// An unusedQueue has made no header.
type unusedQueue struct{ Queue }

func (unusedQueue) Unsent() uint64 { return 0 }

func TestANewcomerMakesNoHeaderWithALyingEntrysNumber(t *testing.T) {
	const round, right, wrong = 7, 3, 4
	times, c, pool := &timing{long: true, lag: 1}, &clock{now: time.Unix(1, 0)}, new(serverPool)
	m := &membership{timing: times, clock: c}
	d := &dealer{timing: times, membership: m}
	u := uploader{
		timing: times, clock: c, membership: m, servers: pool, dealer: d,
		schedule:  &schedule{timing: times, clock: c, next: round},
		entry:     &entryChooser{timing: times, clock: c, membership: m, servers: pool},
		clockSync: &clockSync{timing: times, clock: c, servers: pool},
		copies:    &copyFinder{timing: times, clock: c, membership: m, servers: pool, dealer: d, fed: new(federation.Federation), queue: unusedQueue{}},
	}
	for i, number := range []uint32{right, right, right, wrong} { // the last is the entry
		p := &peer{server: i + 1}
		p.link = &Link{peer: p, openedAt: c.now, status: &wire.Status{Standing: federation.Enrolled, Client: number, Next: round}}
		pool.peers, pool.entry = append(pool.peers, p), p.link
		m.onStatus(p.link)
		u.copies.onStatus(p.link)
	}
	if m.assumeNumber(pool.entry.status.Client); u.isTimeToBuild(&pendingRound{number: round}) && m.number != right {
		t.Error("it makes the round's one header with its entry's number, though three servers give another")
	}
}
