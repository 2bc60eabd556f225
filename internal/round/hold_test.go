package round

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

var testFed = federationtest.New(federationtest.Options{})

// emptyLog has a ledger in which nobody is enrolled.
type emptyLog struct{ Log }

func (emptyLog) View(f func(*ledger.Ledger)) { f(ledger.New(testFed.Federation)) }

// bareHost is server 7, with no peers, disk or archive.
func bareHost() *Host {
	return newHost(Config{Federation: testFed.Federation, Scheduler: new(wait.Scheduler), Log: emptyLog{}}, 7)
}

func TestKeepJoinsPartsOfOneSubmissionOnly(t *testing.T) {
	seeds := new(submission.Seeds)
	part := func(hash byte, seeds *submission.Seeds) Holding {
		return Holding{Held: submission.Held{Header: &submission.Header{Client: 1}, Seeds: seeds}, hash: [32]byte{hash}}
	}
	for name, test := range map[string]struct{ old, added, want Holding }{
		"the seeds stay":                {part(1, seeds), part(1, nil), part(1, seeds)},
		"the seeds are added":           {part(1, nil), part(1, seeds), part(1, seeds)},
		"another header's seeds go":     {part(1, seeds), part(2, nil), part(2, nil)},
		"another header's are replaced": {part(1, new(submission.Seeds)), part(2, seeds), part(2, seeds)},
	} {
		r := &Round{held: map[uint32]*Holding{1: &test.old}}
		r.storeHolding(test.added)
		if got, want := r.held[1], test.want; got.hash != want.hash || got.Seeds != want.Seeds {
			t.Errorf("%s: got %+v, want %+v", name, *got, want)
		}
	}
}

func TestWhatAPeerHasAnnouncedSparesItOnlyThatForward(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Manager{h: bareHost(), rounds: map[uint64]*Round{}}
		for n := uint64(5); n <= 6; n++ {
			s.rounds[n] = &Round{Host: s.h, Number: n, Alive: t.Context(), Undecided: t.Context()}
		}
		r, next := s.rounds[5], s.rounds[6]
		// Nobody is enrolled here, so 0 is the only number in range.
		held, unknown := receipt.SubmissionID{Client: 0, Header: [32]byte{1}}, receipt.SubmissionID{Client: 1, Header: [32]byte{1}}
		s.BlockApplied([]ledger.Signed{{From: 1, Statement: ledger.Holdings{Round: r.Number, Submissions: []receipt.SubmissionID{held, unknown}}}})
		if r.peerNeeds(1, held) {
			t.Error("the peer is sent what it holds")
		}
		if !r.peerNeeds(2, held) || !r.peerNeeds(1, receipt.SubmissionID{Header: [32]byte{2}}) || !next.peerNeeds(1, held) {
			t.Error("its announcement counted for another peer, header or round")
		}
		if !r.peerNeeds(1, unknown) {
			t.Error("a client that does not exist was remembered")
		}
		r.Go(func() { r.serveFeed(context.Background(), 1, nil) })
		synctest.Wait()
		if !r.peerNeeds(1, held) {
			t.Error("its announcement outlasted its restart")
		}
	})
}

func TestWhileNoRoundRunsAnyForwardCountsAsOne(t *testing.T) {
	s := &Manager{h: bareHost()}
	if cost := s.ForwardCost(&wire.Forward{Attachment: make([]byte, 1<<20)}); cost != 1 {
		t.Errorf("it counts as %d", cost)
	}
}

// The client's last admission is to the round after, so the ledger no longer tells of the round before.
func TestTheRoundBeforeIsRememberedOnceTheLedgerHasMovedOn(t *testing.T) {
	admitted := func(header byte) map[uint32]bucketPosition {
		return map[uint32]bucketPosition{1: {bucket: &Bucket{Submissions: []receipt.SubmissionID{{Client: 1, Header: [32]byte{header}}}}}}
	}
	h := &Holding{Held: submission.Held{Header: &submission.Header{Client: 1}}}
	h.Header.Salt[0] = 'a'
	for name, test := range map[string]struct {
		before map[uint32]bucketPosition
		want   bool
	}{
		"its own was admitted":     {admitted('a'), true},
		"none was":                 {map[uint32]bucketPosition{}, true},
		"the other's was":          {admitted('b'), false},
		"the server has restarted": {nil, false},
	} {
		r := &Round{Number: 5, admittedBefore: test.before}
		if got := r.mayFollowAdmission(h, receipt.Admission{Round: 6}); got != test.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
