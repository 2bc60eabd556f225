package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// awaitAudit starts the cluster, and returns the first round that can no longer be given up. That takes
// five Audited with whole tables, and the verdict with factored ones. The script must keep
// its tags from being opened.
func (w *testCluster) awaitAudit() uint64 {
	w.begin()
	audited := func(r ledger.View) bool { return w.round(r.Number).audited }
	w.await("a round is audited", func() bool { return slices.ContainsFunc(w.rounds, audited) })
	return uint64(slices.IndexFunc(w.rounds, audited))
}

func (w *testCluster) opensTags(m wire.Message) bool {
	share, ok := m.(*wire.Share)
	return w.opensTexts(m) || ok && w.tellsOfPosts(int(share.Step))
}

// Servers 4 and 5 get no client's submission, and no share. The other five audit the round. Then 6
// and 7 are gone for good, and the rest are restarted, so that no fragment is left in any memory.
func TestAnAuditedRoundWaitsAndComesOutWithFiveHonestServers(t *testing.T) {
	slowtest.Mark(t)
	for seed := 1; seed <= 4; seed++ { // both kinds of table
		playScript(t, seed, func(w *testCluster) {
			w.servers[3].noClients, w.servers[4].noClients = true, true
			w.drops = func(_, to int, m wire.Message) bool {
				_, share := m.(*wire.Share)
				_, roots := m.(*wire.Roots)
				_, fragment := m.(*wire.Fragment)
				_, fetched := m.(*wire.Data)
				return w.opensTags(m) || (to == 4 || to == 5) && (share || roots || fragment || fetched || w.hasClientSeeds(m))
			}
			waiting := w.awaitAudit()
			w.runUntil(w.now.Add(3 * period))
			w.require(!w.rounds[waiting].Ended() && (w.rounds[waiting].Verdict == nil || w.fed.Tables == federation.Factored), "round %d has not waited", waiting)
			for _, s := range w.servers[5:] {
				s.fault, s.gone = dies, true
			}
			w.heal()
			w.await("the round is out", func() bool { return len(w.bulletin) > int(waiting) })
			outcome := w.bulletin[waiting].Outcome
			w.require(outcome == record.Published, "round %d is %v", waiting, outcome)
		})
	}
}

func TestFiveOperatorsEndARoundWhoseTagsCannotBeOpened(t *testing.T) {
	slowtest.Mark(t)
	for seed := 1; seed <= 2; seed++ { // both kinds of table
		playScript(t, seed, func(w *testCluster) {
			w.drops = func(_, _ int, m wire.Message) bool { return w.opensTags(m) }
			w.void(w.awaitAudit(), 7, 1, 4, 2, 6)
			w.heal()
		})
	}
}

// One block reaches only server 5 and the two liars. It has the votes that close a round, that end
// its audit, or that decide it. Server 5 must release no share on the strength of that block.
func TestAServerOnAForkedLedgerReleasesNoShare(t *testing.T) {
	slowtest.Mark(t)
	for _, vote := range []ledger.Statement{ledger.Close{}, ledger.Audited{}, ledger.VerdictVote{}} {
		t.Run(fmt.Sprintf("%T", vote), func(t *testing.T) {
			for seed := 1; seed <= 4; seed++ { // both kinds of table
				if _, audited := vote.(ledger.Audited); !audited || tables[seed%2] == federation.Whole {
					playScript(t, seed, func(w *testCluster) { w.playFork(vote) })
				}
			}
		})
	}
}

func (w *testCluster) playFork(like ledger.Statement) {
	var fork []ledger.Signed
	w.edits = func(r *serverRun, e ledger.Statement) bool {
		if vote, ok := e.(ledger.VerdictVote); fmt.Sprintf("%T", e) != fmt.Sprintf("%T", like) || ok && w.round(vote.Round).counted == 0 {
			return false
		}
		fork = append(fork, ledger.Signed{From: r.number, Statement: e})
		return true
	}
	w.begin()
	w.await("all seven have voted", func() bool { return len(fork) >= len(w.servers) })
	w.runUntil(w.now.Add(2 * time.Second))
	w.drops = func(from, _ int, m wire.Message) bool {
		_, share := m.(*wire.Share)
		w.require(!share && !w.opensTexts(m) || from != 5, "promise 4: server 5 releases a share of a ledger that only liars have too")
		return false
	}
	for _, s := range w.servers[4:] {
		s.run.forked = true
		s.run.ledger.Apply(w.now, fork)
		s.run.spawn(s.run.manager.Restored)
	}
	w.runUntil(w.now.Add(period / 4))
	w.edits = nil
	w.heal()
}
