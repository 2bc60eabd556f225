package ledger

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/whole/table"
	"github.com/lanternwall/lanternwall/record"
)

var whole = federationtest.Options{Tables: federation.Whole}

func TestEveryCapacityHasATable(t *testing.T) {
	if got := table.ShapeFor(federation.MaxCapacity).Capacity; got != federation.MaxCapacity {
		t.Errorf("the largest table is for %d", got)
	}
}

// capacities returns the capacity of each round, from round 2, if the rounds have so many posts.
func capacities(t *testing.T, o federationtest.Options, posts []int) (list []int) {
	w := openedLedger(t, o, 0)
	for i, count := range posts {
		r := w.finish(uint64(i)+2, record.Verdict{Outcome: record.Published, Participants: 50_000, Count: count})
		if list = append(list, r.Terms.Capacity); r.Terms.Chance != record.Certain {
			t.Errorf("round %d has the chance %d", r.Number, r.Terms.Chance)
		}
	}
	return list
}

func TestNoLoadGrowsATableBeyondItsCapacityOrMakesPostsTakeTurns(t *testing.T) {
	o := federationtest.Options{Tables: federation.Whole, Ceiling: 2000}
	for _, posts := range []int{1000, 1400, 1401, 4000, 50_000} {
		if got := capacities(t, o, slices.Repeat([]int{posts}, 10)); !slices.Equal(got, slices.Repeat([]int{1000}, 10)) {
			t.Errorf("%d posts a round: capacities %v", posts, got)
		}
	}
}

func TestAQuietTableShrinksAndGrowsBackAtOnce(t *testing.T) {
	o := federationtest.Options{Tables: federation.Whole, QuietCapacity: 10}
	got := capacities(t, o, append(slices.Repeat([]int{3}, 20), 12, 13, 500, 4000, 0, 0, 0, 0))
	if want := []int{10, 10, 10, 10, 13, 500, 1000, 1000, 750}; !slices.Equal(got[19:], want) {
		t.Errorf("capacities %v, want %v from the twentieth", got, want)
	}
}

func TestRoundWithoutACountRepeatsTheDemand(t *testing.T) {
	w := openedLedger(t, federationtest.Options{Tables: federation.Whole, QuietCapacity: 10}, 0)
	w.finish(2, record.Verdict{Outcome: record.Published, Participants: 9000, Count: 900})
	for n := uint64(3); n < 8; n++ {
		if next := w.finish(n, record.Verdict{Outcome: record.TooFew}).Next; next.Capacity != 1000 {
			t.Fatalf("after round %d: capacity %d", n, next.Capacity)
		}
	}
}

func TestNoVerdictOnAWholeTableLeavesPostsOut(t *testing.T) {
	for _, v := range []record.Verdict{{Outcome: record.Overfull, Count: 1}, {Outcome: record.Published, Count: 1, Unrecovered: 1}} {
		closedLedgerOf(t, whole).refuses(errNoEffect, VerdictVote{Round: 2, Verdict: v}, 1)
	}
}
