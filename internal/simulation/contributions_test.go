package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// The random schedules do not reach this, because a round with so few contributions has stalled there.
func TestNothingIsOpenedWithOnlyTwoContributions(t *testing.T) {
	slowtest.Mark(t)
	playQuiet(t, "the others never reach the log", federation.Factored, 4, 2, func(w *testCluster) {
		w.edits = func(r *serverRun, statement ledger.Statement) (withheld bool) {
			e, ok := statement.(ledger.Holdings)
			if !ok {
				return false
			}
			e.Submissions = slices.DeleteFunc(slices.Clone(e.Submissions), func(m receipt.SubmissionID) bool {
				server, contributes := receipt.ContributorOf(m.Client)
				return contributes && server > federation.Faulty
			})
			if len(e.Submissions) > 0 {
				r.submitUnchecked(e)
			}
			return true
		}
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
// out. The ledger remembers no contributor's last admission, so they then hold it.
func TestALiarsContributionCannotHaveARoundGivenUp(t *testing.T) {
	slowtest.Mark(t)
	playQuiet(t, "", federation.Factored, 8, 2, func(w *testCluster) {
		liar, claim := receipt.Contributor(7), 0
		w.drops = func(_, _ int, m wire.Message) bool {
			forward, ok := m.(*wire.Forward)
			if !ok {
				return false
			}
			header := must.Get(submission.ParseHeader(forward.Header))
			claim = len(header.Claim)
			return header.Round == 6 && header.Client == liar
		}
		w.awaitRound(5)
		w.runUntil(w.now.Add(period / 20))
		for _, s := range w.servers {
			s.crash(0)
		}
		w.runUntil(w.rounds[6].Terms.Deadline.Add(-period / 2))
		sender := submission.Sender{Federation: w.fed.ID(), Key: w.fed.Keys[6].Identity, Previous: submission.Name{1}}
		forged := must.Get(sender.Build(6, liar, emptyClaim(claim), w.rounds[6].Terms.SealingKeys, nil))
		w.forwardOnlyTo(&upload{Submission: forged}, 1, 2, 3, 4, 5, 6)
		v := w.awaitRound(6)
		w.require(v.Outcome == record.Published, "progress: round 6 is %v", v.Outcome)
	})
}
