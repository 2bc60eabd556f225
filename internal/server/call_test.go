package server

import (
	"testing"
	"testing/synctest"
	"time"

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
