package session

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/receipt"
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

// offered returns a testSession whose session has sent its entry a header, and the
// receipts that any servers could sign for it.
func offered() (*testSession, *upload, func(signers ...int) *wire.Receipt) {
	s := start()
	r := s.uploader.uploadTo(s.schedule.next)
	r.submissionID = receipt.SubmissionID{Client: 9, Header: [32]byte{1}}
	return s, r, func(signers ...int) *wire.Receipt {
		tree := receipt.NewTree(s.fed, r.round.number, 0, []receipt.SubmissionID{r.submissionID})
		var signatures [federation.Size][]byte
		for _, n := range signers {
			signatures[n-1] = tree.Sign(s.log.Federation.Key(n))
		}
		return &wire.Receipt{Round: r.round.number, Bytes: tree.Receipt(0, signatures).Bytes()}
	}
}

// An entry that could make a client believe a false receipt could censor it.
func TestReceiptNeedsFiveSignatures(t *testing.T) {
	for _, signers := range [][]int{{1, 2, 3, 4}, {1, 2, 3, 4, 5}} {
		s, r, signed := offered()
		r.firstServer = s.servers.peers[0]
		s.fromFirst(signed(signers...))
		if r.hasReceipt != (len(signers) >= federation.Quorum) {
			t.Errorf("signed by %v: saved is %v", signers, r.hasReceipt)
		}
	}
}

func TestNothingIsTakenOutOfTurn(t *testing.T) {
	s, r, signed := offered()
	s.fromFirst(signed(1, 2, 3, 4, 5))
	if r.hasReceipt {
		t.Error("a receipt was taken before any offer")
	}
	s.fromFirst(&wire.OfferReply{Round: r.round.number, Reply: wire.Admitted})
	if slices.Contains(r.saysAdmitted[:], true) {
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
	_, r, _ := offered()
	for name, m := range map[string]wire.Message{
		"a round":   &wire.Update{Round: r.round.number, Brief: []byte("nonsense"), Detail: wire.Posts},
		"a receipt": &wire.Receipt{Round: r.round.number, Bytes: []byte("nonsense")},
		"a request": &wire.Follow{},
	} {
		s, r, _ := offered()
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
	s.schedule.learnTerms(9, record.Terms{})
	if s.schedule.round(9) != nil {
		t.Error("a round was started without terms")
	}
	s.schedule.fed = s.log.Federation.Replaced(1, 13).Federation
	s.schedule.learnTerms(11, terms)
	if s.schedule.round(11) != nil {
		t.Error("a round of the old era was started")
	}
	s.schedule.learnTerms(13, terms)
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
