package ledger

import (
	"testing"

	"github.com/lanternwall/lanternwall/internal/batch"
)

// after returns client 1's item, as made just after the one of that name.
func after(previous byte, items []batch.Item) []batch.Item {
	items[0].Previous = bare(1, 1, previous)[0].Name
	return items
}

// Two copies of a folder made the claim of round 2. The only honest passes of their next claims are of different servers.
func TestTrapCopiesAreNotAdmittedInTurn(t *testing.T) {
	for _, first := range []uint64{3, 4} {
		for _, oneFolder := range []bool{false, true} {
			w := dealtLedger(t, factored, 1)
			previous := map[bool]byte{false: 2, true: 3}[oneFolder]
			answers := map[uint64]Answers{
				3: w.pass(6, roster(3, after(2, bare(1, 1, 3))), 6, 7),
				4: w.pass(6, roster(4, after(previous, bare(1, 1, 4))), 6, 7),
			}
			second := 3 + 4 - first
			w.submit(answers[first], 1)
			w.reload()
			w.submit(answers[second], 2)
			if w.wantAdmitted(first, 1); (len(w.admitted(second)) == 1) != oneFolder || w.PassedPending(second, 6) {
				t.Errorf("one folder: %v; after round %d, round %d admits %v", oneFolder, first, second, w.admitted(second))
			}
			w.refuses(errNoEffect, roster(first, bare(1, 1, 5)), 1)
		}
	}
}

func TestAnAdmissionToTheLaterRoundDoesNotHideTheRoundBefore(t *testing.T) {
	w := dealtLedger(t, factored, 1)
	w.pass(1, roster(4, bare(1, 1, 4)), five...)
	w.reload()
	w.pass(1, roster(3, after(1, bare(1, 1, 3))), five...)
	w.wantAdmitted(3)
}

func TestACopyIsAdmittedAfterARoundWithoutItsTwin(t *testing.T) {
	w := dealtLedger(t, factored, 1)
	w.pass(1, roster(4, after(1, bare(1, 1, 4))), five...)
	w.wantAdmitted(4, 1)
}

func TestTrapACopyIsNotOwedBesideAbsentServers(t *testing.T) {
	w := dealtLedger(t, factored, 1)
	w.pass(6, roster(3, after(2, dealers(1, 1, 3))), 1, 6, 7)
	w.pass(6, roster(4, after(2, dealers(1, 1, 4))), 2, 6, 7)
	w.submit(Close{4, 0b11000}, five...)
	w.submit(Close{3, 0b11000}, five...)
	w.wantAdmitted(3, 1)
	w.wantAdmitted(4)
}
