package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"lanternwall": main})
}

func TestScripts(t *testing.T) {
	slowtest.Mark(t)
	testscript.Run(t, testscript.Params{Dir: "testdata", Cmds: scriptCommands})
}

func TestItLinksNoAttacker(t *testing.T) {
	for _, system := range []string{"linux", "darwin", "windows"} {
		list := exec.Command("go", "list", "-deps", ".")
		list.Env, list.Stderr = append(os.Environ(), "GOOS="+system), os.Stderr
		out, err := list.Output()
		if err != nil || !strings.Contains(string(out), "lanternwall/internal/server\n") {
			t.Fatalf("go list for %s: %v\n%s", system, err, out)
		}
		if linked := regexp.MustCompile(`lanternwall/drill\b.*`).FindAll(out, -1); linked != nil {
			t.Errorf("on %s it links %s", system, linked)
		}
	}
}

// The sources' guide again, with the small program in the place of this one.
func TestTheSmallProgramDoesAllThatASourceNeeds(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("skipped: builds a program, and runs seven servers")
	}
	t.Parallel()
	bin := t.TempDir()
	if out, err := exec.Command("go", "build", "-o", filepath.Join(bin, "lanternwall"), "../lanternwall-source").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	testscript.Run(t, testscript.Params{Files: []string{"testdata/source.txtar"}, Cmds: scriptCommands, Setup: func(env *testscript.Env) error {
		env.Setenv("PATH", bin+string(os.PathListSeparator)+env.Getenv("PATH"))
		return nil
	}})
}

var scriptCommands = map[string]func(*testscript.TestScript, bool, []string){
	"ports":      scriptPorts,
	"federation": scriptFederation,
	"eventually": scriptEventually,
	"capture":    scriptCapture,
	"replace":    scriptReplace,
}

// scriptPorts sets PORT1 to PORT7, each to the first of five free ports.
func scriptPorts(ts *testscript.TestScript, _ bool, _ []string) {
	addresses, release, err := localnet.Reserve()
	ts.Check(err)
	ts.Defer(release)
	for n := 1; n <= federation.Size; n++ {
		_, port, err := net.SplitHostPort(addresses.Of(n, localnet.Clients))
		ts.Check(err)
		ts.Setenv(fmt.Sprint("PORT", n), port)
	}
}

// scriptEventually, given PATTERN COMMAND..., repeats the command until its
// output matches.
func scriptEventually(ts *testscript.TestScript, _ bool, args []string) {
	pattern := regexp.MustCompile("(?m)" + args[0])
	for end := time.Now().Add(3 * time.Minute); time.Now().Before(end); time.Sleep(300 * time.Millisecond) {
		ts.Exec(args[1], args[2:]...)
		if pattern.MatchString(ts.ReadFile("stdout")) {
			return
		}
	}
	ts.Fatalf("the output never matched")
}

// scriptCapture, given NAME PATTERN, sets a variable to the pattern's first
// group in the last command's output.
func scriptCapture(ts *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile("(?m)" + args[1]).FindStringSubmatch(ts.ReadFile("stdout"))
	if match == nil {
		ts.Fatalf("no match in the output")
	}
	ts.Setenv(args[0], match[1])
}

// scriptReplace, given FROM TO OLD NEW, copies a file with a text replaced.
func scriptReplace(ts *testscript.TestScript, _ bool, args []string) {
	ts.Check(os.WriteFile(ts.MkAbs(args[1]), []byte(strings.ReplaceAll(ts.ReadFile(args[0]), args[2], args[3])), 0o600))
}
