package session

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// Each message here is right in everything but one thing.

// A client that believed a false record would send a published post again, and so
// give it away.
func TestRecordNeedsFiveCosignatures(t *testing.T) {
	for _, signers := range [][]int{{1, 2, 3, 4}, {1, 2, 3, 4, 5}} {
		s := start()
		want := s.schedule.next
		s.fromFirst(update.NewSource(s.fed, s.log.Sign(s.log.Record(), signers...), false).Message(nil, wire.Posts))
		if believed := s.schedule.next > want; believed != (len(signers) >= federation.Quorum) {
			t.Errorf("signed by %v: believed is %v", signers, believed)
		}
	}
}

// receipted returns a testSession that has built a claim, and the receipts that any servers could give for it.
func receipted() (*testSession, *upload, func(servers ...int) *wire.Receipt) {
	s, up := built(period / 2)
	up.startAt = s.clock.after(period / 4)
	return s, up, func(servers ...int) *wire.Receipt {
		m := &wire.Receipt{Round: up.round.number}
		for _, n := range servers {
			m.Add(n, up.expected[n-1].Stands)
		}
		return m
	}
}

// An entry that could make a client believe a false receipt could censor it.
func TestSavingNeedsFiveReceipts(t *testing.T) {
	for _, signers := range [][]int{{1, 2, 3, 4}, {1, 2, 3, 4, 5}} {
		s, r, signed := receipted()
		r.firstServer = s.servers.peers[0]
		s.fromFirst(signed(signers...))
		if r.hasReceipt != (len(signers) >= federation.Quorum) {
			t.Errorf("signed by %v: saved is %v", signers, r.hasReceipt)
		}
	}
}

func TestNothingIsTakenOutOfTurn(t *testing.T) {
	s, r, signed := receipted()
	s.fromFirst(signed(1, 2, 3, 4, 5))
	if r.hasReceipt {
		t.Error("a receipt was taken before any offer")
	}
	s.fromFirst(&wire.UploadReply{Round: r.round.number, Reply: wire.Undealt})
	if r.count(unasked) < federation.Size {
		t.Error("an answer was taken before any offer")
	}
	r.firstServer = s.servers.peers[0]
	later := signed(1, 2, 3, 4, 5)
	later.Round += 2
	s.fromFirst(later)
	if r.hasReceipt {
		t.Error("a receipt was taken under the number of another round")
	}
	s.servers.connect(s.servers.peers[1])
	s.step(Event{Link: s.servers.peers[1].link, Message: signed(1, 2, 3, 4, 5)})
	if r.hasReceipt {
		t.Error("a server was heard before it had sent a Status")
	}
}

func TestAServerThatSendsNonsenseIsLeft(t *testing.T) {
	_, r, _ := receipted()
	for name, m := range map[string]wire.Message{
		"a round":   &wire.Update{Round: r.round.number, Brief: []byte("nonsense"), Detail: wire.Posts},
		"a request": &wire.Follow{},
	} {
		s, r, _ := receipted()
		link := s.servers.entry
		r.firstServer = link.peer
		s.fromFirst(m)
		if link.isOpen() {
			t.Errorf("%s: the link is still open", name)
		}
	}
}

// A server that is asked for digests gains nothing by sending the brief again.
func TestABriefAloneIsNotAwaitedWhenDigestsAre(t *testing.T) {
	s := start()
	*s.follower.lastFollow.of(s.servers.entry) = &wire.Follow{From: s.schedule.next, Detail: wire.Digests}
	if s.follower.expects(s.servers.entry, &wire.Update{Round: s.schedule.next}) || !s.follower.expects(s.servers.entry, &wire.Update{Round: s.schedule.next, Detail: wire.Digests}) {
		t.Error("want only the update with digests")
	}
}

func TestNoPartIsTakenInARoundBetweenErasOrOfAnOldOne(t *testing.T) {
	s := start()
	terms := s.schedule.round(s.schedule.next).terms
	s.schedule.learnTerms(&record.Record{Number: 7})
	if s.schedule.round(9) != nil {
		t.Error("a round was started without terms")
	}
	s.schedule.fed = s.log.Federation.Replaced(1, 13).Federation
	s.schedule.learnTerms(&record.Record{Number: 9, Next: terms})
	if s.schedule.round(11) != nil {
		t.Error("a round of the old era was started")
	}
	s.schedule.learnTerms(&record.Record{Number: 11, Next: terms})
	if s.schedule.round(13) == nil {
		t.Error("a round of the new era was not")
	}
}

func TestAServerThatDoesNotKnowTheClientIsNotFollowed(t *testing.T) {
	s := start()
	l := s.servers.connect(s.servers.peers[1])
	l.status = &wire.Status{Standing: federation.Unknown}
	s.follower.follow(l)
	if *s.follower.lastFollow.of(l) != nil {
		t.Error("it was sent a Follow")
	}
}

// Otherwise a number's new holder would find the old one's claims under it.
func TestADealingServesOnlyItsNumber(t *testing.T) {
	s := start()
	s.dealer.onDealt(5, s.membership.number)
	s.dealer.newest.stands = true
	before := s.dealer.serves(6)
	if s.membership.number++; !before || s.dealer.serves(6) {
		t.Errorf("it serves the old number: %v, and the new: %v", before, s.dealer.serves(6))
	}
}

// A reply that comes a round late must not end the wait for the next.
func TestOnlyTheKeysThatAreWantedAreLookedAt(t *testing.T) {
	s := start()
	s.fromFirst(&wire.Keys{Round: 2})
	s.dealer.keysHash[0]++
	s.step(Event{})
	if s.fromFirst(&wire.Keys{Round: 3}); !s.dealer.mayBringKeys(s.servers.entry) {
		t.Error("the client no longer waits for its entry's keys")
	}
}

// Otherwise any liar with a link could make the client fetch the digests.
func TestOnlyTheReplyEndsAnInquiry(t *testing.T) {
	s := start()
	entry, other := s.servers.entry, s.servers.connect(s.servers.peers[1])
	other.status = entry.status
	m := s.publish(3 * period)
	s.follower.inquiry = &inquiry{entry, m, must.Get(update.Verify(s.fed, m, nil)), s.clock.after(period)}
	s.step(Event{Link: other, Message: &wire.Attendance{Round: m.Round}})
	if s.fromFirst(&wire.Attendance{Round: m.Round - 1}); s.follower.inquiry == nil {
		t.Error("the inquiry has ended")
	}
}

func TestAServerThatAsksForABodyTooLateIsLeft(t *testing.T) {
	s, up := built(time.Second)
	up.submission.Body = []byte{1}
	link := s.servers.entry
	s.step(Event{})
	s.advance(time.Second)
	if s.fromFirst(&wire.UploadReply{Round: up.round.number, Reply: wire.Send}); link.isOpen() {
		t.Error("the link is open, though its server expects a body")
	}
}
