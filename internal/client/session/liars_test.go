package session

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A lateSession is a client whose next record is late, among two liars.
type lateSession struct {
	*testSession
	liars   []*peer
	stalled map[*peer]bool
}

// startLate returns a client whose next record has just become late. The liars are at those
// places in its order, and have called themselves stalled. The client asks others from the place
// after asked.
func startLate(first, second, asked int) *lateSession {
	h := &lateSession{testSession: start()}
	*h.timing, h.backups.cursor = timingFor(&federation.Federation{Period: period, Tables: federation.Factored}), asked
	h.liars = []*peer{h.servers.peers[first], h.servers.peers[second]}
	h.stalled = map[*peer]bool{h.liars[0]: true, h.liars[1]: true}
	next := h.schedule.nextRound()
	lateAt := h.schedule.deadlineOf(next).Add(next.grace)
	h.sendStatus(h.servers.peers[0])
	h.advance(lateAt.Sub(h.clock.now) - time.Second)
	for h.clock.now.Before(lateAt) {
		h.tick()
	}
	return h
}

// sendStatus takes in a server's status, if the server is connected.
func (h *lateSession) sendStatus(p *peer) {
	now := uint64(h.time.Wall.UnixMilli())
	status := &wire.Status{Standing: federation.Enrolled, Next: h.schedule.next, Stalled: h.stalled[p], Now: now}
	h.step(Event{Link: p.link, Message: status})
}

// tick lets a moment pass, in which every server that was dialled sends a Status.
func (h *lateSession) tick() {
	h.advance(100 * time.Millisecond)
	for range h.servers.peers {
		if i := slices.IndexFunc(h.servers.peers, func(p *peer) bool { return p.link != nil && !p.link.hasStatus() }); i >= 0 {
			h.sendStatus(h.servers.peers[i])
		}
	}
}

// honestFollowed returns an honest server that has been asked for the record and is still connected, or nil.
func (h *lateSession) honestFollowed() *peer {
	for _, p := range h.servers.peers {
		if p.link != nil && *h.follower.lastFollow.of(p.link) != nil && !slices.Contains(h.liars, p) {
			return p
		}
	}
	return nil
}

// A client follows three servers while a record is late, so that no liar keeps the record from it.
// Here liars come and go, and take the entry's place whenever they can.
func TestTrapLiarsCannotEndTheFetchOfALateRecord(t *testing.T) {
	for _, places := range [][2]int{{0, 1}, {0, 2}, {0, 6}, {1, 2}} {
		for asked := range federation.Size {
			h, random := startLate(places[0], places[1], asked), rand.New(rand.NewPCG(uint64(asked), 0))
			for end := h.clock.after(period / 2); h.clock.now.Before(end); h.tick() {
				if h.honestFollowed() == nil {
					t.Errorf("liars at %v, asking from %d: only they are followed", places, asked)
					break
				}
				if liar := h.liars[random.IntN(2)]; random.IntN(10) == 0 {
					h.step(Event{Link: liar.link, Err: io.EOF})
				} else {
					h.stalled[liar] = !h.stalled[liar]
					h.sendStatus(liar)
				}
			}
		}
	}
}

// Zero once stood for "has named no other number", so the six silent servers agreed with the liar.
func TestTrapOneLiarCannotGiveAClientTheNumberZero(t *testing.T) {
	a := startExpired()
	a.statusFrom(0, wire.Status{Standing: federation.Enrolled, Client: 0})
	if a.membership.number != 1 || a.entry.isUsable(a.servers.peers[0].link) {
		t.Errorf("the client's number is %d, and the liar is fit: %v", a.membership.number, a.entry.isUsable(a.servers.peers[0].link))
	}
}

// While a server owes an answer it cannot be asked for the digests. It could have the client check the
// five signatures of one brief again and again.
func TestABriefThatSettlesNothingIsCheckedOnce(t *testing.T) {
	s := start()
	s.follower.reads, s.servers.reads, s.unused = false, false, s.schedule.next+1
	s.servers.entry.hasOffer, s.servers.entry.replyBy = true, s.clock.after(s.minTurn)
	s.publish(3 * period)
	entry, m := s.servers.entry, update.NewSource(s.fed, s.log.Rounds[s.schedule.next], false).Message(nil, wire.NoDetail)
	s.fromFirst(m)
	if !s.follower.needsDigests {
		t.Fatal("the brief settled the round")
	}
	m.Brief = nil // which would cost the server its link, if the client looked
	s.fromFirst(m)
	if !entry.isOpen() {
		t.Error("the client checked a second brief")
	}
}

// After an outage the client has backed off from every honest server, for up to two periods.
// Its entry is a liar, which says that all is well and sends no record.
func TestTrapALateRecordIsAskedOfServersThatWereUnreachable(t *testing.T) {
	s := start()
	for _, p := range s.servers.peers[1:] {
		p.trouble, p.retryAt = ErrUnreachable, s.clock.now.Add(2*period)
	}
	for end := s.clock.now.Add(period + period*3/4 + time.Second); s.servers.count(s.backups.has) < MinAgreeing; s.advance(time.Second) {
		if s.clock.now.After(end) {
			t.Fatal("the record is late, and the client has asked only its entry")
		}
	}
}
