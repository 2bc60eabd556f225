package run

import (
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func onMachines(clients int, frontHosts, clientHosts string) *Run {
	return &Run{Workload: &workload.Workload{Clients: clients}, Setup: Setup{
		Addresses:  localnet.Addresses{Hosts: [7]string(strings.Split("abcdefg", "")), BasePort: 7400},
		FrontHosts: strings.Split(frontHosts, ""), ClientHosts: strings.Split(clientHosts, ""),
	}}
}

func TestFrontsAndSwarmsAreDealtEvenlyToTheirMachines(t *testing.T) {
	r := onMachines(200_000, "hijklmnHIJKLMN", "xyz")
	r.nameServers()
	if got := r.names["b:7464"]; !slices.Equal(got, []string{"b:7464", "i:7464", "I:7464", "i:7464", "I:7464"}) {
		t.Errorf("server 2 is at %v", got)
	}
	if !r.Keeps("b", 2) || !r.Keeps("I", 2) || r.Keeps("h", 2) {
		t.Error("server 2 is kept on the wrong machines")
	}
	if got := strings.Join(r.SwarmHosts(), ""); got != strings.Repeat("xyz", 14) {
		t.Errorf("the swarms are on %s", got)
	}
	if fronts := onMachines(200_000, "", "").Fronts(2); len(fronts) != 3 || fronts[2].Host != "b" {
		t.Errorf("without machines of their own, the fronts are %+v", fronts)
	}
}

func TestMachinesThatCannotCarryTheCrowdAreRefused(t *testing.T) {
	for want, r := range map[string]*Run{"multiple of seven": onMachines(1, "hi", "x"), "2 --client-hosts": onMachines(200_000, "", "x")} {
		if err := r.checkMachines(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error about %q", err, want)
		}
	}
}

func TestDialPassesADeadFrontAndUsesManyAddresses(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	r, sources := &Run{names: map[string][]string{"server": {"127.0.0.1:0", listener.Addr().String()}}}, map[string]bool{}
	for range 40 {
		conn, err := r.Dial(t.Context(), "tcp", "server")
		if err != nil {
			t.Fatal(err)
		}
		sources[conn.LocalAddr().(*net.TCPAddr).IP.String()] = true
		conn.Close()
	}
	if runtime.GOOS == "linux" && len(sources) < 10 {
		t.Errorf("40 clients came from only %v", sources)
	}
}
