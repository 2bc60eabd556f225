package order

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// Five disks are lost. Two servers still hold the whole log, and all seven are running and
// connected. Nobody lies. The five have no marks, so the log waits for three of their operators.
func TestTheLogComesBackFromTwoDisks(t *testing.T) {
	t.Parallel()
	slowtest.Mark(t)
	c := startedCluster(t, all...)
	c.commitUntilPruned(1, all...)
	height := c.freeze(all...)
	for _, s := range []int{3, 4, 5, 6, 7} {
		c.wipe(s)
	}
	c.unlinked.Store(false)
	c.start(3, 4, 5, 6, 7)
	c.wantNoVote(3, 4, 5, 6, 7)
	c.resume(5, 6, 7)
	for began := time.Now(); c.node(1).Status().Height <= height+1; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 2*replyTimeout {
			t.Fatalf("no block for %v; server 7 says: %v", 2*replyTimeout, c.node(7).Status().Err)
		}
	}
}
