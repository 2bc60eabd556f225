package simulation

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// These schedules have more faults than the promises allow for, so that a decided round
// cannot be opened. All the checks of the other schedules apply to them too.

// Nobody lies. Servers 6 and 7 get no client's seeds, and after the verdict servers 1 to 3 are
// rebuilt in turn. Nobody then has the seeds of the pair {4, 5}.
func TestFiveOperatorsEndARoundWhoseSeedIsLost(t *testing.T) {
	slowtest.Mark(t)
	for seed := 1; seed <= 4; seed++ { // both kinds of table
		playScript(t, seed, func(w *testCluster) {
			w.servers[5].noClients, w.servers[6].noClients = true, true
			w.drops = func(_, to int, m wire.Message) bool { return w.opensTexts(m) || to >= 6 && w.hasClientSeeds(m) }
			stuck := w.awaitVerdictWithPosts()
			w.drops = func(_, _ int, m wire.Message) bool { return w.opensTexts(m) || w.hasClientSeeds(m) }
			for _, s := range w.servers[:3] {
				s.rebuild()
				w.runUntil(w.now.Add(period / 3))
				w.require(s.run.CaughtUp() && s.repairing(),
					"server %d has caught up without its seeds, and is not repairing", s.number)
			}
			w.heal()
			w.void(stuck, 7, 1, 4, 2, 6)
		})
	}
}

// Servers 6 and 7 commit false hashes of the texts, and server 5 is lost for good before its
// product share arrives. Server 6 is then rebuilt, and server 7 goes on lying.
func TestFiveOperatorsEndARoundWithFalseHashesAndALostKey(t *testing.T) {
	slowtest.Mark(t)
	for seed := 1; seed <= 5; seed += 2 { // factored tables
		playScript(t, seed, func(w *testCluster) {
			w.commitFalseHashes()
			w.drops = func(_, _ int, m wire.Message) bool { return w.opensTexts(m) }
			stuck := w.awaitVerdictWithPosts()
			w.loseServer5AndRebuild6()
			w.void(stuck, 6, 1, 2, 3, 4)
		})
	}
}

// As before, but server 5's product share reaches all but server 4. The liars confirm the round and
// do not sign it, so it cannot be voided. Servers 4 and 6 must get its record from the disks
// of the other three.
func TestAConfirmedRoundIsSignedByServersThatCannotOpenIt(t *testing.T) {
	slowtest.Mark(t)
	for seed := 1; seed <= 5; seed += 2 {
		playScript(t, seed, func(w *testCluster) {
			w.commitFalseHashes()
			w.kind.(*factoredTables).WidenAbove = 0 // a widening would need server 4, which never has the sheet
			// Each liar has one Opened, and must not spend it on a random lie.
			w.keptFromBlocks = func(s ledger.Signed) bool { e, ok := s.Statement.(ledger.Opened); return ok && e.Hash == [32]byte{1} }
			w.drops = func(_, _ int, m wire.Message) bool { return w.opensTexts(m) }
			stuck := w.awaitVerdictWithPosts()
			w.drops = func(from, to int, m wire.Message) bool {
				_, signature := m.(*wire.Cosignature)
				_, fetched := m.(*wire.Data)
				return from >= 5 && signature || to == 4 && (fetched || w.opensTexts(m))
			}
			w.blackout() // so that the product shares are sent again
			w.await("the round is confirmed", func() bool { return w.rounds[stuck].Confirmed() })
			w.loseServer5AndRebuild6()
			for _, s := range w.servers {
				s.voteToVoid(stuck)
			}
			w.await("the round is out", func() bool { return len(w.bulletin) > int(stuck) })
			w.require(w.bulletin[stuck].Outcome == record.Published, "round %d is %v", stuck, w.bulletin[stuck].Outcome)
			w.voidLaterRounds(stuck, 6, 1, 2, 3, 4)
		})
	}
}

// playScript requires that a script breaks nothing.
func playScript(t *testing.T, seed int, script func(*testCluster)) {
	t.Run(fmt.Sprint(seed), func(t *testing.T) {
		if eventLog, err := runScript(t, seed, script); err != nil {
			t.Fatalf("%v\n%s", err, strings.Join(eventLog, "\n"))
		}
	})
}

// runScript plays a script without random faults. Then every post must come out exactly once.
// It returns what happened and the first violation.
func runScript(t *testing.T, seed int, script func(*testCluster)) (eventLog []string, err error) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	cryptotest.SetGlobalRandom(t, uint64(seed))
	w := newTestCluster(seed, 0)
	defer w.end()
	w.faultRates, w.slow, w.onlyStalls, w.honestRate = faultRates{}, 0, false, 1
	for _, c := range w.clients {
		c.postRate, c.attackRate = 1, 0
	}
	w.catch(func() {
		script(w)
		for _, c := range w.clients {
			c.postRate = 0
		}
		w.await("every post is out", func() bool {
			return !slices.ContainsFunc(w.clients, func(c *client) bool {
				return slices.ContainsFunc(c.queued, func(text string) bool { return !w.published[text] })
			})
		})
		w.endFaults()
	})
	return w.eventLog, w.failure
}

