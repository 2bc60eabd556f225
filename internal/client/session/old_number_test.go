package session

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A dormantQueue made its last header for round 1.
type dormantQueue struct{ Queue }

func (dormantQueue) Unsent() uint64 { return 2 }

// The entry was taken as better than none. Its ledger has stood still since before the member expired.
func TestAnExpiredMemberMakesNoHeaderOnAStalledEntrysWord(t *testing.T) {
	const round, oldNumber = 7, 3
	times, c, pool := &timing{long: true, lag: 1}, &clock{now: time.Unix(1, 0)}, new(serverPool)
	m := &membership{timing: times, clock: c, number: oldNumber, confirmed: true}
	d := &dealer{timing: times, membership: m}
	u := uploader{
		timing: times, clock: c, membership: m, servers: pool, dealer: d,
		schedule:  &schedule{timing: times, clock: c, next: round},
		entry:     &entryChooser{timing: times, clock: c, membership: m, servers: pool},
		clockSync: &clockSync{timing: times, clock: c, servers: pool},
		copies:    &copyFinder{timing: times, clock: c, membership: m, servers: pool, dealer: d, fed: new(federation.Federation), queue: dormantQueue{}},
	}
	hear := func(status wire.Status) *Link {
		p := &peer{server: len(pool.peers) + 1}
		p.link = &Link{peer: p, openedAt: c.now, status: &status}
		pool.peers = append(pool.peers, p)
		m.onStatus(p.link)
		u.copies.onStatus(p.link)
		return p.link
	}
	stalled := hear(wire.Status{Standing: federation.Enrolled, Client: oldNumber, Next: round - 1, Stalled: true})
	for range MinAgreeing {
		pool.entry = hear(wire.Status{Standing: federation.Expired, Next: round})
	}
	r := &pendingRound{number: round}
	if u.isTimeToBuild(r) {
		t.Fatal("it builds though its entry calls it expired")
	}
	if pool.entry = stalled; u.isTimeToBuild(r) {
		t.Error("it makes the round's one header with its old number, though three servers call it expired")
	}
	hear(wire.Status{Standing: federation.Enrolled, Client: oldNumber, Next: round})
	if pool.entry = hear(wire.Status{Standing: federation.Enrolled, Client: oldNumber, Next: round}); u.isTimeToBuild(r) {
		t.Error("it makes that header on the word of two liars")
	}
	for i, p := range pool.peers[1 : 1+MinAgreeing] { // they take the member back
		pool.entry, p.link.status = p.link, &wire.Status{Standing: federation.Enrolled, Client: oldNumber + 1, Next: round}
		m.onStatus(p.link)
		if u.copies.onStatus(p.link); u.isTimeToBuild(r) != (i+1 == MinAgreeing) {
			t.Errorf("with %d reports of its new number, it builds: %v", i+1, u.isTimeToBuild(r))
		}
	}
}
