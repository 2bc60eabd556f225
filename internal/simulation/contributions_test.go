package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// The random schedules do not reach this, because a round with so few contributions has stalled there.
func TestNothingIsOpenedWithOnlyTwoContributions(t *testing.T) {
	slowtest.Mark(t)
	playQuiet(t, "the others never reach the log", federation.Factored, 4, 2, func(w *testCluster) {
		w.edits = func(r *serverRun, statement ledger.Statement) (withheld bool) {
			e, ok := statement.(ledger.Holdings)
			if !ok {
				return false
			}
			e.Submissions = slices.DeleteFunc(slices.Clone(e.Submissions), func(m receipt.SubmissionID) bool {
				server, contributes := receipt.ContributorOf(m.Client)
				return contributes && server > federation.Faulty
			})
			if len(e.Submissions) > 0 {
				r.submitUnchecked(e)
			}
			return true
		}
		w.await("rounds go by", func() bool { return len(w.bulletin) > 7 })
		if !slices.ContainsFunc(w.eventLog, func(line string) bool { return strings.Contains(line, "too few contributions") }) {
			t.Error("no round had too few contributions")
		}
	})
}
