package drill_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/internal/ops/localnet/localnettest"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// Under a cgroup's quota of less than two cores, Go takes two threads. It cannot see the drill's quota,
// so it is told. With one thread a server is as on a small machine, and all its work queues.
func TestOverload(t *testing.T) {
	for _, test := range []struct {
		folder, name string
		threads      int
	}{{"standard", "starved", 2}, {"tests", "starve", 1}, {"tests", "starve-restart", 1}} {
		name := test.name
		t.Run(name, func(t *testing.T) {
			wanted(t, name)
			server := filepath.Join(t.TempDir(), "server")
			script := fmt.Sprintf("#!/bin/sh\nGOMAXPROCS=%d exec '%s' \"$@\"\n", test.threads, localnettest.Binary(t, "lanternwall-drill"))
			if err := os.WriteFile(server, []byte(script), 0o700); err != nil {
				t.Fatal(err)
			}
			w := must.Get(workload.Load(filepath.Join("workloads", test.folder, name+".json")))
			playWith(t, name, w, []string{server, server}, func(t *testing.T, d outcome) { heldToLimits(t, d); comesBack(t, d); publishesWhenSqueezed(t, d) })
		})
	}
}

// comesBack requires a published round within seven periods, from any moment after which no process is down or
// squeezed for so long. A collapse would otherwise pass for the known bug that makes rounds late.
func comesBack(t *testing.T, d outcome) {
	w, x := d.workload, d.history
	calm := func(from, to float64) bool {
		for i, limits := range w.CPU {
			on, off := w.CPUSpan(i)
			squeezed := 0 < limits.Servers && limits.Servers < 1 || 0 < limits.Clients && limits.Clients < 1
			if squeezed && on.Seconds() < to && from < off.Seconds() {
				return false
			}
		}
		return len(x.Faulty(x.Start.T+from, x.Start.T+to)) == 0
	}
	for from, to := 0.0, 7*w.PeriodS; to <= w.Length().Seconds(); from, to = from+1, to+1 {
		if calm(from, to) && !slices.ContainsFunc(x.Rounds, func(r history.Event) bool {
			return r.Status == history.Published && r.Deadline >= x.Start.T+from && r.T <= x.Start.T+to
		}) {
			t.Fatalf("no round was filled and published between %.0f s and %.0f s of the run", from, to)
		}
	}
}

// publishesWhenSqueezed requires that servers which have half of the CPU that they need publish half of the
// rounds that it could pay for, of those that are due meanwhile.
func publishesWhenSqueezed(t *testing.T, d outcome) {
	for i, limits := range d.workload.CPU {
		on, off := d.workload.CPUSpan(i)
		periods, published := (off-on).Seconds()/d.workload.PeriodS, 0.0
		for _, r := range d.history.Rounds {
			if at := r.Deadline - d.history.Start.T; r.Status == history.Published && on.Seconds() < at && at < off.Seconds() {
				published++
			}
		}
		if 0.5 <= limits.Servers && limits.Servers < 1 && published < limits.Servers*periods/2 {
			t.Run("squeezed", func(t *testing.T) {
				t.Logf("only %v rounds were published, of those due between %v and %v", published, on, off)
				knownbug.MarkShown(t, "short-of-cpu")
				t.Fail()
			})
		}
	}
}

// heldToLimits makes sure, by the kernel's figures, that no process had much more than the workload allows.
func heldToLimits(t *testing.T, d outcome) {
	cores := func(from, to float64) (servers, clients float64) {
		for _, m := range d.measurements {
			switch at := m.T - d.history.Start.T; {
			case at < from+1 || at >= to+1: // a sample is of the moments before it
			case m.Server != nil:
				servers += m.Server.CPU / (to - from)
			case m.Swarm != nil:
				clients += m.Swarm.CPU / (to - from)
			}
		}
		return servers, clients
	}
	first, _ := d.workload.CPUSpan(0)
	steadyServers, steadyClients := cores(0, first.Seconds())
	for i, limits := range d.workload.CPU {
		on, off := d.workload.CPUSpan(i)
		servers, clients := cores(on.Seconds(), off.Seconds()-1.5)
		servers, clients = servers/steadyServers, clients/steadyClients
		t.Logf("%+v: the servers used %.2f times their steady CPU, and the clients %.2f", limits, servers, clients)
		if limits.Servers > 0 && servers > 1.3*limits.Servers || limits.Clients > 0 && clients > 1.3*limits.Clients {
			t.Error("that is over the limit")
		}
	}
}
