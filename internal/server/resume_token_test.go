package server

import (
	"testing"

	"github.com/lanternwall/lanternwall/internal/order"
)

// A block may come between the operator's reading of the token and the word.
func TestOnlyTheWordForLostVotesOutlastsABlock(t *testing.T) {
	var r statusReporter
	for hold, want := range map[order.Hold]bool{order.HeldForVotes: true, order.HeldForTrails: false} {
		before, after := r.waiting(order.Status{Hold: hold, Height: 9}), r.waiting(order.Status{Hold: hold, Height: 10})
		if (before.Token == after.Token) != want {
			t.Errorf("%s: the tokens are %q and %q", hold, before.Token, after.Token)
		}
	}
}
