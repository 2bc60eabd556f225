package simulation

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
)

// Three rounds have aborted for a fallen crowd, so the fourth is opened. Server 1 cannot read the first of them.
func TestADamagedIndexCausesNoFalseVerdict(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("it runs one task at a time, and is slow under the race detector")
	}
	playQuiet(t, "members who come and go", federation.Factored, 28, 2, func(w *testCluster) {
		failedReads := 0
		w.damagedLeaf = func(server int, round uint64) bool {
			if server != 1 || round != 4 || len(w.bulletin) < 10 || w.now.After(w.rounds[10].Terms.Deadline.Add(2*time.Second)) {
				return false
			}
			failedReads++
			return true
		}
		w.edits = func(r *serverRun, statement ledger.Statement) (withheld bool) {
			if vote, ok := statement.(ledger.VerdictVote); ok && vote.Round == 10 && vote.Verdict.Outcome == record.TooFew {
				t.Errorf("server %d voted that too few took part", r.number)
			}
			return false
		}
		for n := 4; n <= 10; n += 2 {
			w.await("the round before is out", func() bool { return len(w.bulletin) >= n })
			for _, c := range w.clients[4:] {
				c.restart(w.rounds[n].Terms.Deadline.Sub(w.now))
			}
		}
		const few, full = "too_few 4", "published 28"
		if w.wantRounds(few, full, few, full, few, full, "published 4"); failedReads == 0 {
			t.Error("the damage was never met")
		}
	})
}
