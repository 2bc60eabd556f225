package server

import (
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/record"
)

// A limiter never grants more than its burst, so a server that had missed a larger round could not fetch it.
func TestTheLargestRoundCanPassBetweenServers(t *testing.T) {
	if !newBulkLimiter().AllowN(time.Now(), record.MaxRound) {
		t.Error("it is larger than the burst")
	}
}
