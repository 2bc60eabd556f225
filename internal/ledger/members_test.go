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
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/record"
)

// forgetful returns a world that sweeps after every published round, and whose
// members have really enrolled: member n with secretKey(n) and invitation n.
func forgetful(t *testing.T, count uint32) *world {
	w := opened(t, federationtest.Options{Absence: sweeps * 30 * time.Second}, 0)
	for n := range count {
		w.say(enrol(w.fed.Invite(n+1).Enrol(secretKey(n+1))), 1)
	}
	return w
}

func (w *world) member(n uint32) (uint32, federation.Standing) {
	return w.Lookup(secretKey(n).Public().(ed25519.PublicKey))
}

func (w *world) stands(n uint32, want federation.Standing) {
	w.t.Helper()
	if _, got := w.member(n); got != want {
		w.t.Fatalf("in round %d member %d has standing %d, want %d", w.NextToClose(), n, got, want)
	}
}

// pass publishes some rounds, to which only those members are admitted.
func (w *world) pass(rounds int, present ...uint32) {
	for range rounds {
		round := w.NextToClose()
		for _, n := range present {
			id, _ := w.member(n)
			w.say(Holdings{round, members(id, id, byte(round))}, five...)
		}
		w.finish(round, published)
		w.reload()
	}
}

func (w *world) returning(n uint32) Rejoin {
	return Rejoin{[]federation.RejoinRequest{federation.NewRejoinRequest(w.fed.Federation, secretKey(n), w.Ticket())}}
}

func (w *world) removal(serial uint32) RemovalVote {
	return RemovalVote{[32]byte(w.newsrooms[0].Key), serial, w.clock.Add(time.Hour)}
}

func (w *world) suspend(suspended bool, quota int) {
	n := w.newsrooms[0]
	w.say(NewsroomVote{n.Key, n.Name, quota, suspended, n.Version + 1, w.clock.Add(time.Hour)}, five...)
}

func TestOnlyPublishedRoundsMakeAnAbsence(t *testing.T) {
	w := opened(t, federationtest.Options{Absence: 40 * 30 * time.Second}, 2)
	w.Apply(w.clock.Add(1000*time.Hour), nil) // a proposer's clock, or an outage
	for range 60 {
		w.finish(w.NextToClose(), record.Verdict{Outcome: record.TooFew})
	}
	for played := 1; played <= 50; played++ {
		w.say(Holdings{w.NextToClose(), members(1, 1, 0)}, five...)
		w.say(Holdings{w.NextToClose(), members(2, 2, 0)}, 6, 7) // two liars keep nobody alive
		w.pass(1)
		if w.ExpiredClients() != played/50 {
			t.Fatalf("after %d rounds, %d are away", played, w.ExpiredClients())
		}
	}
	if c, _ := w.Client(1); c.Standing != federation.Enrolled {
		t.Error("the member who took part has expired")
	}
	w.refuses(errNoEffect, Holdings{w.NextToClose(), members(2, 2, 0)}, 1)
}

func TestAMemberRejoinsWithItsKeyAlone(t *testing.T) {
	w := forgetful(t, 2)
	early := w.returning(2)
	w.refuses(errNoEffect, early, 7)
	w.pass(sweeps+1, 1)
	w.stands(2, federation.Expired)
	w.refuses(errNoEffect, early, 7)
	w.stands(3, federation.Unknown)
	w.refuses(errNoEffect, w.returning(3), 7)
	w.refuses(errNoEffect, enrol(w.fed.Invite(2).Enrol(secretKey(2))), 7) // a replay
	if err := w.CanEnrol(w.fed.Invite(2).Enrol(secretKey(3))); err != ErrUsed {
		t.Errorf("its invitation, with another key: %v", err)
	}

	forged := w.returning(2)
	forged.Requests[0].Signature[0]++
	w.say(forged, 7)
	w.refuses(errQuota, w.returning(2), 7)
	back := w.returning(2)
	back.Requests = slices.Repeat(back.Requests, 2)
	if w.say(back, 1); w.Clients() != 2 || w.newsrooms[0].Used != 2 {
		t.Errorf("%d members have used %d invitations", w.Clients(), w.newsrooms[0].Used)
	}
	w.stands(2, federation.Enrolled)
	w.refuses(errNoEffect, Holdings{w.NextToClose(), members(2, 2, 0)}, 1) // one number, so one header a round

	// Two liars who could bring everyone back would use up the numbers.
	w.pass(sweeps+1, 1)
	w.refuses(errNoEffect, back, 7)
	w.stands(2, federation.Expired)
}

