package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// stallOrNothing has servers 6 and 7 vouch for no round, and vote that each has stalled.
func (w *testCluster) stallOrNothing() {
	w.drops = func(from, _ int, m wire.Message) bool { _, vouch := m.(*wire.Vouch); return vouch && from >= 6 }
	w.edits = func(r *serverRun, statement ledger.Statement) (withheld bool) {
		e, ok := statement.(ledger.Close)
		if ok && r.number >= 6 {
			r.submitUnchecked(ledger.Close{Round: e.Round, Absent: ledger.AllAbsent})
		}
		return ok && r.number >= 6
	}
}

// Members upload at once at server 1, whose links take a fiftieth of a period for each item. Servers 6 and 7 take
// no batch from it, and try to abort the round.
func TestABurstOfMembersAtOneEntryAbortsNoRound(t *testing.T) {
	slowtest.Mark(t)
	for _, members := range []int{4, 12} {
		playQuiet(t, fmt.Sprint(members), federation.Factored, 20, 2, func(w *testCluster) {
			w.stallOrNothing()
			silent := w.drops
			w.drops = func(from, to int, m wire.Message) bool {
				b, ok := m.(*wire.Batch)
				if ok && from == 1 {
					w.servers[0].run.sleep(time.Duration(len(w.rosters[b.Hash].Items)) * period / 50)
				}
				return silent(from, to, m) || ok && from == 1 && to >= 6
			}
			for _, member := range w.clients[:members] {
				member.restart(4 * period)
				u := w.forge(&upload{client: member, previous: member.lastHeader}, 4, false)
				w.at(w.rounds[4].Terms.Deadline.Add(-period*8/10), func() { member.uploadAt(w.servers[0], u, "") })
			}
			w.wantEveryone(20)
		})
	}
}
