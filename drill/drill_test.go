package drill_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/lanternwall/lanternwall/drill"
	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/report"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/ops/localnet/localnettest"
)

// A drill is run if LANTERNWALL_DRILLS lists its name, with commas between, or
// is "all". By default only smoke is. LANTERNWALL_DRILLS_OUT keeps the results.
func wanted(t *testing.T, name string) (out string) {
	names := os.Getenv("LANTERNWALL_DRILLS")
	if names == "" && !testing.Short() {
		names = "smoke"
	}
	if names != "all" && !slices.Contains(strings.Split(names, ","), name) {
		t.Skipf("set LANTERNWALL_DRILLS=%s, or =all, to run this", name)
	}
	if keep := os.Getenv("LANTERNWALL_DRILLS_OUT"); keep != "" {
		return filepath.Join(keep, name)
	}
	return t.TempDir()
}

// played is what a drill leaves behind.
type played struct {
	workload *workload.Workload
	out      string // the folder with its results
	report   *report.Report
	history  *history.Index
}

// play runs a drill if it is wanted, and fails the test if a promise is broken.
func play(t *testing.T, folder, name string) played {
	out := wanted(t, name)
	w, err := workload.Load(filepath.Join("workloads", folder, name+".json"))
	if err != nil {
		t.Fatal(err)
	}
	result, err := drill.Local(t.Context(), w, localnettest.Binary(t, "lanternwall-drill"), out, t.Output())
	if err != nil {
		t.Fatal(err)
	}
	if result.Print(t.Output()); len(result.Violations) > 0 {
		t.Fail()
	}
	events, err := history.Read(filepath.Join(out, drill.HistoryFile))
	if err != nil {
		t.Fatal(err)
	}
	return played{w, out, result, history.NewIndex(events)}
}

// TestWorkloads requires that every promise holds, and of some workloads more.
func TestWorkloads(t *testing.T) {
	for _, test := range []struct {
		folder, name string
		more         func(*testing.T, *report.Report, *history.Index)
	}{
		{"standard", "smoke", smoke},
		{"standard", "overfull", overfull},
		{"standard", "bench", uploadAtCapacity},
		{"standard", "attacks", attacks},
		{"standard", "crashes", nil},
		{"standard", "traitors", nil},
		{"standard", "deadlock", nil},
		{"standard", "outage", nil},
		{"standard", "quiet", quiet},
		{"tests", "steady", steady},
		{"tests", "jam", jam},
		{"tests", "overlap", nil},
		{"tests", "stalls", stalls},
		{"tests", "censors", nil},
		{"tests", "treason", nil},
		{"tests", "medley", nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			if d := play(t, test.folder, test.name); test.more != nil {
				test.more(t, d.report, d.history)
			}
		})
	}
}

func sum(r *report.Report, of func(report.Round) int) (total int) {
	for _, round := range r.Rounds {
		total += of(round)
	}
	return total
}

func smoke(t *testing.T, r *report.Report, _ *history.Index) {
	convicted := sum(r, func(round report.Round) int { return round.Convicted })
	dropped := sum(r, func(round report.Round) int { return round.Dropped })
	if convicted == 0 || dropped == 0 || len(r.Aborted) > 0 {
		t.Errorf("%d convicted, %d dropped out, aborted %v", convicted, dropped, r.Aborted)
	}
}

func overfull(t *testing.T, r *report.Report, x *history.Index) {
	// Posts are numbered in order of time: the burst follows the first 900.
	rounds := map[uint64]int{}
	for post := 901; post <= 2300; post++ {
		for _, published := range x.Posts[post].Published {
			rounds[published.Round]++
		}
	}
	for number, posts := range rounds {
		if round, _ := x.Round(number); posts != 1400 || round.Capacity != 1000 {
			t.Errorf("round %d, of capacity %d, has %d of the burst of 1,400", number, round.Capacity, posts)
		}
	}
	if r.Aborted[history.Overfull] > 1 {
		t.Errorf("the burst of 4,000 cost %d rounds", r.Aborted[history.Overfull])
	}
	uploadAtCapacity(t, r, x)
}

