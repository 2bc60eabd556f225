package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// linkQueues are small models of some entries' queues. Servers 6 and 7 lie, and take no forward from them.
type linkQueues struct {
	entries []int
	limit   int
	each    time.Duration // that a link takes for a forward
	waiting [federation.Size + 1][federation.Size + 1]int
}

// add queues a push, and reports whether there was room.
func (q *linkQueues) add(w *testCluster, from, to int, push func()) bool {
	waiting := &q.waiting[from][to]
	if to >= 6 || *waiting >= q.limit {
		if !slices.Contains(w.lostTo[from], to) {
			w.lostTo[from] = append(w.lostTo[from], to)
		}
		return false
	}
	*waiting++
	w.after(time.Duration(*waiting)*q.each, func() { *waiting--; push() })
	return true
}

// handMade returns a member's submission. The member's own program sends none.
func (w *testCluster) handMade(member *client, round uint64, previous submission.Name) *upload {
	member.restart(4 * period)
	u, terms := &upload{client: member, previous: previous}, w.rounds[round].Terms
	draft := w.kind.forge(u, round, terms, false)
	u.Submission, u.roots, u.seeds = draft.Seal(terms.SealingKeys), draft.Roots, draft.Seeds
	w.recordUpload(u)
	return u
}

// burst has the first members upload at once at each of the entries, in round 4. Servers 6 and 7 try to abort it.
func (w *testCluster) burst(members int, q *linkQueues) record.Verdict {
	w.queues, w.lostTo = q, map[int][]int{}
	w.drops = func(from, _ int, m wire.Message) bool { _, vouch := m.(*wire.Vouch); return vouch && from >= 6 }
	w.edits = func(r *serverRun, statement ledger.Statement) (withheld bool) {
		e, ok := statement.(ledger.Close)
		if ok && r.number >= 6 {
			r.submitUnchecked(ledger.Stall(e))
		}
		return ok && r.number >= 6
	}
	for _, member := range w.clients[:members] {
		u := w.handMade(member, 4, member.lastHeader)
		w.at(w.rounds[4].Terms.Deadline.Add(-period*8/10), func() {
			for _, entry := range q.entries {
				conn := member.dial(w.servers[entry-1])
				conn.Send(&wire.Offer{Header: u.Header.Bytes()})
				conn.Send(&wire.Packets{Sealed: u.Packets[:]})
			}
		})
	}
	return w.awaitRound(4)
}

func TestABurstOfMembersAtOneEntryAbortsNoRound(t *testing.T) {
	slowtest.Mark(t)
	for name, members := range map[string]int{"it fits in the queues": 4, "it does not": 12} {
		t.Run(name, func(t *testing.T) {
			q := &linkQueues{entries: []int{1}, limit: 8, each: period / 50}
			if members > q.limit {
				knownbug.Mark(t, "entry-burst")
			}
			playQuiet(t, "", federation.Factored, 20, 2, func(w *testCluster) {
				v := w.burst(members, q)
				w.require(v.Outcome == record.Published, "progress: the round is %v", v.Outcome)
			})
		})
	}
}
