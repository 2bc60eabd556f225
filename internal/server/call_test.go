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

func TestAWipedServerGetsALargeLedgerAtOnceAndALiarDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, began, size := new(replyLimiter), time.Now(), 300<<20
		r.get(0)
		if payBulk(t.Context(), r.get(size), 3*size); time.Since(began) > 0 {
			t.Errorf("three copies took %v", time.Since(began))
		}
		for range 100 {
			size++
			payBulk(t.Context(), r.get(size), size)
		}
		if rate := 103 * float64(size) / time.Since(began).Seconds(); rate > 1.1*bulkRate {
			t.Errorf("a liar got %.0f bytes a second", rate)
		}
	})
}
