package client

import (
	"testing"
	"time"
	"unsafe"

	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
)

// beforeSleep returns t as it would have been worked out before a sleep that stopped the monotonic
// clock. No function of package time moves only one of the two readings.
func beforeSleep(t time.Time, slept time.Duration) time.Time {
	t = t.Add(-slept)
	(*[2]int64)(unsafe.Pointer(&t))[1] += int64(slept)
	return t
}

// The machine has just woken. The session has not stepped, so its cut-off is of a round long gone.
func TestAPostThatIsCancelledJustAfterASleepStaysOut(t *testing.T) {
	now := time.Now()
	cutOff := beforeSleep(now.Add(time.Hour), 2*time.Hour)
	if cutOff.Sub(now) != time.Hour || cutOff.Round(0).Sub(now) != -time.Hour {
		t.Fatalf("%v is not from before a sleep", cutOff)
	}
	for _, cancel := range []bool{false, true} {
		c := &Client{state: new(folder.State), buildCutOff: cutOff, buildRound: 5}
		c.state.Outbox.Add(1, "second thoughts", Unguarded, now.Add(-2*time.Hour))
		if c.Leaving() != 0 || cancel && c.Cancel(1) != nil {
			t.Fatal("Cancel is not on offer")
		}
		// The session then learns of a round whose cut-off came just before the machine woke.
		next := outbox.NextRound{Round: 9, CutOff: now.Add(-time.Second), Now: time.Now()}
		if taken := c.state.Outbox.Take(next).ID != 0; taken == cancel {
			t.Errorf("cancelled: %v, taken: %v", cancel, taken)
		}
	}
}
