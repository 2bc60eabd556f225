package mirror

import (
	"testing"
	"time"
	"unsafe"
)

// beforeSleep returns the time as it was read just before a sleep that stopped the monotonic clock.
// No function of package time moves only one of the two readings.
func beforeSleep(slept time.Duration) time.Time {
	t := time.Now().Add(-slept)
	(*[2]int64)(unsafe.Pointer(&t))[1] += int64(slept)
	return t
}

func TestAMirrorCountsItsSleepInTheAgeOfAnAnswer(t *testing.T) {
	if m := (&Mirror{complete: beforeSleep(time.Hour)}); m.upToDate() || m.age() < time.Hour {
		t.Errorf("after a sleep of an hour, the answer is %v old", m.age())
	}
	if m := (&Mirror{complete: beforeSleep(-time.Hour).Add(-time.Minute)}); m.upToDate() {
		t.Error("setting the date back made an answer fresh")
	}
}