func (w *testCluster) await(what string, done func() bool) {
	for end := w.now.Add(15 * period); !done(); w.runUntil(w.now.Add(time.Second)) {
		w.require(w.failure == nil && w.now.Before(end), "progress: gave up waiting until %s", what)
	}
}

// awaitVerdictWithPosts starts the cluster, and returns the first round that has texts to open.
func (w *testCluster) awaitVerdictWithPosts() (number uint64) {
	w.begin()
	w.await("a round with posts is decided", func() bool {
		i := slices.IndexFunc(w.rounds, func(r ledger.View) bool { return r.Verdict != nil && !r.Aborted() && w.round(r.Number).counted > 0 })
		number = uint64(i)
		return i >= 0
	})
	w.runUntil(w.now.Add(3 * time.Second)) // for the last hashes
	return number
}

func (w *testCluster) opensTexts(m wire.Message) bool {
	share, ok := m.(*wire.Share)
	_, product := m.(*wire.Product)
	return product || ok && w.kind.opensTexts(int(share.Step))
}

// hasClientSeeds reports whether a message has any part of a client's submission.
func (w *testCluster) hasClientSeeds(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Batch:
		return slices.ContainsFunc(w.rosters[m.Hash].Items, func(i batch.Item) bool { return !isContributor(i.Client) })
	case *wire.Roots:
		return slices.ContainsFunc(m.Dealings, func(d wire.DealtRoots) bool { return !isContributor(d.Dealing.Client) })
	case *wire.Fragment:
		return m.Client != 0
	}
	return false
}

func (w *testCluster) commitFalseHashes() {
	for _, liar := range w.servers[5:] {
		liar.fault = lies
	}
	w.kind.(*factoredTables).liarsCommit = "rubbish"
}

func (w *testCluster) loseServer5AndRebuild6() {
	w.servers[4].fault, w.servers[4].gone = dies, true
	w.servers[5].liedUntil = uint64(len(w.rounds))
	for _, raw := range w.history { // server 7 can replay the false votes that server 6 signed ahead of their rounds
		if vote, ok := w.parse(raw).Statement.(ledger.VerdictVote); ok && w.parse(raw).From == 6 && vote.Round < uint64(len(w.rounds))+2 {
			w.servers[5].liedUntil = max(w.servers[5].liedUntil, vote.Round+1)
		}
	}
	w.servers[5].rebuild()
	w.heal()
	w.drops = func(from, _ int, m wire.Message) bool {
		_, signature := m.(*wire.Cosignature)
		_, fetched := m.(*wire.Data)
		return from == 7 && (signature || fetched)
	}
}

// rebuild starts a server again as an honest one, with nothing but its key.
func (s *server) rebuild() {
	s.crash(0)
	s.fault, s.disk = forgets, newDisk()
}

// heal restores the network, and restarts all seven, so that each says everything again.
func (w *testCluster) heal() {
	w.drops = nil
	for _, s := range w.servers {
		s.noClients = false
	}
	w.blackout()
	w.runUntil(w.now.Add(period / 3))
}

func (s *server) repairing() (repairing bool) {
	s.run.spawn(func() { repairing = s.run.manager.Repairing() })
	s.w.runUntil(s.w.now.Add(time.Second))
	return repairing
}

// void has operators vote in turn. The round must stay stuck until it has five votes.
func (w *testCluster) void(stuck uint64, operators ...int) {
	w.runUntil(w.now.Add(3 * period))
	for _, n := range operators {
		if len(w.rounds[stuck].VoidVotes) == federation.Quorum { // the liar has voted too
			break
		}
		w.require(len(w.bulletin) == int(stuck), "round %d has ended without five votes", stuck)
		w.servers[n-1].voteToVoid(stuck)
		w.runUntil(w.now.Add(period / 2))
	}
	w.require(len(w.bulletin) > int(stuck) && w.bulletin[stuck].Outcome == record.Voided,
		"five votes have not voided round %d", stuck)
	w.voidLaterRounds(stuck, operators...)
}

// voidLaterRounds ends the round after a stuck one, if the same faults have caught that too.
func (w *testCluster) voidLaterRounds(stuck uint64, operators ...int) {
	w.runUntil(w.now.Add(3 * period))
	if len(w.bulletin) == int(stuck)+1 {
		for _, n := range operators[:federation.Quorum] {
			w.servers[n-1].voteToVoid(stuck + 1)
		}
	}
}
