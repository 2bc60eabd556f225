package drill_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/drill/workload"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet/localnettest"
)

// builds returns the two programs of a workload that upgrades: those that
// LANTERNWALL_BUILDS lists, or else this tree under two names.
func builds(t *testing.T, w *workload.Workload) []string {
	if !slices.ContainsFunc(w.Faults, func(f workload.Fault) bool { return f.Kind == "upgrade" }) {
		return nil
	}
	if given := os.Getenv("LANTERNWALL_BUILDS"); given != "" {
		return strings.Split(given, ",")
	}
	const stamp = "-X github.com/lanternwall/lanternwall/internal/sys/version.stamp="
	return []string{localnettest.Binary(t, "lanternwall", stamp+"old"), localnettest.Binary(t, "lanternwall", stamp+"new")}
}

// upgraded demands that no round aborted, and that each server's status showed the
// seven at one version, then at two, and last all at the second.
func upgraded(t *testing.T, d outcome) {
	noAbort(t, d)
	if len(d.report.Exits) > 0 {
		t.Errorf("servers ended badly: %v", d.report.Exits)
	}
	for n := 1; n <= federation.Size; n++ {
		var seen [][]string // the distinct versions, at each change
		for _, m := range d.measurements {
			if s := m.Server; s != nil && s.Number == n && len(s.Versions) == federation.Size && !slices.Contains(s.Versions, "") {
				seen = append(seen, slices.Compact(slices.Sorted(slices.Values(s.Versions))))
			}
		}
		seen = slices.CompactFunc(seen, slices.Equal)
		if len(seen) != 3 || len(seen[0]) != 1 || len(seen[1]) != 2 || len(seen[2]) != 1 || seen[0][0] == seen[2][0] {
			t.Errorf("server %d showed the versions %v", n, seen)
		} else {
			t.Logf("server %d showed the versions %v", n, seen)
		}
	}
}
