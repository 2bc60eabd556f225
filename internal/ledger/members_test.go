package ledger

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/record"
)

// withShortAbsence returns a ledger that sweeps after every published round, and whose
// members have really enrolled: member n with secretKey(n) and invitation n.
func withShortAbsence(t *testing.T, count uint32) *testLedger {
	w := openedLedger(t, federationtest.Options{Absence: sweepsPerAbsence * 30 * time.Second}, 0)
	for n := range count {
		w.submit(enrol(w.fed.Invite(n+1).Enrol(secretKey(n+1))), 1)
	}
	return w
}

func (w *testLedger) member(n uint32) (uint32, federation.Standing) {
	return w.Lookup(secretKey(n).Public().(ed25519.PublicKey))
}

func (w *testLedger) wantStanding(n uint32, want federation.Standing) {
	w.t.Helper()
	if _, got := w.member(n); got != want {
		w.t.Fatalf("in round %d member %d has standing %d, want %d", w.NextToClose(), n, got, want)
	}
}

// publishRounds publishes some rounds, to which only those members are admitted.
func (w *testLedger) publishRounds(rounds int, present ...uint32) {
	for range rounds {
		round := w.NextToClose()
		for _, n := range present {
			id, _ := w.member(n)
			w.pass(1, roster(round, dealers(id, id, byte(round))), five...)
		}
		w.finish(round, published)
		w.reload()
	}
}

func (w *testLedger) rejoin(n uint32) Rejoin {
	return Rejoin{[]federation.RejoinRequest{federation.NewRejoinRequest(w.fed.Federation, secretKey(n), w.Ticket())}}
}

func (w *testLedger) removalVote(serial uint32) RemovalVote {
	return RemovalVote{[32]byte(w.newsrooms[0].Key), serial, w.clock.Add(time.Hour)}
}

func (w *testLedger) suspend(suspended bool, quota int) {
	n := w.newsrooms[0]
	w.submit(NewsroomVote{n.Key, n.Name, quota, suspended, n.Version + 1, w.clock.Add(time.Hour)}, five...)
}

func TestOnlyPublishedRoundsMakeAnAbsence(t *testing.T) {
	w := openedLedger(t, federationtest.Options{Absence: 40 * 30 * time.Second}, 2)
	w.Apply(w.clock.Add(1000*time.Hour), nil) // a proposer's clock, or an outage
	for range 60 {
		w.finish(w.NextToClose(), record.Verdict{Outcome: record.TooFew})
	}
	for played := 1; played <= 50; played++ {
		w.pass(1, roster(w.NextToClose(), dealers(1, 1, 0)), five...)
		w.pass(1, roster(w.NextToClose(), dealers(2, 2, 0)), 6, 7) // two liars keep nobody alive
		w.publishRounds(1)
		if w.ExpiredClients() != played/50 {
			t.Fatalf("after %d rounds, %d are away", played, w.ExpiredClients())
		}
	}
	if c, _ := w.Client(1); c.Standing != federation.Enrolled {
		t.Error("the member who took part has expired")
	}
	w.refuses(errNoEffect, roster(w.NextToClose(), dealers(2, 2, 0)), 1)
}

func TestAMemberRejoinsWithItsKeyAlone(t *testing.T) {
	w := withShortAbsence(t, 2)
	early := w.rejoin(2)
	w.refuses(errNoEffect, early, 7)
	w.publishRounds(sweepsPerAbsence+1, 1)
	w.wantStanding(2, federation.Expired)
	w.refuses(errNoEffect, early, 7)
	w.wantStanding(3, federation.Unknown)
	w.refuses(errNoEffect, w.rejoin(3), 7)
	w.refuses(errNoEffect, enrol(w.fed.Invite(2).Enrol(secretKey(2))), 7) // a replay
	if err := w.CanEnrol(w.fed.Invite(2).Enrol(secretKey(3))); err != ErrUsed {
		t.Errorf("its invitation, with another key: %v", err)
	}

	forged := w.rejoin(2)
	forged.Requests[0].Signature[0]++
	w.submit(forged, 7)
	w.refuses(errRateLimited, w.rejoin(2), 7)
	back := w.rejoin(2)
	back.Requests = slices.Repeat(back.Requests, 2)
	w.submit(back, 1)
	if w.Clients() != 2 || w.newsrooms[0].Used != 2 {
		t.Errorf("%d members have used %d invitations", w.Clients(), w.newsrooms[0].Used)
	}
	w.wantStanding(2, federation.Enrolled)
	w.refuses(errNoEffect, roster(w.NextToClose(), dealers(2, 2, 0)), 1) // one number, so one header a round

	// Two liars who could bring everyone back would use up the numbers.
	w.publishRounds(sweepsPerAbsence+1, 1)
	w.refuses(errNoEffect, back, 7)
	w.wantStanding(2, federation.Expired)
}

