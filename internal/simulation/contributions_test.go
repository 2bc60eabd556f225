package simulation

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/client/session"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record"
)

// The random schedules do not reach this, because a round with so few contributions has stalled there.
func TestNothingIsOpenedWithOnlyTwoContributions(t *testing.T) {
	slowtest.Mark(t)
	playQuiet(t, "the others never open", federation.Factored, 4, 2, func(w *testCluster) {
		w.spoilPackets(func(_ int, _ uint64, client uint32) bool { return client > submission.Contributor(federation.Faulty) })
		w.await("rounds go by", func() bool { return len(w.bulletin) > 7 })
		if !slices.ContainsFunc(w.eventLog, func(line string) bool { return strings.Contains(line, "too few contributions") }) {
			t.Error("no round had too few contributions")
		}
	})
}

// spoilContributions lets only two servers' contributions into the rounds from first to last.
func (w *testCluster) spoilContributions(first, last uint64) {
	w.spoilPackets(func(_ int, round uint64, client uint32) bool {
		return first <= round && round <= last && client > submission.Contributor(federation.Faulty)
	})
}

// Nothing is wrong with the crowd, so the round must not say so. The rounds after it do not suffer from the wait.
func TestAFullRoundWithTooFewContributionsIsGivenUp(t *testing.T) {
	slowtest.Mark(t)
	for name, fault := range map[string]func(*testCluster){
		"no other fault": func(*testCluster) {},
		"two are down": func(w *testCluster) {
			for _, s := range w.servers[5:] {
				s.gone = true
				s.crash(0)
			}
		},
	} {
		for _, kind := range tables {
			playQuiet(t, name, kind, 4, 2, func(w *testCluster) {
				w.spoilContributions(6, 6)
				w.awaitRound(5)
				fault(w)
				w.wantRounds("published 4", "published 4", "gave_up 0", "published 4", "published 4")
			})
		}
	}
	playQuiet(t, "all restart meanwhile", federation.Factored, 4, 2, func(w *testCluster) {
		w.spoilContributions(6, 6)
		w.awaitRound(5)
		w.runUntil(w.rounds[6].Terms.Deadline.Add(period / 2))
		for _, s := range w.servers {
			s.crash(0)
		}
		w.wantRounds("published 4", "published 4", "gave_up 0")
	})
}

func TestALongRoundWithTooFewContributionsIsGivenUpWithinAnHour(t *testing.T) {
	slowtest.Mark(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	cryptotest.SetGlobalRandom(t, 1)
	w := newClusterAt(day, 1, 0)
	w.faultRates, w.slow, w.onlyStalls, w.crashSteps = faultRates{}, 0, false, nil
	w.clients = slices.DeleteFunc(w.clients, func(c *client) bool { return c.hostile })
	w.spoilContributions(2, 2)
	w.catch(func() {
		w.begin()
		for _, c := range w.clients {
			c.stop()
		}
		w.runWhile("the opening", func() bool { return len(w.bulletin) < 2 })
		for _, c := range w.clients {
			c.start()
			w.runWhile("a visit", func() bool { return c.run.visit != session.Entered })
			c.stop()
		}
		deadline := w.rounds[2].Terms.Deadline
		w.skipTo(deadline.Add(-2*period), true)
		w.runUntil(deadline.Add(w.fed.Patience()))
		w.runWhile("the round", func() bool { return len(w.bulletin) <= 2 })
		late := w.now.Sub(deadline)
		w.require(w.bulletin[2].Outcome == record.GaveUp && late < time.Hour, "progress: the round is %v after %v", w.bulletin[2].Outcome, late)
	})
	if w.end(); w.failure != nil {
		t.Error(w.failure)
	}
}

// The rule on fallen crowds aborts only three rounds in 21.
func TestTooFewContributionsDoNotUseUpTheRuleOnFallenCrowds(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("it runs one task at a time, and is slow under the race detector")
	}
	playQuiet(t, "", federation.Factored, 28, 2, func(w *testCluster) {
		w.spoilContributions(6, 8)
		w.awaitRound(9)
		for _, c := range w.clients[4:] {
			c.restart(10 * period)
		}
		v := w.awaitRound(10)
		w.require(v.Outcome == record.TooFew && v.Participants == 4, "stall: the round is %v, with %d of 28", v.Outcome, v.Participants)
	})
}

// emptyClaim encodes a contribution whose claim has so many bytes.
type emptyClaim int

func (n emptyClaim) Sizes() (claim, body int)                   { return int(n), 0 }
func (n emptyClaim) MaxNonce() uint64                           { return 0 }
func (n emptyClaim) Fill(d *submission.Draft, _ *record.Padded) { d.Header.Claim = make([]byte, n) }

// Server 7's contribution to round 6 does not follow the one to round 5. The servers restart once round 5 is
// out. The ledger remembers no contributor's last admission, so they pass it.
func TestALiarsContributionCannotHaveARoundGivenUp(t *testing.T) {
	slowtest.Mark(t)
	playQuiet(t, "", federation.Factored, 8, 2, func(w *testCluster) {
		liar := submission.Contributor(7)
		w.spoilPackets(func(_ int, round uint64, client uint32) bool { return round == 6 && client == liar })
		w.awaitRound(5)
		w.runUntil(w.now.Add(period / 20))
		for _, s := range w.servers {
			s.crash(0)
		}
		w.runUntil(w.rounds[6].Terms.Deadline.Add(-period / 2))
		sender := submission.Sender{Federation: w.fed.ID(), Key: w.fed.Keys[6].Identity, Life: submission.Life(period), Previous: submission.Name{1}}
		forged := must.Get(sender.Deal(6, liar, emptyClaim(w.format(6).Claim), w.rounds[6].Terms.SealingKeys, nil))
		w.giveOnlyTo(&upload{Submission: forged}, 1, 2, 3, 4, 5, 6)
		v := w.awaitRound(6)
		w.require(w.round(6).admitted[liar].Header == forged.Header.Hash(), "the script has not got the contribution admitted")
		w.require(v.Outcome == record.Published, "progress: round 6 is %v", v.Outcome)
	})
}
