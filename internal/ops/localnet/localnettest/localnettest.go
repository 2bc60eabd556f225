// Package localnettest gives tests the real lanternwall program, and a running
// federation of it.
package localnettest

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
)

// Binary builds a program of cmd/ in a folder that lasts as long as the
// test, and returns its path.
func Binary(t testing.TB, name string, linkerFlags ...string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if runtime.GOOS == "windows" {
		path += ".exe"
	}
	build := exec.Command("go", "build", "-ldflags=-s -w "+strings.Join(linkerFlags, " "),
		"-o", path, "github.com/lanternwall/lanternwall/cmd/"+name)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", name, err, output)
	}
	return path
}

// Start runs seven servers on loopback until the test ends. The name, period,
// capacities and crowd are taken from rules.
func Start(t testing.TB, rules federation.Federation) *localnet.Net {
	t.Helper()
	addresses, release, err := localnet.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	n, err := localnet.Create(t.TempDir(), localnet.Plan{Rules: rules, Addresses: addresses})
	if err != nil {
		t.Fatal(err)
	}
	binary := Binary(t, "lanternwall")
	t.Cleanup(n.Stop)
	if err := n.Start(binary); err != nil {
		t.Fatal(err)
	}
	return n
}