func TestTheTicketDependsOnEveryHeader(t *testing.T) {
	var tickets [2]federation.Ticket
	for i := range tickets {
		w := withShortAbsence(t, 2)
		w.pass(1, roster(2, dealers(1, 1, 0), dealers(2, 2, byte(i))), five...)
		w.publishRounds(1)
		tickets[i] = w.Ticket()
	}
	if tickets[0] == tickets[1] {
		t.Error("a liar can foresee the ticket")
	}
}

func TestTrapANumberOutlivesEveryKeyThatKnewItsMember(t *testing.T) {
	w := withShortAbsence(t, 2)
	w.publishRounds(sweepsPerAbsence, 1)
	last := w.NextToClose()
	w.submit(Close{Round: last}, five...)
	w.submit(Close{Round: last + 1}, five...)
	w.submit(SealingKey{2, []byte("never replaced")}, 1) // as late as can be, for a server that is behind to use it
	w.submit(VerdictVote{last, published, nil}, five...)
	w.submit(VerdictVote{last + 1, published, nil}, five...)
	w.confirm(last)
	w.confirm(last + 1)
	w.wantStanding(2, federation.Expired)
	for serial := uint32(3); ; serial++ {
		w.submit(enrol(w.fed.Invite(serial).Enrol(secretKey(serial))), 1)
		if id, _ := w.member(serial); id == 2 {
			break
		} else if c, _ := w.Client(2); !c.Key.Equal(secretKey(2).Public()) || serial > 2*quarantineRounds {
			t.Fatalf("after %d rounds, number 2 is %+v", serial, c)
		}
		w.publishRounds(1, 1)
	}
	for _, r := range w.Rounds() {
		if bytes.Equal(r.Terms.SealingKeys[0], []byte("never replaced")) {
			t.Errorf("round %d names a key that knew the number's last holder", r.Number)
		}
	}
	// A conviction falls on whoever has the number now.
	w.finish(w.NextToClose(), record.Verdict{Outcome: record.TooFew, Convicted: []uint32{2}})
	w.wantStanding(2, federation.Expired)
}

func TestAFullFederationGetsItsNumbersBack(t *testing.T) {
	w := withShortAbsence(t, 2)
	w.publishRounds(sweepsPerAbsence+1, 1)
	w.leases.size = MaxClients
	if w.CanRejoin(w.rejoin(2).Requests[0]) != ErrFull {
		t.Error("there is a number beyond the last")
	}
	w.leases.size = 2
	w.publishRounds(quarantineRounds, 1)
	w.leases.size = MaxClients
	w.submit(w.rejoin(2), 1)
	if w.leases.size != MaxClients {
		t.Errorf("%d numbers", w.leases.size)
	}
	w.wantStanding(2, federation.Enrolled)
}

func TestExpiryLiftsNoBar(t *testing.T) {
	w := withShortAbsence(t, 4)
	w.finish(2, record.Verdict{Outcome: record.Published, Convicted: []uint32{2}})
	w.submit(w.removalVote(3), five...)
	w.suspend(true, 1)
	w.publishRounds(sweepsPerAbsence + 1 + quarantineRounds)
	if w.Clients() != 0 {
		t.Fatalf("%d numbers are still leased", w.Clients())
	}
	a, key := w.changeVote(1)
	w.submit(a, five...)
	w.publishRounds(2)
	w = w.nextEra(key)
	w.refuses(errNoEffect, w.rejoin(4), 1)
	w.suspend(false, 1)
	w.suspend(false, 9000)
	for n, bar := range map[uint32]federation.Standing{2: federation.Excluded, 3: federation.Removed} {
		w.wantStanding(n, bar)
		w.refuses(errNoEffect, w.rejoin(n), 1)
		w.refuses(errNoEffect, enrol(w.fed.Invite(n).Enrol(secretKey(9))), 1)
		w.refuses(nil, w.removalVote(n), 1)
	}
	// A lowered quota removes nobody, and the places of those who are away are not free.
	w.suspend(false, 1)
	w.refuses(errNoEffect, enrol(w.fed.Invite(1).Enrol(secretKey(9))), 1)
	w.submit(w.rejoin(4), 1)
	w.wantStanding(4, federation.Enrolled)
}

