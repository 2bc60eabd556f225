package run

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
)

// apartPort is where fronts listen if a relay has their server's client port. A relay could not hold their connections.
const apartPort localnet.Port = 23

// A Front is one that runs as a process of its own.
type Front struct {
	Number int    // from 1, for each server
	Host   string // its machine
	File   string // with its key

	address, listen string
}

// Fronts lists the fronts of server n. They run beside it, or as many on each of its machines for fronts.
func (r *Run) Fronts(n int) (fronts []Front) {
	var hosts []string
	for i := n - 1; i < len(r.FrontHosts); i += federation.Size {
		hosts = append(hosts, r.FrontHosts[i])
	}
	count := max(r.Workload.FrontsPerServer(), len(hosts))
	if hosts == nil {
		hosts = r.Addresses.Hosts[n-1 : n]
	}
	port := localnet.Clients
	if r.relaysClients(n) {
		port = apartPort
	}
	for i, host := range slices.Repeat(hosts, divideUp(count, len(hosts))) {
		a := r.Addresses
		a.Hosts[n-1] = host
		file := filepath.Join(r.Dir, fmt.Sprintf("server%d-front%d.toml", n, i+1))
		fronts = append(fronts, Front{i + 1, host, file, a.Of(n, port), a.Listen(n, port)})
	}
	return fronts
}

// prepareFronts does for each front what its operator would.
func (r *Run) prepareFronts() error {
	for n := 1; n <= federation.Size; n++ {
		for _, f := range r.Fronts(n) {
			options := operator.FrontOptions{Server: r.Addresses.Of(n, r.ownPeerPort(n)), Clients: f.listen, Web: "none"}
			if err := operator.AddFront(r.Home(n), "front"+strconv.Itoa(f.Number), f.File, options); err != nil {
				return err
			}
		}
	}
	return nil
}
