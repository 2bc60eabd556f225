package drill_test

import (
	"cmp"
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
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/ops/localnet/localnettest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestFronts(t *testing.T) {
	const path = "workloads/tests/fronts.json"
	out, w := wanted(t, "fronts"), must.Get(workload.Load(path))
	parts := filepath.Join(out, "parts")
	if os.Getenv("LANTERNWALL_DRILLS_AGAIN") == "" {
		playOnMachines(t, path, parts, out)
	}
	result, err := drill.Merge(w, out, parts)
	if err != nil {
		t.Fatal(err)
	}
	conclude(t, "fronts", w, out, result, fronts)
}

// playOnMachines follows the recipe for many machines: each has its own address, its own copy of the prepared
// folder and its own output, and ends by itself. Servers 2, 5 and 6 have a machine for their fronts.
func playOnMachines(t *testing.T, path, parts, out string) {
	program, prepared := localnettest.Binary(t, "lanternwall-drill"), t.TempDir()
	addresses, release, err := localnet.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	run := func(args ...string) {
		p := localnet.Process{Path: program, Args: args, Log: filepath.Join(t.TempDir(), "log")}
		if err := cmp.Or(p.Start(), p.Wait()); err != nil {
			t.Errorf("%v: %v\n%s", args, err, must.Get(os.ReadFile(p.Log)))
		}
	}
	hosts := func(numbers ...int) string {
		var all []string
		for _, n := range numbers {
			all = append(all, "127.0.0."+strconv.Itoa(n))
		}
		return strings.Join(all, ",")
	}
	run("prepare", path, "--run", prepared, "--port", strconv.Itoa(addresses.BasePort),
		"--hosts", hosts(1, 2, 3, 4, 5, 6, 7), "--front-hosts", hosts(1, 8, 3, 4, 9, 10, 7), "--client-hosts", hosts(11, 12, 13))
	must.Get(0, os.RemoveAll(parts))
	var machines sync.WaitGroup
	for n := 1; n <= 13; n++ {
		own := t.TempDir()
		must.Get(0, exec.Command("cp", "-Rp", prepared+"/.", own).Run())
		machines.Go(func() { run("machine", "--run", own, "--host", hosts(n), "--out", filepath.Join(parts, hosts(n))) })
	}
	machines.Wait()
	run("merge", path, parts, "--out", out)
}

// fronts makes sure that every front held clients, that faults killed fronts and nothing more, and that
// the crowd grew among absent members.
func fronts(t *testing.T, d outcome) {
	noAbort(t, d)
	everyFrontHeldClients(t, d)
	noLinkBroke(t, d)
	for _, f := range d.history.Faults {
		for _, m := range d.measurements {
			if s := m.Server; s != nil && s.Number == f.Server && f.From+1 < m.T-s.Seconds && m.T < f.To-1 {
				if dead := f.Kind == "kill" || f.Kind == "kill-fronts" && s.Front > 0; dead != (s.RSS == 0) {
					t.Errorf("during its %s, process %d of server %d had %.0f bytes", f.Kind, s.Front, s.Number, s.RSS)
				}
			}
		}
	}
	first, last := d.report.Rounds[0], d.report.Rounds[len(d.report.Rounds)-1]
	if first.Participants > d.workload.Clients/2 || last.Participants < d.workload.Clients*3/4 {
		t.Errorf("the crowd went from %d to %d", first.Participants, last.Participants)
	}
	// The attackers enrol last.
	if !slices.ContainsFunc(d.history.Attacks, func(a history.Event) bool { return int(a.Client) == d.workload.Members }) {
		t.Errorf("no attacker became member %d", d.workload.Members)
	}
}

// noLinkBroke reads the fronts' logs. Clients get over a broken link so quickly that no rule would show one.
func noLinkBroke(t *testing.T, d outcome) {
	for n := 1; n <= 7; n++ {
		logs := must.Get(filepath.Glob(filepath.Join(d.out, "parts", "*", "server"+strconv.Itoa(n)+"-front*.log")))
		links := 0
		for _, log := range logs {
			links += strings.Count(string(must.Get(os.ReadFile(log))), "linked")
		}
		if want := d.workload.Fronts * (1 + len(d.workload.FaultsOf(n, "kill", "kill-fronts"))); links != want {
			t.Errorf("the fronts of server %d were started %d times, and linked %d times: see %v", n, want, links, logs)
		}
	}
}

func everyFrontHeldClients(t *testing.T, d outcome) {
	const idle = 16 // files, at most, of a front without clients
	held := map[[2]int]bool{}
	for _, m := range d.measurements {
		if s := m.Server; s != nil && s.Front > 0 && s.Files > idle {
			held[[2]int{s.Number, s.Front}] = true
		}
	}
	if len(held) != 7*d.workload.Fronts {
		t.Errorf("only these fronts held clients: %v", held)
	}
}
