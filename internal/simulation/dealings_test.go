package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// Servers 1 and 2 get one dealing of a member, and the other five another, which is admitted. It then claims under both.
func TestAServerThatHoldsAMembersOtherDealingRepairsTheAdmittedOne(t *testing.T) {
	slowtest.Mark(t)
	playQuiet(t, "", federation.Factored, 4, 2, func(w *testCluster) {
		member := w.takeOver(0)
		other, admitted := w.forge(&upload{client: member}, 4, false), w.forge(&upload{client: member}, 4, false)
		w.giveOnlyTo(other, 1, 2)
		w.runUntil(w.now.Add(period / 10))
		member.uploadAt(w.servers[2], admitted, "packet", 0, 1)
		w.wantEveryone(4)
		w.giveOnlyTo(w.forge(&upload{client: member, under: other}, 5, false), 1, 2, 7)
		w.runUntil(w.now.Add(period / 10))
		bare := w.forge(&upload{client: member, under: admitted}, 5, false)
		member.uploadAt(w.servers[0], bare, "MAC", 3, 4, 5, 6)
		w.require(w.awaitRound(5).Participants == 4 && w.admits(5, bare), "progress: the repaired roots do not admit a bare claim")
	})
}

// A member deals, and is silent while five servers are rebuilt in turn. They are all the holders of one root.
func TestASilentClientsRootsOutlastRebuildingServersInTurn(t *testing.T) {
	slowtest.Mark(t)
	playQuiet(t, "", federation.Factored, 4, 2, func(w *testCluster) {
		member := w.takeOver(0)
		for i, s := range w.servers[:5] {
			s.rebuild()
			w.awaitRound(5 + 2*i)
		}
		round := uint64(len(w.bulletin) + 1)
		member.uploadAt(w.servers[0], w.forge(&upload{client: member, under: w.sent(member, 3)}, round, false), "")
		v := w.awaitRound(int(round))
		w.require(v.Outcome == record.Published && v.Participants == 4, "progress: the round is %v, with %d", v.Outcome, v.Participants)
		w.require(w.sent(w.clients[1], round).Header.Dealing == w.sent(w.clients[1], 3).Header.Dealing, "a rebuilt server has made a client deal again")
	})
}

// Everyone posts, and no receipt comes. One client's upload never arrives. The checker sees what each makes of that.
func TestAttendanceSettlesARoundWithoutReceipts(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("it runs one task at a time, and is slow under the race detector")
	}
	playWidening(t, "", 150, func(w *testCluster, k *factoredTables) {
		k.Shape.Width, k.WidenAbove = 128, 0
		w.drops = func(_, _ int, m wire.Message) bool { _, is := m.(*wire.Receipts); return is }
		w.unheard = func(c *client, _ int) bool { return c.number == 1 }
		w.begin()
		w.require(w.awaitRound(2).Count == 149, "the script has not kept just one post out")
		w.unheard = nil
		w.runUntil(w.now.Add(period / 10))
		w.require(slices.ContainsFunc(w.eventLog, func(line string) bool { return strings.Contains(line, "asked for attendance") }), "nobody has asked")
		for _, c := range w.clients {
			w.require(len(c.run.outbox.Posts()) > 0 == (c.number == 1), "promise 2: client %d has not settled the round", c.number)
		}
	})
}
