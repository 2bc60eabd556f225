package drill_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/internal/ops/localnet/localnettest"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
)

// Each server has 1.5 times the CPU of a steady round, and all seven are killed for a second.
// It needs eight free cores and Python, and takes about five minutes.
func TestStarved(t *testing.T) {
	out := filepath.Join(wanted(t, "starved"), "run")
	knownbug.MarkSometimes(t, "collapse")
	cmd := exec.Command("python3", "benchmarks/starve.py", localnettest.Binary(t, "lanternwall-drill"),
		"workloads/load/starve-restart.json", out, "2:1.5x")
	cmd.Env = append(os.Environ(), "SERVER_PROCS=1")
	if output, err := cmd.CombinedOutput(); err != nil {
		notes, _ := os.ReadFile(filepath.Join(out, "notes"))
		t.Errorf("%v\n%s%s", err, output, notes)
	}
}
