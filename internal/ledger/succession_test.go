package ledger

import (
	"bytes"
	"crypto/sha256"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

func (w *testLedger) changeVote(seat int) (ChangeVote, *federation.ServerKey) {
	key, change := w.fed.Newcomer(seat, federationtest.Addresses{})
	return ChangeVote{change, w.clock.Add(time.Hour)}, key
}

func (w *testLedger) successionSignature(server int) SuccessionSignature {
	s, _ := w.Succession()
	return SuccessionSignature{[64]byte(w.fed.SignSuccession(w.fed.Key(server), s))}
}

// reload has the ledger go on from its own snapshot.
func (w *testLedger) reload() {
	w.t.Helper()
	before := w.Snapshot()
	w.Ledger = must.Get(Restore(w.fed.Federation, before))
	if !bytes.Equal(w.Snapshot(), before) {
		w.t.Fatal("the snapshot changed")
	}
}

// nextEra returns the ledger of the next era, before its first block.
func (w *testLedger) nextEra(key *federation.ServerKey) *testLedger {
	s, _ := w.Succession()
	s.Signatures = [federation.Size][]byte{}
	fed := w.fed.Succeeded(s, key)
	return &testLedger{must.Get(NewEra(fed.Federation, w.NextEraSnapshot())), w.t, fed, w.clock}
}

func TestOnlyOneOfTwoChangesCarries(t *testing.T) {
	newTestLedger(t, factored).refuses(nil, ChangeVote{federation.Change{Period: time.Second, MinCrowd: 1}, epoch.Add(time.Hour)}, 1) // no rounds yet
	w := openedLedger(t, factored, 3)
	a, _ := w.changeVote(1)
	b, _ := w.changeVote(2)
	for _, e := range []ChangeVote{a, {federation.Change{Period: time.Hour, MinCrowd: 9}, a.Expires}} {
		if signed, err := Parse(w.fed.Federation, Sign(w.fed.Federation, w.fed.Key(1), e)); !reflect.DeepEqual(signed.Statement, e) {
			t.Errorf("it was read back as %+v: %v", signed.Statement, err)
		}
	}
	w.submit(a, 1, 2, 3, 4, 4)
	w.submit(b, 3, 4, 5, 6)
	w.reload()
	w.refuses(errNoEffect, ChangeVote{a.Change, a.Expires.Add(time.Second)}, 1)
	if p := w.ChangeMotions(); len(p) != 2 || !slices.Equal(p[0].Servers, []int{1, 2, 3, 4}) || !slices.Equal(p[1].Servers, []int{3, 4, 5, 6}) {
		t.Fatalf("pending: %+v", p)
	}
	w.Apply(w.clock, slices.Concat(from(b, 7), from(a, seven...)))
	if s, _ := w.Succession(); !s.Equal(b.Change) || s.First != 4 || len(w.ChangeMotions()) > 0 {
		t.Errorf("carried: %+v", s)
	}
}

func TestVotesForChangesLapseAndAreFew(t *testing.T) {
	w := openedLedger(t, factored, 0)
	a, _ := w.changeVote(1)
	w.submit(a, 1, 2, 3)
	w.clock = a.Expires
	w.refuses(nil, a, 1)
	a.Expires = w.clock.Add(time.Hour)
	w.submit(a, 6, 7)
	if len(w.ChangeMotions()) != 1 || len(w.ChangeMotions()[0].Servers) != 2 {
		t.Errorf("two liars revived old votes: %+v", w.ChangeMotions())
	}
	for range maxPendingChanges - 1 {
		a.MinCrowd++
		w.submit(a, 7)
	}
	a.MinCrowd++
	w.refuses(nil, a, 7)
	a.Card = w.fed.Server(2)
	w.refuses(nil, a, 1) // the federation would not take it
}

func TestAnEraEndsAndTheNextStartsFromItsSnapshot(t *testing.T) {
	for _, o := range []federationtest.Options{factored, whole} {
		w := openedLedger(t, o, 3)
		for n := 1; n <= 2; n++ {
			w.submit(Move{w.fed.Moved(n, federationtest.Addresses{Client: "new.example:1"}).Server(n).Addresses}, n)
		}
		size := w.round(3).Terms.Capacity
		w.sizer.demand, w.unused = 4*size, [2]byte{7, 208} // as a jam under an earlier program would have left them
		a, key := w.changeVote(1)
		a.Period = time.Minute
		w.submit(a, five...)
		w.reload()
		w.refuses(errNoEffect, w.successionSignature(1), 1) // the rounds are not over

		if r := w.finish(2, published); !r.Next.None() || !w.round(4).InNextEra() || w.Frozen() {
			t.Fatalf("round 2 is %+v", r)
		}
		w.refuses(errNoEffect, Close{Round: 4}, 1)
		w.refuses(errNoEffect, roster(4, dealers(1, 1, 'a')), 1)
		verdict := record.Verdict{Outcome: record.Published, Participants: 2, Convicted: []uint32{3}}
		w.submit(Close{Round: 3}, five...)
		w.submit(VerdictVote{3, verdict, nil}, five...)
		w.confirm(3)
		w.reload()

		// Nothing that would be lost is taken now, but the last round can still be published.
		w.clock = w.clock.Add(time.Hour)
		w.refuses(nil, Enrol{[]federation.Enrolment{w.fed.Invite(9).Enrol(secretKey(9))}}, 1)
		w.refuses(nil, SealingKey{2, []byte("key")}, 1)
		w.submit(Published{3}, five...)
		w.refuses(errNoEffect, w.successionSignature(2), 1)
		for _, n := range five {
			w.submit(w.successionSignature(n), n)
			w.reload()
		}
		w.refuses(errNoEffect, w.successionSignature(1), 1)
		s, _ := w.Succession()
		if _, err := w.fed.NextEra(s); err != nil || s.SnapshotHash != sha256.Sum256(w.NextEraSnapshot()) {
			t.Fatalf("%v, or the snapshot has changed", err)
		}

		next := w.nextEra(key)
		if _, err := NewEra(next.fed.Federation, w.Snapshot()); err == nil {
			t.Error("started from a snapshot with rounds")
		}
		if _, err := Parse(next.fed.Federation, Sign(w.fed.Federation, w.fed.Key(2), SealingKey{1, []byte{2}})); err == nil {
			t.Error("an old sealing key can be replayed")
		}
		if c, _ := next.Client(3); next.Clients() != 3 || c.Standing != federation.Excluded || next.CanEnrol(w.fed.Invite(1).Enrol(secretKey(9))) != ErrUsed {
			t.Error("the members did not carry on")
		}
		if moves := next.Moves(); moves[0].Version != 0 || moves[1].Version != 2 {
			t.Errorf("moves: %+v", moves)
		}
		next.submit(SealingKey{1, []byte("fresh")}, 1, 2, 3, 4, 5, 6)
		next.reload()
		next.Apply(next.clock.Add(time.Minute/2), nil)
		if len(next.Rounds()) > 0 {
			t.Fatal("it did not wait a period for the seventh key")
		}
		next.clock = next.clock.Add(time.Minute)
		next.Apply(next.clock, nil)
		four, five := next.round(4), next.round(5)
		if four.Verdict.Outcome != record.Opening || five.Next.Deadline.Sub(four.Next.Deadline) != time.Minute || four.Next.Capacity != size ||
			string(four.Next.SealingKeys[1]) != "fresh" || four.Next.SealingKeys[6] != nil {
			t.Errorf("it opened with %+v and %+v", four, five)
		}
		all := w.nextEra(key)
		all.submit(SealingKey{1, []byte("fresh")}, seven...)
		if len(all.Rounds()) == 0 {
			t.Error("it waits although it has seven keys")
		}
	}
}

func TestAnEraSnapshotWithAKeyTwice(t *testing.T) {
	w := openedLedger(t, factored, 2)
	w.succession, w.clients.edit(0).key = &federation.Succession{First: 4}, w.clients.edit(1).key
	if _, err := NewEra(w.fed.Federation, w.NextEraSnapshot()); err == nil {
		t.Error("an era began from it")
	}
}

func TestASnapshotWithAnImpossibleChange(t *testing.T) {
	w := openedLedger(t, factored, 0)
	w.succession = &federation.Succession{First: 4}
	if _, err := Restore(w.fed.Federation, w.Snapshot()); err == nil {
		t.Error("restored")
	}
}
