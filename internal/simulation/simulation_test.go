package simulation

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	schedules = flag.Int("schedules", 40, "how many schedules to run; a quarter as many with -short")
	first     = flag.Int("first", 1, "the seed of the first schedule")
	replay    = flag.Int("seed", 0, "run only this schedule, and print its story")
)

// landmarks must each be reached in any long run, or the simulation has gone
// blind to something. They are the starts of lines in a schedule's story.
var landmarks = []string{
	"outcome published", "outcome too_few", "outcome overfull", "outcome gave_up",
	"opened groups", "opened singles", "opened texts", "convicted", "cancelled", "unrecovered", "retried",
	"gave up after tags", "chance below one", "restarted in audit", "restarted in texts", "wiped",
	"took a snapshot", "took a sum", "took a record", "repaired",
}

func TestSchedules(t *testing.T) {
	if *replay != 0 {
		story, err := run(*replay, 2)
		t.Log("\n" + strings.Join(story, "\n"))
		if err != nil {
			t.Fatal(err)
		}
		return
	}
	n := *schedules
	if testing.Short() {
		n /= 4
	}
	var (
		mu       sync.Mutex
		reached  = make(map[string]int)
		failures int
		next     atomic.Int64
		workers  sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for stop := false; !stop; {
				seed := *first + int(next.Add(1)) - 1
				if seed >= *first+n {
					return
				}
				story, err := run(seed, 2)
				mu.Lock()
				if err != nil {
					failures++
					t.Errorf("seed %d: %v\nreplay it: go test ./internal/simulation -run Schedules -v -seed %[1]d", seed, err)
				}
				for _, mark := range landmarks {
					if slices.ContainsFunc(story, func(line string) bool { return strings.HasPrefix(line[stampLen:], mark) }) {
						reached[mark]++
					}
				}
				stop = failures >= 5
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	for _, mark := range slices.Sorted(maps.Keys(reached)) {
		t.Logf("%6d of %d schedules: %s", reached[mark], n, mark)
	}
	if n >= 1000 && !t.Failed() && len(reached) < len(landmarks) {
		t.Errorf("reached only %d of these: %q", len(reached), landmarks)
	}
}

func TestSchedulesReplayExactly(t *testing.T) {
	for seed := 1; seed <= 2; seed++ {
		once, _ := run(seed, 2)
		if again, _ := run(seed, 2); !slices.Equal(once, again) {
			t.Errorf("seed %d told two stories", seed)
		}
	}
}

// Three liars can put a false quadratic through two honest shares. The checks
// must notice that as a wrong result, not only as a lack of progress.
func TestThreeLiarsBreakAnInvariant(t *testing.T) {
	for seed := 1; seed <= 50; seed++ {
		if _, err := run(seed, 3); err != nil && strings.HasPrefix(err.Error(), "invariant") {
			return
		}
	}
	t.Error("three liars broke no invariant")
}

// run plays one schedule, and returns what happened and the first violation.
func run(seed, faulty int) (story []string, err error) {
	w := newWorld(seed, faulty)
	defer func() {
		switch p := recover().(type) {
		case nil:
		case violation:
			err = p
		default:
			err = fmt.Errorf("panic: %v\n%s", p, debug.Stack())
		}
		for _, s := range w.servers {
			s.crash()
		}
		story = w.story
	}()
	w.play()
	return
}
