package traitor

import (
	"bytes"
	"testing"

	"github.com/lanternwall/lanternwall/internal/factored/reveal"
	"github.com/lanternwall/lanternwall/internal/factored/share"
	"github.com/lanternwall/lanternwall/internal/factored/table"
	"github.com/lanternwall/lanternwall/internal/factored/tally"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func TestSixServersAgreeOnAFalsePoint(t *testing.T) {
	var p share.Shares
	for i := range p {
		p[i] = []byte{0}
	}
	for _, liar := range []int{3, 4} {
		traitor := link(liar, 1).t
		p[liar-1] = newFactored(traitor).falseShare(0, &wire.Share{Step: uint8(tally.Tags.ProductShareStep()), Bytes: p[liar-1]}, traitor.honest)
	}
	if five := []int{1, 2, 3, 4, 5}; !p.Fits([]int{6}, five) || bytes.Equal(p.At(five, 0), []byte{0}) {
		t.Error("the lies are not on a wrong quartic through four honest points")
	}
}

func TestEarlierChecksAreBlindToAnErrorAndTheNextIsNot(t *testing.T) {
	var checks []*reveal.Check
	for k := range tally.Checks + 1 {
		next, wrong := reveal.NewCheck([32]byte{byte(k)}, table.MinWidth.Cells(), 1), make([]byte, table.MinWidth.Cells())
		copy(wrong, undetectableError(checks))
		for i, check := range checks {
			if check.Sketch(wrong) != 0 {
				t.Errorf("check %d of %d sees the error", i, k)
			}
		}
		if next.Sketch(wrong) == 0 {
			t.Errorf("the error that escapes %d checks is none", k)
		}
		checks = append(checks, next)
	}
}
