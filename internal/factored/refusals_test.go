package factored

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// idleTable returns the table of a round that does not run.
func idleTable() *Table {
	fed := federationtest.New(federationtest.Options{Tables: federation.Factored})
	host := &round.Host{Config: round.Config{Federation: fed.Federation},
		Tasks: task.Tasks{Scheduler: new(wait.Scheduler)}, Self: 1}
	return Standard.NewTable(&round.Round{Host: host}).(*Table)
}

func TestOnlyTheVerdictsSumIsAdopted(t *testing.T) {
	f := idleTable()
	for name, c := range map[string]struct {
		named, offered []byte
		adopted        bool
	}{
		"the named coin": {make([]byte, 32), make([]byte, 32), true},
		"another coin":   {make([]byte, 32), append(make([]byte, 31), 1), false},
		"no coin":        {make([]byte, 31), make([]byte, 31), false},
	} {
		if f.Adopt(record.Verdict{Sum: f.tallyRound().HashSum(c.named)}, c.offered) != c.adopted {
			t.Errorf("%s: want %v", name, c.adopted)
		}
	}
}

func TestTheAuditWaitsForEveryBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := idleTable()
		f.r.Buckets = make([][]submission.Ref, 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		f.r.Locked(func() {
			if _, err := f.awaitClosed(ctx); err == nil {
				t.Error("it went on without a bucket's shares")
			}
		})
	})
}

func TestNothingIsOpenedWithoutAClientAndThreeContributions(t *testing.T) {
	one, two, three := submission.Contributor(1), submission.Contributor(2), submission.Contributor(3)
	for _, c := range []struct {
		admitted []submission.Ref
		minCrowd int
		want     record.Outcome
		err      error
	}{
		{[]submission.Ref{{Client: one}, {Client: two}, {Client: three}}, 1, record.TooFew, nil},
		{[]submission.Ref{{Client: one}, {Client: two}, {Client: 9}}, 2, record.TooFew, nil},
		{[]submission.Ref{{Client: one}, {Client: two}, {Client: 9}}, 1, 0, ErrFewContributions},
		{[]submission.Ref{{Client: one}, {Client: two}, {Client: three}, {Client: 9}}, 1, record.TooFew, context.Canceled}, // it goes on
	} {
		f := idleTable()
		f.r.Buckets, f.r.Federation.MinCrowd = [][]submission.Ref{c.admitted}, c.minCrowd
		ended, cancel := context.WithCancel(t.Context())
		cancel() // so that any wait fails
		f.r.Locked(func() {
			if v, _, err := f.Audit(ended); err != c.err || v.Outcome != c.want {
				t.Errorf("with %v, and a minimum of %d: %v, %v", c.admitted, c.minCrowd, v.Outcome, err)
			}
		})
	}
}

func TestARequestForTheOtherKindOfTableIsIgnored(t *testing.T) {
	if f := idleTable(); f.Serve(t.Context(), 2, new(wire.WantBucket), nil) != nil || f.requesters[1].supersede != nil {
		t.Error("it was taken up")
	}
}

func TestTheLedgerHasRoomForEverySlice(t *testing.T) {
	if ledger.SliceSize != Standard.Shape.Slice {
		t.Errorf("the ledger's slices have %d participants, and the table's %d", ledger.SliceSize, Standard.Shape.Slice)
	}
}

// A peer's feed is refused at a step that has no size, before anything is stored.
func TestOnlyARoundsOwnStepsHaveASize(t *testing.T) {
	const clients = 2*table.StandardSlice + 1
	layout := idleTable().Layout()
	for step, want := range map[int]int{
		StepCoin: 32, StepClaims: 160 * clients, StepTests: 8 * clients,
		CheckStep(PlaceSheet, 5, PartCoin): 32, CheckStep(PlaceSheets, 7, PartBlinded): 16 * clients,
		CheckStep(PlaceSlice, 6, PartBlinded): 32 * table.StandardSlice, CheckStep(PlaceSlice+2, 7, PartSketch): 8,
		CheckStep(PlaceSlice+3, 5, PartCoin): 0, 1<<31 - 1: 0,
	} {
		if got := layout.Share(step, clients); got != want {
			t.Errorf("step %d may have %d bytes, want %d", step, got, want)
		}
	}
	if got := layout.Reveals(clients); got != 5 {
		t.Errorf("it allows for %d reveals", got)
	}
}

// The window bounds the memory only if two slices fit in it, for any crowd that has numbers.
func TestTheWindowFitsItsBytes(t *testing.T) {
	shape := Standard.Shape
	for g := 2; g/2*shape.Room < record.MaxCrowd; g *= 2 {
		size, fewest := shape.Slice*shape.WideSize(g), g/2*shape.Room
		if held := Standard.window(size, fewest) * federation.Size * size; held > max(Standard.Window, fewest*Standard.WindowEach) {
			t.Errorf("with %d sheets the window takes %d bytes", g, held)
		}
	}
}
