package factored

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/record"
)

// idleTable returns the table of a round that does not run.
func idleTable() *factoredTable {
	fed := federationtest.New(federationtest.Options{Tables: federation.Factored})
	host := &round.Host{Config: round.Config{Federation: fed.Federation},
		Tasks: task.Tasks{Scheduler: new(wait.Scheduler)}, Self: 1}
	return Kind{}.NewTable(&round.Round{Host: host, Terms: record.Terms{Capacity: federation.MinWidth}}).(*factoredTable)
}

func TestOnlyTheVerdictsSumIsAdopted(t *testing.T) {
	f := idleTable()
	r, empty := f.tallyRound(), make([]byte, table.Width(federation.MinWidth).Cells()*2*gf.ElementSize)
	named, _ := r.NewSum(claim.Coin{1}, empty)
	other, _ := r.NewSum(claim.Coin{2}, empty)
	f.Locked(func() {
		if v := (record.Verdict{Sum: r.HashSum(named.Bytes())}); f.Adopt(v, other.Bytes()) || !f.Adopt(v, named.Bytes()) {
			t.Error("want the named sum, and no other")
		}
	})
}

func TestTheAuditWaitsForEveryBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := idleTable()
		f.Buckets = make([][]receipt.SubmissionID, 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		f.Locked(func() {
			if _, err := f.awaitShares(ctx); err == nil {
				t.Error("it went on without a bucket's shares")
			}
		})
	})
}

func TestNothingIsOpenedWithoutAClientAndThreeContributions(t *testing.T) {
	one, two, three := receipt.Contributor(1), receipt.Contributor(2), receipt.Contributor(3)
	for _, admitted := range [][]receipt.SubmissionID{{{Client: one}, {Client: two}, {Client: three}}, {{Client: one}, {Client: two}, {Client: 9}}} {
		f := idleTable()
		f.Buckets = [][]receipt.SubmissionID{admitted}
		ended, cancel := context.WithCancel(t.Context())
		cancel() // so that any wait fails
		f.Locked(func() {
			if v, _, err := f.Audit(ended); err != nil || v.Outcome != record.TooFew {
				t.Errorf("with %d clients: %v, %v", len(f.clients()), v.Outcome, err)
			}
		})
	}
}

// Only members who enrolled after the terms were made can outnumber the table's limit.
func TestNothingIsOpenedWithoutRoomForEveryClient(t *testing.T) {
	const limit = federation.PostsPerWidth * federation.MinWidth
	for _, c := range []struct {
		clients uint32
		aborted bool
	}{{limit, false}, {limit + 1, true}} {
		f := idleTable()
		admitted := []receipt.SubmissionID{{Client: receipt.Contributor(1)}, {Client: receipt.Contributor(2)}, {Client: receipt.Contributor(3)}}
		for client := range c.clients {
			admitted = append(admitted, receipt.SubmissionID{Client: client + 1})
		}
		f.Buckets = [][]receipt.SubmissionID{admitted}
		ended, cancel := context.WithCancel(t.Context())
		cancel() // so that the first wait of an audit fails
		f.Locked(func() {
			if v, _, err := f.Audit(ended); (err == nil && v.Outcome == record.Overfull) != c.aborted {
				t.Errorf("%+v: %v, %v", c, v.Outcome, err)
			}
		})
	}
}

func TestTheTextsWaitForThisServersProductShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, result := idleTable(), &record.Record{Verdict: record.Verdict{Outcome: record.Published, Count: 1}}
		f.texts = &pendingTexts{ballot: ledger.VerdictVote{Verdict: result.Verdict}.Ballot(f.Federation)}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		f.Locked(func() {
			if f.Texts(ctx, result) == nil {
				t.Error("it went on without it")
			}
		})
	})
}
