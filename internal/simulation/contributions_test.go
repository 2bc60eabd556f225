package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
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
