package drill_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/drill"
	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/report"
	"github.com/lanternwall/lanternwall/drill/run"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet/localnettest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// A drill is run if LANTERNWALL_DRILLS lists its name, with commas between, or
// is "all". Package smoke asks for two. LANTERNWALL_DRILLS_OUT keeps the results.
//
// Drills are the only tests of whole federations under load. They are off because they run in real
// time, and fail on a busy machine. Name them when their cores are free, as CI does. See "Booking too
// few cores" in journal/testing.md.
//
// With LANTERNWALL_DRILLS_AGAIN set, a workload is not played: the results kept there are judged again.
// It is off because it shows nothing new of the servers. Set it after changing a rule or a mark, to
// save the minutes of a run. See journal/bugs/bug-25-checker-allowances.md.
func wanted(t *testing.T, name string) (out string) {
	names := os.Getenv("LANTERNWALL_DRILLS")
	if names != "all" && !slices.Contains(strings.Split(names, ","), name) {
		t.Skipf("set LANTERNWALL_DRILLS=%s, or =all, to run this", name)
	}
	if keep := os.Getenv("LANTERNWALL_DRILLS_OUT"); keep != "" {
		return filepath.Join(keep, name)
	}
	return t.TempDir()
}

// outcome is what a drill leaves behind.
type outcome struct {
	workload     *workload.Workload
	out          string // the folder with its results
	report       *report.Report
	history      *history.Index
	measurements []history.Measurement
}

// An expectation is what a drill must show, beyond that every promise held.
type expectation func(*testing.T, outcome)

// play runs those of a workload's drills that are wanted. The one with the workload's own
// name has factored tables. Unless the workload insists on those, NAME-whole has whole ones.
func play(t *testing.T, folder, name string, ofFactored, ofWhole expectation) {
	path := filepath.Join("workloads", folder, name+".json")
	t.Run(name, func(t *testing.T) { playOne(t, name, path, federation.Factored, ofFactored) })
	if !bytes.Contains(must.Get(os.ReadFile(path)), []byte(`"tables": "factored"`)) {
		t.Run(name+"-whole", func(t *testing.T) { playOne(t, name+"-whole", path, federation.Whole, ofWhole) })
	}
}

func playOne(t *testing.T, name, path string, tables federation.Tables, more expectation) {
	wanted(t, name)
	w, err := workload.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	w.Tables = tables
	playWith(t, name, w, builds(t, w), more)
}

// playWith plays a workload. For builds, see [run.Setup].
func playWith(t *testing.T, name string, w *workload.Workload, builds []string, more expectation) {
	out := wanted(t, name)
	var result *report.Report
	var err error
	if os.Getenv("LANTERNWALL_DRILLS_AGAIN") != "" {
		result, err = drill.Merge(w, out, filepath.Join(out, "parts"))
	} else {
		result, err = drill.Local(t.Context(), w, localnettest.Binary(t, "lanternwall-drill"), run.Setup{Builds: builds}, out, t.Output())
	}
	if err != nil {
		t.Fatal(err)
	}
	conclude(t, name, w, out, result, more)
}

// conclude judges what a drill has left in out.
func conclude(t *testing.T, name string, w *workload.Workload, out string, result *report.Report, more expectation) {
	result.Print(t.Output())
	judge(t, name, result.Violations)
	events, err := history.Read(filepath.Join(out, drill.HistoryFile))
	if err != nil {
		t.Fatal(err)
	}
	_, measurements, err := history.Gather(out)
	if err != nil {
		t.Fatal(err)
	}
	if more != nil {
		more(t, outcome{w, out, result, history.NewIndex(events), measurements})
	}
}