func TestTrapARemovalTakesFiveAndAltersNoRound(t *testing.T) {
	w := withShortAbsence(t, 3)
	w.pass(1, roster(2, dealers(1, 2, 0)), five...)
	waiting := w.pass(1, roster(3, dealers(1, 1, 0)), 1, 2, 3, 4)
	lapsing := w.removalVote(1)
	lapsing.Expires = w.clock.Add(time.Second)
	w.submit(lapsing, 5)
	w.clock = lapsing.Expires
	w.refuses(nil, lapsing, 5)
	w.submit(w.removalVote(1), 3, 4, 6, 7, 7)
	w.submit(w.removalVote(2), 1, 2) // begun at the same time
	w.submit(RemovalVote{[32]byte{1}, 1, epoch.Add(time.Hour)}, 1)
	w.refuses(nil, w.removalVote(4), 1)
	w.refuses(errNoEffect, w.removalVote(1), 7)
	w.reload()
	w.wantStanding(1, federation.Enrolled)
	if len(w.PendingRemovals()) != 2 {
		t.Errorf("pending: %+v", w.PendingRemovals())
	}

	w.submit(w.removalVote(1), 1)
	w.reload()
	w.wantStanding(1, federation.Removed)
	w.refuses(errNoEffect, waiting, 5)
	w.wantAdmitted(2, 1, 2)
	w.wantAdmitted(3)
	if c, _ := w.Client(1); c.Key == nil {
		t.Error("its key is forgotten")
	}
	if done, open := w.Removals(), w.PendingRemovals(); len(done) != 1 || done[0].Serial != 1 || done[0].Round != 2 || len(open) != 1 || open[0].Serial != 2 {
		t.Errorf("carried %+v, pending %+v", done, open)
	}
}

func TestVotesForRemovalsAreFew(t *testing.T) {
	w := openedLedger(t, federationtest.Options{}, maxPendingVotes+1)
	for serial := uint32(1); serial <= maxPendingVotes; serial++ {
		w.submit(w.removalVote(serial), 7)
		if serial%votesPerRound == 0 {
			w.refuses(nil, w.removalVote(serial+1), 7)
			w.publishRounds(1)
		}
	}
	w.refuses(nil, w.removalVote(maxPendingVotes+1), 7)
}

func TestOnlyItsNewsroomCancelsAnInvitation(t *testing.T) {
	w := withShortAbsence(t, 2)
	cancel := func(first, last int) Cancel {
		return Cancel{federation.NewCancellation(w.fed.Federation, w.fed.NewsroomKey, first, last)}
	}
	stretched := cancel(4, 4)
	stretched.Last++
	w.refuses(errNoEffect, stretched, 7)
	w.refuses(errNoEffect, Cancel{federation.NewCancellation(w.fed.Federation, secretKey(1), 4, 4)}, 7)
	w.submit(cancel(2, 4), 7)
	w.refuses(errNoEffect, cancel(3, 4), 1)
	w.submit(w.removalVote(1), five...)
	w.reload()
	w.wantStanding(2, federation.Enrolled)
	want := []federation.InvitationState{federation.InvitationRemoved, federation.InvitationUsed, federation.InvitationCancelled, federation.InvitationCancelled, federation.InvitationUnused}
	if _, states, _ := w.InvitationStates(w.newsrooms[0].Key, 1, 5); !slices.Equal(states, want) || w.CanEnrol(w.fed.Invite(3).Enrol(secretKey(3))) != ErrCancelled {
		t.Errorf("the invitations are %v", states)
	}
	if _, _, known := w.InvitationStates(clientKey(1), 1, 5); known {
		t.Error("a stranger is told of a newsroom's invitations")
	}

	for i := range maxRanges - 1 {
		w.newsrooms[0].Cancelled = append(w.newsrooms[0].Cancelled, SerialRange{100 + 2*i, 100 + 2*i})
	}
	if _, err := w.CanCancel(cancel(6, 6).Cancellation); !errors.Is(err, ErrTooManyRanges) {
		t.Errorf("one span too many: %v", err)
	}
	if needed, err := w.CanCancel(cancel(5, 6).Cancellation); !needed {
		t.Errorf("a longer span: %v", err)
	}
	w.suspend(true, w.newsrooms[0].Quota)
	w.refuses(errNoEffect, cancel(5, 5), 1)
}
