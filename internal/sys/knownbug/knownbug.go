// Package knownbug marks a test as expected to fail, because it shows a bug that is not mended yet.
//
// Package testing cannot take a failure back. So a marked test runs in a second process, and the
// first reports the outcome. Each bug's name must be under "Known issues" in docs/known-issues.md,
// or under "Limits" if it has no fix.
package knownbug

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// ShowVariable names an environment variable. If it is not empty, marks are ignored, and their tests fail.
// That shows how each bug fails; there is no gain to measure. It is off so that the tests pass. Set it
// while mending a bug. Each bug has its own entry in the journal, and this switch has none.
const ShowVariable = "LANTERNWALL_SHOW_BUGS"

// Mark says that the test or subtest fails because of the named bug. If it does, it is reported as
// skipped. If it passes, it is reported as failed. Call Mark before the test does any work.
func Mark(t *testing.T, bug string) {
	t.Helper()
	mark(t, bug, t.Fatalf)
}

// MarkSometimes is [Mark] for a bug that shows only now and then. The test may pass.
func MarkSometimes(t *testing.T, bug string) {
	t.Helper()
	mark(t, bug, t.Skipf)
}

// MarkShown is for a run that is too long to repeat, such as a drill. Call it in a subtest that is
// about to report what the named bug has done. The subtest is then reported as skipped.
func MarkShown(t *testing.T, bug string) {
	t.Helper()
	if os.Getenv(ShowVariable) == "" {
		t.Skipf("KNOWN BUG %s", bug)
	}
}

func mark(t *testing.T, bug string, onPass func(format string, args ...any)) {
	t.Helper()
	if os.Getenv(ShowVariable) != "" {
		return
	}
	if testing.Short() {
		t.Skipf("KNOWN BUG %s: not run with -short", bug)
	}
	output, err := runAlone(t)
	ended := func(how string) bool { return bytes.Contains(output, []byte("--- "+how+": "+t.Name()+" (")) }
	switch {
	case ended("FAIL"):
		t.Skipf("KNOWN BUG %s\n%s", bug, quote(output))
	case err == nil && ended("SKIP"):
		t.Skipf("KNOWN BUG %s: the test skipped itself\n%s", bug, quote(output))
	case err == nil && ended("PASS"):
		onPass("KNOWN BUG %s did not show. If it is mended, remove the mark, and its line in docs/known-issues.md.", bug)
	default:
		t.Fatalf("the test of %s came to no verdict: %v\n%s", bug, err, quote(output))
	}
}

// runAlone runs only this test, with marks ignored, in a new process.
func runAlone(t *testing.T) ([]byte, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	args := []string{"-test.v", "-test.run=" + pattern}
	if deadline, ok := t.Deadline(); ok {
		args = append(args, "-test.timeout="+time.Until(deadline).String())
	}
	cmd := exec.Command(program, args...)
	cmd.Env = append(os.Environ(), ShowVariable+"=1")
	cmd.WaitDelay = 10 * time.Second // for a process that the test left running, with our pipe
	return cmd.CombinedOutput()
}

// quote returns the end of the output, in a form that no tool takes for this process's own verdicts.
func quote(output []byte) string {
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	return "> " + strings.Join(lines[max(0, len(lines)-40):], "\n> ")
}
