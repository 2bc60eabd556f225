package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/record"
)

// A limiter never grants more than its burst, so a server that had missed a larger round could not fetch it.
func TestTheLargestRoundCanPassBetweenServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if err := payBulk(t.Context(), newBulkLimiter(), record.MaxRound); err != nil {
			t.Errorf("the largest round can never pass: %v", err)
		}
		if took, least := time.Since(began), (record.MaxRound-bulkBurst)/bulkRate*time.Second; took < least {
			t.Errorf("it passed after %v, so not all of it was paid for", took)
		}
	})
}

// A server that catches up gives a peer 20 s in all, and then asks again from the start of that round.
func TestEachOfSeveralLargestRoundsIsSentBeforeItsRequestEnds(t *testing.T) {
	knownbug.Mark(t, "large-catch-up")
	synctest.Test(t, func(t *testing.T) {
		limiter := newBulkLimiter()
		for round := range 3 {
			began := time.Now()
			if payBulk(t.Context(), limiter, record.MaxRound); time.Since(began) > 20*time.Second {
				t.Fatalf("round %d is kept back for %v", round, time.Since(began))
			}
		}
	})
}
