//go:build unix

package order

import (
	"bytes"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"
)

// TestFullDisk makes every write of all seven servers fail, three times. The limit is
// the whole process's, so the test runs in one of its own.
func TestFullDisk(t *testing.T) {
	if os.Getenv("ORDER_FULL_DISK") == "" {
		child := exec.Command(os.Args[0], "-test.run=^TestFullDisk$")
		child.Env = append(os.Environ(), "ORDER_FULL_DISK=1")
		var out bytes.Buffer
		child.Stdout, child.Stderr = &out, &out
		// Fork while no other test runs: for a moment the child holds all our ports.
		if err := child.Start(); err != nil {
			t.Fatal(err)
		}
		t.Parallel()
		if err := child.Wait(); err != nil {
			t.Fatalf("%v\n%s", err, &out)
		}
		return
	}
	var original syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &original); err != nil {
		t.Fatal(err)
	}
	c := startedCluster(t, all...)
	for i := range 3 {
		statement := c.newStatement("", MaxStatement)
		c.node(1).Submit(statement)
		time.Sleep(time.Duration(i) * 15 * time.Millisecond)
		syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: original.Max})
		c.await("all to say so", func() bool {
			return !slices.ContainsFunc(all, func(s int) bool { return c.node(s).Status().Err == nil || c.node(s).Status().CaughtUp })
		})
		syscall.Setrlimit(syscall.RLIMIT_FSIZE, &original)
		c.commit(all...)
		c.await("the entry", func() bool { return c.node(7).app.has(statement) })
	}
	c.stop(all...)
	c.start(all...)
	c.commit(all...)
}
