package ledger

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/record"
)

func TestASharedListKeepsItsItems(t *testing.T) {
	var list, shared paged[int]
	var model, sharedModel []int
	r := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		shared, sharedModel = list.share(), slices.Clone(model)
		for range r.IntN(min(len(model), 2*pageSize) + 1) {
			list.pop()
			model = model[:len(model)-1]
		}
		for range r.IntN(2 * pageSize) {
			model = append(model, r.Int())
			i := r.Uint32N(list.push(model[len(model)-1]) + 1)
			*list.edit(i)++
			model[i]++
		}
		for p, want := range map[*paged[int]][]int{&list: model, &shared: sharedModel} {
			var got []int
			for i := range p.size {
				got = append(got, *p.at(i))
			}
			if !slices.Equal(got, want) || len(p.pages) != (len(want)+pageSize-1)/pageSize {
				t.Fatalf("%d items in %d pages differ from the %d that it should have", len(got), len(p.pages), len(want))
			}
		}
	}
}

func TestEveryMemberIsFoundAndNoStranger(t *testing.T) {
	const members = 3*pageSize + 1
	w := openedLedger(t, factored, members)
	for range 2 {
		for n := uint32(1); n <= 2*members; n++ {
			number, _ := w.Lookup(clientKey(n))
			member, used := w.memberWithInvitation(0, n)
			if n <= members && (number != n || member != n-1) || used != (n <= members) || !used && number != 0 {
				t.Fatalf("key %d has number %d, and its invitation member %d (%v)", n, number, member, used)
			}
		}
		w.reload()
	}
}

func TestOnlyTheLatelyPresentTakeRoom(t *testing.T) {
	const clients = pageSize + 10
	w := dealtLedger(t, factored, clients)
	w.finish(3, published)
	w.pass(1, roster(4, dealers(5, 6, 4)), five...)
	end := 2 + uint64(submission.Life(w.fed.Period))
	for n := uint64(4); n < end; n++ {
		if w.recents.size != clients {
			t.Fatalf("before round %d, only %d are kept", n, w.recents.size)
		}
		w.finish(n, published)
	}
	if w.recents.size != 2 {
		t.Errorf("%d are kept", w.recents.size)
	}
	w.wantDealing(5, end, 4)
	w.wantDealing(6, end, 4)
}

func TestStandingDealingsComeInSlices(t *testing.T) {
	w := dealtLedger(t, factored, numbersPerScan+1)
	first, next := w.StandingDealings(0)
	rest, end := w.StandingDealings(next)
	if len(first) != numbersPerScan || end != 0 || !slices.Equal(rest, []ClientsDealing{{numbersPerScan + 1, Dealing{dealingHash(numbersPerScan+1, 2), 2}}}) {
		t.Errorf("it gave %d, then %d, and goes on at %d", len(first), len(rest), end)
	}
	if w.Stands(numbersPerScan+2*pageSize, rest[0].Hash) {
		t.Error("a dealing stands for a number that nobody has")
	}
}

func TestSizeAndScaleFollowTheMembers(t *testing.T) {
	empty, w := openedLedger(t, factored, 0), openedLedger(t, factored, 100)
	if grown := len(w.Snapshot()) - len(empty.Snapshot()); w.Size() != grown {
		t.Errorf("the size is %d, and the members take %d", w.Size(), grown)
	}
	for numbers, want := range map[uint32]int{149_999: 1, 150_000: 2, 450_000: 4, MaxClients: 4} {
		if w.leases.size = numbers; w.Scale() != want {
			t.Errorf("with %d numbers the scale is %d", numbers, w.Scale())
		}
	}
}

// A liar could otherwise name every absent member, with a false dealing for each.
func TestTrapAnEntrysQuotaStopsGrowingAtTheLargestCrowd(t *testing.T) {
	w := openedLedger(t, factored, 0)
	w.leases.size = MaxClients
	if quota := w.rosterQuota(w.unclosedRound(2)); quota < record.MaxCrowd || quota > record.MaxCrowd*6/5 {
		t.Errorf("the quota is %d", quota)
	}
}

func TestTrapAnOvercrowdedRoundIsNotOpened(t *testing.T) {
	for _, c := range []struct {
		beyond, fullEntries int
		stalled             bool
	}{{0, 2, false}, {1, 0, true}, {0, 3, true}} {
		w := openedLedger(t, factored, 1)
		w.pass(7, roster(2, dealers(1, uint32(c.beyond), 2), contribution(7, 2)), five...)
		r := w.unclosedRound(2)
		r.buckets = append(r.buckets, slices.Repeat([][]submission.Ref{make([]submission.Ref, 256)}, record.MaxCrowd/256)...)
		for entry := 1; entry <= 3; entry++ {
			last := &tally{Batch: Batch{Entry: entry, Items: batch.MaxItems}}
			if entry > c.fullEntries {
				last.Items--
			}
			r.tallies = append(r.tallies, &tally{Batch: Batch{Entry: entry, Items: record.MaxCrowd - batch.MaxItems}}, last)
		}
		w.submit(Close{Round: 2}, five...)
		if v := w.round(2).Verdict; (v != nil && v.Outcome == record.Stalled) != c.stalled {
			t.Errorf("%+v: the verdict is %+v", c, v)
		}
	}
}

// checkDeferred defers a snapshot, and returns what checks that it still writes the ledger as it is now.
func (w *testLedger) checkDeferred() func() {
	want, write := w.Snapshot(), w.DeferSnapshot()
	return func() {
		var got bytes.Buffer
		if must.Get(0, write(&got)); !bytes.Equal(got.Bytes(), want) {
			w.t.Fatal("a deferred snapshot differs from one that was taken at once")
		}
	}
}

func TestADeferredSnapshotOutlastsSweepsAndRejoins(t *testing.T) {
	w := withShortAbsence(t, 3)
	for range sweepsPerAbsence + quarantineRounds + 3 {
		defer w.checkDeferred()()
		w.publishRounds(1, 1)
	}
	defer w.checkDeferred()()
	w.submit(w.rejoin(3), 1)
	w.finish(w.NextToClose(), record.Verdict{Outcome: record.TooFew, Convicted: []uint32{1}})
}

type longestWrite int

func (w *longestWrite) Write(p []byte) (int, error) {
	*w = max(*w, longestWrite(len(p)))
	return len(p), nil
}

func TestALargeSnapshotIsNeverWholeInMemory(t *testing.T) {
	w, longest := openedLedger(t, factored, 40_000), longestWrite(0)
	if must.Get(0, w.DeferSnapshot()(&longest)); int(longest) > w.Size()/2 {
		t.Errorf("%d bytes were written at once", longest)
	}
}

func TestAKeyOfAnotherLengthIsUnknown(t *testing.T) {
	if err := openedLedger(t, factored, 1).CanEnrol(federation.Enrolment{}); err != errUnknownNewsroom {
		t.Error(err)
	}
}