func uploadAtCapacity(t *testing.T, r *report.Report, _ *history.Index) {
	if r.AtCapacity == nil || r.AtCapacity.ClientUp > 300_000 || r.Rounds[0].UploadBytes > 300_000 {
		t.Errorf("a client uploads more than 300 KB: %+v, %+v", r.AtCapacity, r.Rounds[0])
	}
}

// stalls makes sure that the stalls were long enough to have thinned a round.
func stalls(t *testing.T, r *report.Report, _ *history.Index) {
	if r.Aborted[history.Stalled] < 3 {
		t.Errorf("the aborted rounds are %v", r.Aborted)
	}
}

func steady(t *testing.T, r *report.Report, _ *history.Index) {
	for _, round := range r.Rounds {
		if round.Capacity != 1000 || round.Chance != 1 {
			t.Errorf("round %d has capacity %d and chance %v", round.Round, round.Capacity, round.Chance)
		}
	}
}

func quiet(t *testing.T, r *report.Report, _ *history.Index) {
	if upload := r.Rounds[19].UploadBytes; upload > 50_000 {
		t.Errorf("in the twentieth round a client uploads %v bytes", upload)
	}
	if r.Aborted[history.Overfull] > 3 {
		t.Errorf("the burst cost %d rounds", r.Aborted[history.Overfull])
	}
}

// attacks makes sure that the attackers' tables reached the audit: a drill in
// which all were turned away at the door would show nothing about it.
func attacks(t *testing.T, _ *report.Report, x *history.Index) {
	for _, kind := range slices.Concat(workload.Convictable, []string{"bad-shares", "split", "cancel", "collide", "spam"}) {
		if !slices.ContainsFunc(x.Attacks, func(a history.Event) bool { return a.Kind == kind && a.Admitted }) {
			t.Errorf("no %s attack was ever admitted", kind)
		}
	}
}

// jam makes sure that the drill reached what it is for. Honest cells are drawn by
// the real client, so no seed decides this. The gangs cover 60 of a lane's 89 cells
// for the first 50 posts, and of its 118 for the rest, and a post is caught if all five
// of its cells are covered. All 300 escape less than once in 10⁷ runs.
func jam(t *testing.T, _ *report.Report, x *history.Index) {
	for _, post := range x.Posts {
		for _, retry := range post.Retried {
			saved := slices.ContainsFunc(post.Saved, func(s history.Event) bool { return s.Round == retry.Round })
			if round, _ := x.Round(retry.Round); saved && round.Status == history.Published {
				return
			}
		}
	}
	t.Error("the jam caught no honest post")
}

// TestParts follows the recipe for many machines: every part has its own copy
// of the prepared folder and its own output, and ends by itself.
func TestParts(t *testing.T) {
	out, program := wanted(t, "parts"), localnettest.Binary(t, "lanternwall-drill")
	addresses, release, err := localnet.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	run := func(args ...string) {
		if output, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput(); err != nil {
			t.Errorf("%v: %v\n%s", args, err, output)
		}
	}
	const smoke = "workloads/standard/smoke.json"
	prepared, results := t.TempDir(), t.TempDir()
	run("prepare", smoke, "--run", prepared, "--hosts", strings.Join(addresses.Hosts[:], ","), "--port", strconv.Itoa(addresses.BasePort))
	parts := [][]string{{"watch"}}
	for i := range 7 {
		parts = append(parts, []string{"keep", "--server", strconv.Itoa(i + 1)}, []string{"swarm", "--slice", strconv.Itoa(i), "--of", "7"})
	}
	var machines sync.WaitGroup
	for i, args := range parts {
		own := t.TempDir()
		if err := os.CopyFS(own, os.DirFS(prepared)); err != nil {
			t.Fatal(err)
		}
		machines.Go(func() { run(append(args, "--run", own, "--out", filepath.Join(results, "machine"+strconv.Itoa(i)))...) })
	}
	machines.Wait()
	run("merge", smoke, results, "--out", out)
}