// TestWorkloads requires that every promise holds, and of some workloads more.
func TestWorkloads(t *testing.T) {
	for _, test := range []struct {
		folder, name        string
		ofFactored, ofWhole expectation
	}{
		{"standard", "smoke", smoke, smoke},
		{"standard", "overfull", bursts, overfull},
		{"standard", "bench", fewKilobytes, uploadAtCapacity},
		{"standard", "surge", surge, nil},
		{"standard", "everyone", everyone, nil},
		{"standard", "attacks", harmless, attacks},
		{"standard", "crashes", questioned, questioned},
		{"standard", "traitors", nil, nil},
		{"standard", "deadlock", nil, nil},
		{"standard", "outage", nil, nil},
		{"standard", "quiet", noAbort, quiet},
		{"tests", "widening", widening, nil},
		{"tests", "steady", steady, steady},
		{"tests", "jam", noJam, jam},
		{"tests", "browsers", browsers, nil},
		{"tests", "restart", restart, nil},
		{"tests", "overlap", nil, nil},
		{"tests", "succession", nil, nil},
		{"tests", "upgrade", upgraded, upgraded},
		{"tests", "stalls", stalls, stalls},
		{"tests", "censors", nil, nil},
		{"tests", "dealings", dealings, dealings},
		{"tests", "treason", nil, nil},
		{"tests", "medley", nil, nil},
	} {
		play(t, test.folder, test.name, test.ofFactored, test.ofWhole)
	}
}

func sum(r *report.Report, of func(report.Round) int) (total int) {
	for _, round := range r.Rounds {
		total += of(round)
	}
	return total
}

func smoke(t *testing.T, d outcome) {
	r := d.report
	convicted := sum(r, func(round report.Round) int { return round.Convicted })
	dropped := sum(r, func(round report.Round) int { return round.Dropped })
	if convicted == 0 || dropped == 0 || len(r.Aborted) > 0 {
		t.Errorf("%d convicted, %d dropped out, aborted %v", convicted, dropped, r.Aborted)
	}
}

// browsers makes sure that the tabs had posts. The drill's rules demand the rest: it
// starts only once every tab has been in a round, and each post must come out once.
func browsers(t *testing.T, d outcome) {
	if !slices.ContainsFunc(d.workload.Plan().Posts, func(p workload.Post) bool { return p.Client < d.workload.Browsers }) {
		t.Error("no browser posted")
	}
}

// questioned makes sure that the rule fresh_answers had something to judge.
func questioned(t *testing.T, d outcome) {
	for _, f := range d.history.Faults {
		if !slices.ContainsFunc(d.measurements, func(m history.Measurement) bool {
			return m.Answer != nil && m.Answer.Server == f.Server && m.Answer.Asked > f.To
		}) {
			t.Errorf("server %d named no newest round after its %s", f.Server, f.Kind)
		}
	}
}

// stalls makes sure that the stalls were long enough to have thinned a round.
func stalls(t *testing.T, d outcome) {
	r := d.report
	if r.Aborted[history.Stalled] < 3 {
		t.Errorf("the aborted rounds are %v", r.Aborted)
	}
}

func steady(t *testing.T, d outcome) {
	r := d.report
	for _, round := range r.Rounds {
		if round.Capacity != d.workload.FirstCapacity() || round.Chance != 1 {
			t.Errorf("round %d has capacity %d and chance %v", round.Round, round.Capacity, round.Chance)
		}
	}
}

// attacks makes sure that the attackers' tables reached the audit: a drill in which none was
// admitted would show nothing about the audit.
func attacks(t *testing.T, d outcome) {
	x := d.history
	for _, kind := range slices.Concat(workload.Convictable, []string{"bad-shares", "split", "cancel", "collide", "spam"}) {
		if !slices.ContainsFunc(x.Attacks, func(a history.Event) bool { return a.Kind == kind && a.Admitted }) {
			t.Errorf("no %s attack was ever admitted", kind)
		}
	}
}

// dealings makes sure that each attack was admitted with a dealing, and bare in a later round.
func dealings(t *testing.T, d outcome) {
	noAbort(t, d)
	dealt, bare := map[uint32]bool{}, map[string]bool{}
	for _, a := range d.history.Attacks {
		if a.Admitted && dealt[a.Client] && a.Round%3 != 0 {
			bare[a.Kind] = true
		}
		dealt[a.Client] = dealt[a.Client] || a.Admitted
	}
	if len(bare) < len(d.workload.Attacks) {
		t.Errorf("bare claims were admitted only for %v", bare)
	}
}
