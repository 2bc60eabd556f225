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

// An urgentSession is a client that will have no receipt for its next round, among two liars.
type urgentSession struct {
	*testSession
	liars   []*peer
	stalled map[*peer]bool
	cutOff  time.Time // of the round after
	dials   int
}

func (h *urgentSession) Dial(*Link, int) Socket { h.dials++; return nopSocket{} }

// startUrgent returns a client whose next record has just become urgent. The liars are at those
// places in its order, and have called themselves stalled. The client asks others from the place
// after asked.
func startUrgent(first, second, asked int) *urgentSession {
	h := &urgentSession{testSession: start()}
	h.servers.network, *h.timing, h.backups.cursor = h, timingFor(period, federation.Factored), asked
	h.liars = []*peer{h.servers.peers[first], h.servers.peers[second]}
	h.stalled = map[*peer]bool{h.liars[0]: true, h.liars[1]: true}
	next := h.schedule.round(h.schedule.next + 1)
	next.urgentWindow, h.cutOff = h.longTimeout, h.schedule.cutOffOf(next)
	h.sendStatus(h.servers.peers[0])
	h.advance(h.cutOff.Sub(h.clock.now) - h.longTimeout - time.Second)
	for h.clock.now.Before(h.cutOff.Add(-h.longTimeout)) {
		h.tick()
	}
	return h
}

// sendStatus takes in a server's status, if the server is connected.
func (h *urgentSession) sendStatus(p *peer) {
	now := uint64(h.time.Wall.UnixMilli())
	status := &wire.Status{Standing: federation.Enrolled, Next: h.schedule.next, Stalled: h.stalled[p], Now: now}
	h.step(Event{Link: p.link, Message: status})
}

// tick lets a moment pass, in which every server that was dialled sends a Status.
func (h *urgentSession) tick() {
	h.advance(100 * time.Millisecond)
	for range h.servers.peers {
		if i := slices.IndexFunc(h.servers.peers, func(p *peer) bool { return p.link != nil && !p.link.hasStatus() }); i >= 0 {
			h.sendStatus(h.servers.peers[i])
		}
	}
}

// honestFollowed returns an honest server that has been asked for the record and is still connected, or nil.
func (h *urgentSession) honestFollowed() *peer {
	for _, p := range h.servers.peers {
		if p.link != nil && *h.follower.lastFollow.of(p.link) != nil && !slices.Contains(h.liars, p) {
			return p
		}
	}
	return nil
}

// A client that has missed a round follows three servers until the next cut-off, so that no liar decides in
// which round its post goes again. Here liars come and go, and take the entry's place whenever they can.
func TestTrapLiarsCannotEndAnUrgentFetch(t *testing.T) {
	for _, places := range [][2]int{{0, 1}, {0, 2}, {0, 6}, {1, 2}} {
		for asked := range federation.Size {
			h, random := startUrgent(places[0], places[1], asked), rand.New(rand.NewPCG(uint64(asked), 0))
			for ; h.clock.now.Before(h.cutOff); h.tick() {
				if h.honestFollowed() == nil {
					t.Errorf("liars at %v, asking from %d: only they are followed, %v before the cut-off",
						places, asked, h.cutOff.Sub(h.clock.now))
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

// A connection can break with no fault of its server's, as when a liar brings news that the server has moved.
func TestAnUrgentFetchReplacesEachLostLinkButAsksNobodyTwice(t *testing.T) {
	h := startUrgent(0, 6, 5)
	h.stalled[h.liars[0]] = false // so that the client has a fit entry, and looks for no other
	h.sendStatus(h.liars[0])
	for lost := range federation.Quorum {
		h.tick()
		p := h.honestFollowed()
		if p == nil {
			t.Fatalf("after losing %d honest servers, the client follows only the liars", lost)
		}
		h.step(Event{Link: p.link, Err: io.EOF})
	}
	dials := h.dials
	h.tick()
	if h.dials != dials || h.honestFollowed() != nil {
		t.Error("having lost every honest server, the client asks one again")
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
	s.servers.entry.exchange, s.servers.entry.offeredAt = offerSent, s.clock.now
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
