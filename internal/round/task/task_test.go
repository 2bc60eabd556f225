package task_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// run runs a test as a task of the real scheduler, in virtual time. It fails if any
// task is left waiting.
func run(t *testing.T, test func(ctx context.Context, ts task.Tasks)) {
	synctest.Test(t, func(t *testing.T) {
		ts := task.Tasks{Scheduler: new(wait.Scheduler)}
		ts.Locked(func() { test(t.Context(), ts) })
	})
}

func TestTasksShareTheLockAndAreAllJoined(t *testing.T) {
	run(t, func(_ context.Context, ts task.Tasks) {
		var group task.Group
		ts.Join(&group) // an empty one is no wait
		start, count := ts.Now(), 0
		for range 100 {
			ts.Start(&group, func() {
				ts.Unlocked(func() { time.Sleep(time.Second) })
				for range 10_000 {
					count++
				}
			})
		}
		ts.Join(&group)
		if count != 1_000_000 || ts.Since(start) != time.Second {
			t.Errorf("counted to %d in %v", count, ts.Since(start))
		}
	})
}

func TestTimers(t *testing.T) {
	run(t, func(ctx context.Context, ts task.Tasks) {
		start := ts.Now()
		var fired time.Duration
		ts.After(time.Second, func() { fired = ts.Since(start) })
		limited, cancel := ts.Timeout(ctx, 2*time.Second)
		defer cancel()
		if !ts.Sleep(limited, task.Forever) || ts.Since(start) != 0 {
			t.Error("a time that is past was waited for")
		}
		if ts.Sleep(limited, time.Hour) || ts.Since(start) != 2*time.Second || fired != time.Second {
			t.Errorf("the sleep ended after %v, and the timer fired after %v", ts.Since(start), fired)
		}
		if ts.Until(limited, new(task.Signal), func() bool { return true }) == nil {
			t.Error("a wait succeeded after its end")
		}
	})
}

func TestABroadcastIsNotMissedWhileLooking(t *testing.T) {
	run(t, func(ctx context.Context, ts task.Tasks) {
		var signal task.Signal
		ready := false
		ts.After(time.Second, func() { ready = true; signal.Broadcast() })
		ctx, cancel := ts.Timeout(ctx, time.Hour)
		defer cancel()
		if ts.Until(ctx, &signal, func() bool {
			seen := ready
			ts.Unlocked(func() { time.Sleep(2 * time.Second) })
			return seen
		}) != nil {
			t.Error("it was missed")
		}
	})
}

// Six tasks come a millisecond apart, and keep a slot for a second. The third gives up waiting.
func TestASemaphoreServesInOrderOfArrival(t *testing.T) {
	run(t, func(ctx context.Context, ts task.Tasks) {
		slots, start := task.Semaphore{Free: 2}, ts.Now()
		var group task.Group
		var got [6]int64
		for i := range got {
			ts.Start(&group, func() {
				ctx, cancel := ts.Timeout(ctx, map[bool]time.Duration{true: time.Second / 2, false: time.Hour}[i == 2])
				defer cancel()
				got[i] = -1
				if ts.Acquire(ctx, &slots) {
					got[i] = ts.Since(start).Milliseconds()
					ts.Sleep(ctx, time.Second)
					slots.Release()
				}
			})
			ts.Sleep(ctx, time.Millisecond)
		}
		ts.Join(&group)
		if got != [...]int64{0, 1, -1, 1000, 1001, 2000} || slots.Free != 2 {
			t.Errorf("they got slots at %v, and left %d", got, slots.Free)
		}
	})
}

func TestSlotsFreedTogetherWakeEnoughAndLetNobodyPushIn(t *testing.T) {
	run(t, func(ctx context.Context, ts task.Tasks) {
		var slots task.Semaphore
		var order []int
		for i := range 2 {
			ts.Go(func() { ts.Acquire(ctx, &slots); order = append(order, i) })
			ts.Sleep(ctx, time.Millisecond)
		}
		for range 3 {
			slots.Release()
		}
		ts.Acquire(ctx, &slots)
		if !slices.Equal(order, []int{0, 1}) {
			t.Errorf("before the newcomer came %v", order)
		}
	})
}
