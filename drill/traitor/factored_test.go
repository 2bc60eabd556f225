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
		p[liar-1] = link(liar, 1).falseChunk(&wire.Product{Bytes: p[liar-1]}, 1).(*wire.Product).Bytes
	}
	if five := []int{1, 2, 3, 4, 5}; !p.Fits([]int{6}, five) || bytes.Equal(p.At(five, 0), []byte{0}) {
		t.Error("the lies are not on a wrong quartic through four honest points")
	}
}

func TestEarlierChecksAreBlindToAnErrorAndTheNextIsNot(t *testing.T) {
	var checks []*reveal.Check
	sheet := (&tally.Round{Shape: table.Standard}).Outline(0).Sheet()
	for k := range tally.Checks + 1 {
		next, wrong := sheet.Check(tally.FirstCheck, tally.Coin{byte(k)}).Map(), make([]byte, sheet.Size())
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

func TestALiarOutlivesAChunkThatItHasMisplaced(t *testing.T) {
	c, ready := link(3, 1), make(chan struct{})
	close(ready)
	c.round.Store(1)
	f := newFactored(c.t).(*factored)
	f.state(1).lies[1] = &pendingLie{sized: ready, size: 4, done: ready, share: []byte("lies")}
	if _, handled := f.sendProductShare(c, &wire.Product{Reveal: 1, Bytes: []byte("a sheet")}); handled {
		t.Error("a chunk of the sheet was taken for one of a shorter slice")
	}
	if sent, _ := f.sendProductShare(c, &wire.Product{Reveal: 1, Bytes: []byte("true")}); len(sent) != 1 || string(sent[0].(*wire.Product).Bytes) != "lies" {
		t.Errorf("the slice itself became %v", sent)
	}
}
