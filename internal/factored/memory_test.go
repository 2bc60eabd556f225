package factored_test

import (
	"runtime"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/factored"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// Every member posts. Beyond what a server holds at the verdict, which posts do not change, the
// widening may take twice the window and ten times the wider sheets (docs/factored-tables.md).
// One server's shares never come, so every slice waits for a check, and the others' shares could pile up.
func TestMemoryStaysWithinItsBoundWhateverIsPosted(t *testing.T) {
	slowtest.Mark(t)
	const clients, sheets = 1024, 32
	shape := &table.Shape{Width: 8, Room: clients / sheets, Slice: 64}
	slice := shape.Slice * shape.WideSize(sheets)
	kind := factored.Kind{Shape: shape, Chunk: 16 << 10, Window: 2 * federation.Size * slice}
	bound := 2*kind.Window + 10*shape.SheetsSize(sheets)
	if unwindowed := (federation.Size - 1) * clients * shape.WideSize(sheets); unwindowed < 3*bound/2 {
		t.Fatalf("the test cannot tell: all the slices take %d bytes, and the bound is %d", unwindowed, bound)
	}
	withCluster(t, "", kind, clients, func(c *cluster) {
		c.edit = holdBack[ledger.VerdictVote](all...)
		c.editProducts(func(int, wire.Product) []wire.Message { return nil }, 7)
		c.apply(byFive(ledger.Close{Round: number}), all...)
		c.runLog(3, all...)
		before, most := liveBytes(), 0
		c.edit = nil
		for range 60 {
			if c.runLog(1, all...); len(c.opened) < federation.Size {
				most = max(most, (liveBytes()-before)/federation.Size)
			}
		}
		c.t.Logf("each server took %d bytes more, of %d", most, bound)
		if most > bound {
			c.t.Error("that is over the bound")
		}
		if last := 1 + clients/shape.Slice; len(c.opened) != federation.Size || len(c.view().Commitments(last)) != federation.Size {
			c.t.Errorf("%d servers have finished, with %d hashes of the last reveal", len(c.opened), len(c.view().Commitments(last)))
		}
	})
}
