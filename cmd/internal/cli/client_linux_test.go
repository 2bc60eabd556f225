package cli

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// The runtime reads the setting only at its start, so it counts only if it is in
// the environment that the kernel gave the process.
func TestClientRunsWithFreedMemoryOverwritten(t *testing.T) {
	if home := os.Getenv("LANTERNWALL_TEST_HOME"); home != "" {
		client := clientCommand()
		client.SetArgs([]string{"--home", home})
		client.Execute() // which fails, for nobody has joined
		given := strings.Split(string(must.Get(os.ReadFile("/proc/self/environ"))), "\x00")
		if !slices.Contains(given, "GODEBUG=madvdontneed=1,"+submission.EraseGODEBUG) {
			t.Fatal("the client did not start itself again with the setting")
		}
		return
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "LANTERNWALL_TEST_HOME="+t.TempDir(), "GODEBUG=madvdontneed=1")
	if out, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}
