package drill_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/internal/ops/localnet/localnettest"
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
			playWith(t, name, w, []string{server, server}, heldToLimits)
		})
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
