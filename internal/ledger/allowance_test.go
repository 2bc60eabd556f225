package ledger

import (
	"math"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

func TestTheAllowanceFollowsWhatIsAdmitted(t *testing.T) {
	w := dealtLedger(t, factored, 9)
	w.pass(2, roster(3, bare(1, 2, 3), dealers(3, 3, 3), contribution(2, 3)), five...)
	w.pass(7, roster(3, bare(1, 1, 3), dealers(4, 6, 3), bare(7, 7, 3)), 1, 2)
	w.client(3).ban = federation.Excluded
	for range 2 {
		w.SetHeadroom(1)
		if named, allowed := w.Allowance(3, 7); named != 2*12+3*46 || allowed != named {
			t.Fatalf("it has named %d of %d", named, allowed)
		}
		w.refuses(errRateLimited, roster(3, bare(8, 8, 3)), 7)
		w.reload()
	}
	w.SetHeadroom(1)
	w.pass(1, roster(3, bare(9, 9, 3)), five...)
	w.pass(7, roster(3, bare(8, 8, 3)), five...)
	if w.Wants(3, 8) {
		t.Error("the allowance has not grown")
	}
	if _, allowed := w.Allowance(2, 7); allowed != math.MaxInt {
		t.Errorf("a closed round allows %d", allowed)
	}
}

// Two entries are silent. The crowd's rosters are all logged before any is answered, while a liar names absent members.
func TestTrapALiarIsHeldBackAndASuddenCrowdIsNot(t *testing.T) {
	slowtest.Mark(t)
	const crowd = 500_000
	w := openedLedger(t, factored, crowd)
	var answers []Answers
	for i, part := range slices.Collect(slices.Chunk(dealers(1, crowd, 0), batch.MaxItems)) {
		if i < 2*Headroom/batch.MaxItems {
			w.submit(roster(3, part), 7)
		}
		answers = append(answers, w.pass(1+i%5, roster(2, part)))
	}
	for _, a := range answers {
		w.submit(a, five...)
	}
	if admitted, lies := len(w.admitted(2)), len(w.round(3).Batches); admitted != crowd || lies != 128 {
		t.Errorf("%d clients are admitted, and the liar has %d rosters", admitted, lies)
	}
}
