package workload

import (
	"slices"

	"github.com/lanternwall/lanternwall/federation"
)

// clientsPerProcess is how many clients a server or a front is sized for. With 20,000 files it has 15,000 seats. The rest
// are for the second and third connections of clients that are failing over.
const clientsPerProcess = 12_000

// neededFronts returns how many fronts each server needs beside its own process, when two servers are dead.
func (w *Workload) neededFronts() int {
	return (w.Clients - 1) / (federation.Quorum * clientsPerProcess)
}

// FrontsPerServer returns how many fronts of each server, at least, run as processes of their own.
func (w *Workload) FrontsPerServer() int {
	least := w.Fronts
	if slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Kind == "kill-fronts" }) {
		least = max(least, 1)
	}
	return max(least, w.neededFronts())
}
