// Package faulttest makes the kernel fail each of an operation's calls on files, one in each run.
// The code under test is unchanged, so no call can be overlooked. It works on Linux, and skips the test elsewhere.
package faulttest

import (
	"fmt"
	"syscall"
	"testing"
)

// A Run runs an operation once, and fails one of the calls that its goroutine makes.
// It returns a description of that call, which begins with its name, or "" if the operation made too few.
type Run func(operation func()) (failed string)

// Each repeats a trial until it has failed each call in turn, as a bad disk does and as a passing shortage does.
// The last trial of each kind has no fault. A trial sets up its files, calls run once, and checks what is left.
func Each(t *testing.T, trial func(t *testing.T, run Run)) {
	if testing.Short() {
		t.Skip("it takes hundreds of runs, on one goroutine")
	}
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENOMEM} {
		for n, more := 0, true; more; n++ {
			more = false
			t.Run(fmt.Sprint(errno, " at call ", n), func(t *testing.T) {
				trial(t, func(operation func()) string {
					failed, err := failCall(n, errno, operation)
					if err != nil {
						t.Skipf("cannot make calls fail here: %v", err)
					} else if more = failed != ""; !more && n == 0 {
						t.Error("the operation has touched no file")
					}
					t.Log("failed:", failed)
					return failed
				})
			})
		}
	}
}
