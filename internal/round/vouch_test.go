package round

import (
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
)

// A server's only client makes an offer in every second round.
func TestAServerDeclinesForSilenceOnceIn21Rounds(t *testing.T) {
	h := new(Host)
	h.Federation = &federation.Federation{MinCrowd: busyCrowd}
	var declined []uint64
	for n := uint64(2); n < 50; n++ {
		h.lastOffer = n - n%2
		if (&Round{Host: h, Number: n}).noteSilence() {
			declined = append(declined, n)
		}
	}
	if !slices.Equal(declined, []uint64{3, 25, 47}) {
		t.Errorf("it has not vouched for rounds %v", declined)
	}
}