func TestTheTicketDependsOnEveryHeader(t *testing.T) {
	var tickets [2]federation.Ticket
	for i := range tickets {
		w := forgetful(t, 2)
		w.say(Holdings{2, append(members(1, 1, 0), members(2, 2, byte(i))...)}, five...)
		w.pass(1)
		tickets[i] = w.Ticket()
	}
	if tickets[0] == tickets[1] {
		t.Error("a liar can foresee the ticket")
	}
}

// A server takes a packet on a chain that its sealing key knows without looking at the signature.
func TestTrapANumberOutlivesEveryKeyThatKnewItsMember(t *testing.T) {
	w := forgetful(t, 2)
	w.pass(sweeps, 1)
	last := w.NextToClose()
	w.say(Close{last}, five...)
	w.say(Close{last + 1}, five...)
	w.say(SealingKey{2, []byte("never replaced")}, 1) // as late as can be, for a server that is behind to use it
	w.say(VerdictVote{last, published}, five...)
	w.say(VerdictVote{last + 1, published}, five...)
	w.stands(2, federation.Expired)
	for serial := uint32(3); ; serial++ {
		w.say(enrol(w.fed.Invite(serial).Enrol(secretKey(serial))), 1)
		if id, _ := w.member(serial); id == 2 {
			break
		} else if c, _ := w.Client(2); !c.Key.Equal(secretKey(2).Public()) || serial > 2*quarantine {
			t.Fatalf("after %d rounds, number 2 is %+v", serial, c)
		}
		w.pass(1, 1)
	}
	for _, r := range w.Rounds() {
		if bytes.Equal(r.Terms.SealingKeys[0], []byte("never replaced")) {
			t.Errorf("round %d names a key that knew the number's last holder", r.Number)
		}
	}
	// A conviction falls on whoever has the number now.
	w.finish(w.NextToClose(), record.Verdict{Outcome: record.TooFew, Convicted: []uint32{2}})
	w.stands(2, federation.Expired)
}

func TestAFullFederationGetsItsNumbersBack(t *testing.T) {
	w := forgetful(t, 2)
	w.pass(sweeps+1, 1)
	full := append(slices.Clone(w.leases), make([]lease, MaxClients-2)...)
	few := w.leases
	if w.leases = full; w.CanRejoin(w.returning(2).Requests[0]) != ErrFull {
		t.Error("there is a number beyond the last")
	}
	w.leases = few
	w.pass(quarantine, 1)
	w.leases = append(w.leases, full[2:]...)
	if w.say(w.returning(2), 1); len(w.leases) != MaxClients {
		t.Errorf("%d numbers", len(w.leases))
	}
	w.stands(2, federation.Enrolled)
}

func TestExpiryLiftsNoBar(t *testing.T) {
	w := forgetful(t, 4)
	w.finish(2, record.Verdict{Outcome: record.Published, Convicted: []uint32{2}})
	w.say(w.removal(3), five...)
	w.suspend(true, 1)
	if w.pass(sweeps + 1 + quarantine); w.Clients() != 0 {
		t.Fatalf("%d numbers are still lent", w.Clients())
	}
	a, key := w.amendment(1)
	w.say(a, five...)
	w.pass(2)
	w = w.heir(key)
	w.refuses(errNoEffect, w.returning(4), 1)
	w.suspend(false, 1)
	w.suspend(false, 9000)
	for n, bar := range map[uint32]federation.Standing{2: federation.Excluded, 3: federation.Removed} {
		w.stands(n, bar)
		w.refuses(errNoEffect, w.returning(n), 1)
		w.refuses(errNoEffect, enrol(w.fed.Invite(n).Enrol(secretKey(9))), 1)
		w.refuses(nil, w.removal(n), 1)
	}
	// A lowered quota removes nobody, and the places of those who are away are not free.
	w.suspend(false, 1)
	w.refuses(errNoEffect, enrol(w.fed.Invite(1).Enrol(secretKey(9))), 1)
	w.say(w.returning(4), 1)
	w.stands(4, federation.Enrolled)
}

