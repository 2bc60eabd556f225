package simulation

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

var (
	schedules = flag.Int("schedules", 16, "how many schedules to run; a quarter as many with -short")
	first     = flag.Int("first", 1, "the seed of the first schedule")
	replay    = flag.Int("seed", 0, "run only this schedule, and print its event log")
	stride    = flag.Int("stride", 0, "for TestSchedules itself: be a worker, which plays one schedule in so many")
)

// tables alternate, seed by seed.
var (
	tables       = []federation.Tables{federation.Whole, federation.Factored}
	kindsOfTable = map[federation.Tables]func(w *testCluster, clients int) kind{federation.Whole: newWholeTables, federation.Factored: newFactoredTables}
)

// coverageGoals must each be reached in any long run, or the simulation has gone
// blind to something. They are the starts of lines in a schedule's event log.
var coverageGoals = append(productGoals(),
	"outcome published", "outcome too_few", "rescued after its tags", "rescued without tags", "restarted at whole factors sheet", "outcome gave_up", "outcome stalled", "stood still",
	"opened groups", "opened singles", "opened texts", "convicted", "cancelled", "unrecovered", "retried", "receipt",
	"gave up after the audit", "audited against votes to give up", "voided before its verdict", "took an audit",
	"restarted at whole ciphertext", "wiped", "gone", "old disk", "all seven restarted", "erased a key",
	"restarted at a write", "restarted at an entry", "restarted at whole claims", "restarted at whole tags", "restarted at whole texts",
	"committed last", "widened", "overflowed", "wiped in a widening", "helped three to the end of a widening", "resumed a share",
	"ended before the round before", "found a slice damaged",
	"voided", "confirmed against votes to void", "took a confirmed record",
	"admitted beside absent servers", "took a snapshot", "took a sum", "took a record", "repaired", "fetched a bucket's sums",
	"caught a false share", "caught a false verdict", "caught a false receipt", "caught a false cosignature",
	"admitted bare", "spoiled a MAC", "spoiled a packet", "spoiled a root", "dealt twice at once", "sent false roots", "caught a false batch",
	"planted a batch for 0", "planted a batch for 1", "handed over a roster at the deadline", "fetched a batch from another than its entry",
	"caught a false repair", "caught a false sum", "caught a false round", "caught a false request",
)

// A result is one schedule, as a worker reports it.
type result struct {
	Seed    int
	Failure string
	Reached []string
}

// TestSchedules has a process for each core, because there is one crypto/rand to a process.
func TestSchedules(t *testing.T) {
	n := *schedules
	if testing.Short() {
		n /= 4
	}
	switch {
	case *replay != 0:
		eventLog, err := play(t, *replay, federation.Faulty)
		t.Log("\n" + strings.Join(eventLog, "\n"))
		if err != nil {
			t.Fatal(err)
		}
		return
	case *stride != 0:
		work(t, n)
		return
	}
	var (
		mu      sync.Mutex
		reached = map[string]int{}
		played  int
		workers sync.WaitGroup
	)
	cores := min(runtime.GOMAXPROCS(0), n)
	for i := range cores {
		workers.Go(func() {
			runWorker(t, *first+i, n-i, cores, func(r result) {
				mu.Lock()
				defer mu.Unlock()
				played++
				if r.Failure != "" {
					t.Errorf("seed %d: %v\nreplay it: go test ./internal/simulation -run Schedules -v -seed %[1]d",
						r.Seed, r.Failure)
				}
				for _, mark := range r.Reached {
					reached[mark]++
				}
			})
		})
	}
	workers.Wait()
	for _, mark := range slices.Sorted(maps.Keys(reached)) {
		t.Logf("%6d of %d schedules: %s", reached[mark], played, mark)
	}
	if !t.Failed() && played != n {
		t.Errorf("played %d schedules of %d", played, n)
	}
	for _, mark := range coverageGoals {
		if n >= 5000 && !t.Failed() && reached[mark] == 0 {
			t.Errorf("no schedule reached %q", mark)
		}
	}
}

// runWorker runs a worker, and passes on its results.
func runWorker(t *testing.T, first, n, stride int, report func(result)) {
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestSchedules$", fmt.Sprint("-first=", first),
		fmt.Sprint("-schedules=", n), fmt.Sprint("-stride=", stride))
	cmd.Stderr = os.Stderr
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Error(err)
		return
	}
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if r := new(result); json.Unmarshal(lines.Bytes(), r) == nil {
			report(*r)
		}
	}
	if err := cmd.Wait(); err != nil {
		t.Errorf("the worker that began at seed %d: %v", first, err)
	}
}

// work plays a worker's schedules, and stops at its second failure.
func work(t *testing.T, n int) {
	debug.SetGCPercent(400) // the heap is small, and the stacks are many
	for seed, failures := *first, 0; seed < *first+n && failures < 2; seed += *stride {
		eventLog, err := play(t, seed, federation.Faulty)
		r := result{Seed: seed}
		if err != nil {
			r.Failure = err.Error()
			failures++
		}
		for _, mark := range coverageGoals {
			if slices.ContainsFunc(eventLog, func(line string) bool { return strings.HasPrefix(line[timestampLen:], mark) }) {
				r.Reached = append(r.Reached, mark)
			}
		}
		json.NewEncoder(os.Stdout).Encode(r)
	}
}

// An event log ends with a hash of every byte that was sent, and when. A schedule that is played
// second must not differ from one that is played first, or in a process of its own.
func TestOneSeedGivesOneTrace(t *testing.T) {
	slowtest.Mark(t)
	var eventLogs [][]string
	for _, seed := range []int{1, 2, 2, 1} {
		eventLog, _ := play(t, seed, federation.Faulty)
		eventLogs = append(eventLogs, eventLog)
	}
	for i := range len(eventLogs) / 2 {
		if !slices.Equal(eventLogs[i], eventLogs[len(eventLogs)-1-i]) {
			t.Errorf("seed %d gave two event logs", i+1)
		}
	}
}

// play plays one schedule, and returns what happened and the first violation.
func play(t *testing.T, seed, faulty int) (eventLog []string, err error) {
	// On one core, a table does its arithmetic in the task that asks for it.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	cryptotest.SetGlobalRandom(t, uint64(seed))
	w := newTestCluster(seed, faulty)
	defer w.end()
	w.catch(w.play)
	w.logf("the trace's hash is %x", w.trace.Sum32())
	return w.eventLog, w.failure
}
