package run

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
)

const (
	// SwarmSize is the most clients that one process should host. A client that is
	// failing over has three connections, and a process may have 20,000 files. Under overload a
	// client wants all seven, and some of its dials then fail: see journal/bugs/bug-26-collapse.md.
	SwarmSize = 5000
	// maxPerAddress is how many clients of one machine may want the same address. Linux has 28,232 local ports for them.
	maxPerAddress = 20_000
)

// FewestSwarms returns how many swarms it takes to host the clients.
func (r *Run) FewestSwarms() int { return divideUp(r.Workload.Clients, SwarmSize) }

// SwarmHosts returns the machine of each slice of the clients.
func (r *Run) SwarmHosts() []string {
	return slices.Repeat(r.ClientHosts, divideUp(r.FewestSwarms(), max(len(r.ClientHosts), 1)))
}

// Keeps reports whether server n, or any of its fronts, runs on a machine.
func (r *Run) Keeps(host string, n int) bool {
	return host == r.Addresses.Hosts[n-1] || slices.ContainsFunc(r.Fronts(n), func(f Front) bool { return f.Host == host })
}

func divideUp(a, b int) int { return (a + b - 1) / b }

// checkMachines refuses machines that cannot carry the workload.
func (r *Run) checkMachines() error {
	if len(r.FrontHosts)%federation.Size != 0 {
		return errors.New("give --front-hosts seven names or addresses, or a multiple of seven; they may repeat")
	}
	addresses := federation.Quorum * max(len(r.FrontHosts)/federation.Size, 1)
	least := divideUp(r.Workload.Clients, addresses*maxPerAddress)
	if 0 < len(r.ClientHosts) && len(r.ClientHosts) < least && !net.ParseIP(r.Addresses.Hosts[0]).IsLoopback() {
		return fmt.Errorf("the clients' machines would run out of ports: give %d --client-hosts, or more --front-hosts", least)
	}
	return nil
}