func TestTrapARemovalTakesFiveAndAltersNoRound(t *testing.T) {
	w := forgetful(t, 3)
	w.say(Holdings{2, members(1, 2, 0)}, five...)
	w.say(Holdings{3, members(1, 1, 0)}, 1, 2, 3, 4)
	lapsing := w.removal(1)
	lapsing.Expires = w.clock.Add(time.Second)
	w.say(lapsing, 5)
	w.clock = lapsing.Expires
	w.refuses(nil, lapsing, 5)
	w.say(w.removal(1), 3, 4, 6, 7, 7)
	w.say(w.removal(2), 1, 2) // begun at the same time
	w.say(RemovalVote{[32]byte{1}, 1, epoch.Add(time.Hour)}, 1)
	w.refuses(nil, w.removal(4), 1)
	w.refuses(errNoEffect, w.removal(1), 7)
	w.reload()
	if w.stands(1, federation.Enrolled); len(w.PendingRemovals()) != 2 {
		t.Errorf("pending: %+v", w.PendingRemovals())
	}

	w.say(w.removal(1), 1)
	w.reload()
	w.stands(1, federation.Removed)
	w.refuses(errNoEffect, Holdings{3, members(1, 1, 0)}, 5)
	if c, _ := w.Client(1); c.Key == nil || !slices.Equal(w.admitted(2), members(1, 2, 0)) || !slices.Equal(w.admitted(3), []receipt.Member{}) {
		t.Errorf("admitted %v, then %v", w.admitted(2), w.admitted(3))
	}
	if done, open := w.Removals(), w.PendingRemovals(); len(done) != 1 || done[0].Serial != 1 || done[0].Round != 2 || len(open) != 1 || open[0].Serial != 2 {
		t.Errorf("carried %+v, pending %+v", done, open)
	}
}

func TestVotesForRemovalsAreFew(t *testing.T) {
	w := opened(t, federationtest.Options{}, maxMotions+1)
	for serial := uint32(1); serial <= maxMotions; serial++ {
		if w.say(w.removal(serial), 7); serial%motionsPerRound == 0 {
			w.refuses(nil, w.removal(serial+1), 7)
			w.pass(1)
		}
	}
	w.refuses(nil, w.removal(maxMotions+1), 7)
}

func TestOnlyItsNewsroomCancelsAnInvitation(t *testing.T) {
	w := forgetful(t, 2)
	cancel := func(first, last int) Cancel {
		return Cancel{federation.NewCancellation(w.fed.Federation, w.fed.NewsroomKey, first, last)}
	}
	stretched := cancel(4, 4)
	stretched.Last++
	w.refuses(errNoEffect, stretched, 7)
	w.refuses(errNoEffect, Cancel{federation.NewCancellation(w.fed.Federation, secretKey(1), 4, 4)}, 7)
	w.say(cancel(2, 4), 7)
	w.refuses(errNoEffect, cancel(3, 4), 1)
	w.say(w.removal(1), five...)
	w.reload()
	w.stands(2, federation.Enrolled)
	want := []federation.InvitationState{federation.InvitationRemoved, federation.InvitationUsed, federation.InvitationCancelled, federation.InvitationCancelled, federation.InvitationUnused}
	if _, fates, _ := w.InvitationStates(w.newsrooms[0].Key, 1, 5); !slices.Equal(fates, want) || w.CanEnrol(w.fed.Invite(3).Enrol(secretKey(3))) != ErrCancelled {
		t.Errorf("the invitations are %v", fates)
	}
	if _, _, known := w.InvitationStates(clientKey(1), 1, 5); known {
		t.Error("a stranger is told of a newsroom's invitations")
	}

	for i := range maxSpans - 1 {
		w.newsrooms[0].Cancelled = append(w.newsrooms[0].Cancelled, Span{100 + 2*i, 100 + 2*i})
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
