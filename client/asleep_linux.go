package client

import (
	"time"

	"golang.org/x/sys/unix"
)

// timeAsleep returns for how long the machine has slept since it booted, which nobody can set.
// A delay between the two readings only makes it less, so it takes the best of three.
func timeAsleep() (slept time.Duration) {
	for range 3 {
		var withSleep, awake unix.Timespec
		if unix.ClockGettime(unix.CLOCK_BOOTTIME, &withSleep) == nil && unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) == nil {
			slept = max(slept, time.Duration(withSleep.Nano()-awake.Nano()))
		}
	}
	return slept
}
