//go:build !race

package tally

import (
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

func TestAFloodOfFiftyThousandIsPublished(t *testing.T) {
	slowtest.Mark(t)
	w := newTestCluster(t, 1, table.Standard)
	w.hasty = true
	if p := w.expect(nil, w.crowd(50_000, 50_000)); p.g != 64 || p.count != 50_000 {
		t.Errorf("it took %d sheets, and counted %d", p.g, p.count)
	}
}
