// Package smoke plays the drill "smoke", with both kinds of table, as part of "go test -tags slow ./...".
//
// A drill runs in real time, and this one needs most of two cores. "go test" takes
// packages in the order of their names, so this one comes when the compiler and the
// other tests have all but finished. Beside them, on two cores, the drill starves.
package smoke

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	_ "github.com/lanternwall/lanternwall/drill" // so that a change to the system outdates a cached result

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

func TestSmoke(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("skipped: starts seven servers")
	}
	play := exec.CommandContext(t.Context(), "go", "test", "-count=1", "-v", "-run", "TestWorkloads/smoke", "../drill")
	play.Env = append(os.Environ(), "LANTERNWALL_DRILLS=smoke,smoke-whole")
	out, err := play.CombinedOutput()
	if err != nil || strings.Count(string(out), "--- PASS: TestWorkloads/smoke") != 2 {
		t.Fatalf("%v\n%s", err, out)
	}
}
