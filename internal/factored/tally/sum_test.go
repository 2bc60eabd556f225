package tally

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/factored/claim"
	"github.com/lanternwall/lanternwall/internal/factored/gf"
)

func TestASumHasOneOfFewLengths(t *testing.T) {
	r := &Round{Width: federation.MinWidth}
	sum, _ := r.NewSum(claim.Coin{}, make([]byte, r.Width.Cells()*2*gf.ElementSize))
	for _, n := range []int{sumHeader - gf.ElementSize, sumHeader + 1, MaxSum(r.Width) + gf.ElementSize} {
		b := slices.Concat(sum.Bytes(), make([]byte, n))[:n]
		if _, err := r.ParseSum(b); err == nil || !strings.Contains(err.Error(), "length") {
			t.Errorf("%d bytes: %v", n, err)
		}
	}
}
