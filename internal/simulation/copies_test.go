package simulation

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
)

// Two copies of a folder upload at server 6, for rounds 4 and 5. It gives the first header to servers 1 and 2, and
// the second to 3 and 4, before round 4 closes. Servers 6 and 7 hold both, and name server 5 as absent.
func TestTwoLiarsGetNoHeadersOfTwoCopiesAdmitted(t *testing.T) {
	slowtest.Mark(t)
	for name, oneIsDown := range map[string]bool{"all are up": false, "server 5 is down": true} {
		t.Run(name, func(t *testing.T) {
			playQuiet(t, "", federation.Factored, 8, 2, func(w *testCluster) {
				if oneIsDown {
					w.servers[4].gone = true
					w.servers[4].crash(0)
					w.kind.(*factoredTables).liarsCommit = "true" // false products beside a dead server would be a third fault
				}
				w.servers[5].fault, w.servers[6].fault, w.honestRate = lies, lies, 1
				member := w.takeOver(0)
				first := w.forge(&upload{client: member, previous: member.lastHeader}, 4, false)
				second := w.forge(&upload{client: member, previous: member.lastHeader}, 5, false)
				w.runUntil(w.rounds[4].Terms.Deadline.Add(-3 * time.Second))
				for i, u := range []*upload{first, second} {
					member.uploadAt(w.servers[5], u, "packet", [][]int{{2, 3, 4}, {0, 1}}[i]...)
					w.runUntil(w.now.Add(time.Second))
					for _, liar := range w.servers[5:] {
						liar.run.submitUnchecked(ledger.Close{Round: u.Header.Round, Absent: 0b10000})
					}
				}
				v := w.awaitRound(5)
				w.require(w.admits(4, first) || w.admits(5, second), "the script has got neither header admitted")
				w.require(!w.admits(4, first) || !w.admits(5, second), "promise 4: the headers of both copies are admitted")
				w.require(v.Outcome == record.Published, "progress: round 5 is %v", v.Outcome)
			})
		})
	}
}
