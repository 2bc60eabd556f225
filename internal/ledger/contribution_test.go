package ledger

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/record"
)

func contributions(first, last int, header byte) []receipt.SubmissionID {
	return members(receipt.Contributor(first), receipt.Contributor(last), header)
}

func TestContributionIsAdmittedAsAClientIs(t *testing.T) {
	w := openedLedger(t, factored, 2)
	w.submit(Holdings{2, slices.Concat(contributions(7, 7, 'a'), members(1, 1, 0))}, 1, 2, 3, 4)
	w.submit(Holdings{2, contributions(7, 7, 'b')}, 7)
	w.restore()
	w.refuses(errNoEffect, Holdings{2, contributions(7, 7, 'b')}, 4) // one header from each
	w.refuses(errNoEffect, Holdings{2, contributions(0, 0, 'a')}, 5)
	w.refuses(errNoEffect, Holdings{2, contributions(8, 8, 'a')}, 5)
	if got := w.admitted(2); len(got) > 0 {
		t.Fatalf("four holdings admitted %v", got)
	}
	want := slices.Concat(members(1, 1, 0), contributions(7, 7, 'a'))
	w.submit(Holdings{2, want}, 5)
	w.restore()
	w.refuses(errNoEffect, Holdings{2, contributions(7, 7, 'a')}, 6) // admitted already
	if got := w.admitted(2); !slices.Equal(got, want) {
		t.Errorf("admitted %v", got)
	}

	w = openedLedger(t, whole, 2)
	w.refuses(errNoEffect, Holdings{2, contributions(1, 7, 0)}, 1)
}

// With only hostile clients and the two liars' contributions, the liars know every coin.
func TestTrapRoundNeedsThreeServersContributions(t *testing.T) {
	w := openedLedger(t, factored, 10)
	w.submit(Holdings{2, slices.Concat(members(1, 10, 0), contributions(6, 7, 'a'))}, five...)
	w.submit(Holdings{2, contributions(6, 7, 'b')}, seven...)
	w.submit(Holdings{2, contributions(1, 1, 0)}, 1, 2, 3, 4)
	if w.round(2).EnoughContributions() {
		t.Errorf("%v are enough", w.admitted(2))
	}
	w.submit(Holdings{2, contributions(1, 1, 0)}, 5)
	if !w.round(2).EnoughContributions() {
		t.Error("three are not enough")
	}
}

func TestContributorIsNoClient(t *testing.T) {
	if first := receipt.Contributor(1); first/8 <= MaxClients/8+1 {
		t.Errorf("a vote's bitmap reaches the number %d", first)
	}
	w := openedLedger(t, factored, 0)
	// No such vote parses. The ledger would pay it no heed if one did.
	w.decide(w.rounds[2], record.Verdict{Outcome: record.TooFew, Convicted: []uint32{receipt.Contributor(1)}})
	w.numClosed++
	// With no clients the quota is at its least, and this is the dearest way to spend it.
	for n := range 7 {
		w.submit(Holdings{3, contributions(n+1, n+1, 0)}, five...)
	}
	if _, enrolled := w.Client(receipt.Contributor(1)); enrolled || !slices.Equal(w.admitted(3), contributions(1, 7, 0)) {
		t.Errorf("admitted %v", w.admitted(3))
	}
}
