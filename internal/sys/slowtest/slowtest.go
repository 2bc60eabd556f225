// Package slowtest keeps "go test ./..." quick. A test that takes more than about two seconds on
// two cores calls [Mark], and then runs only with the build tag "slow", which CI sets.
//
// The tag adds most tests of real servers. It is off for the time: on two cores the tests took 14.5
// minutes with them, and under six without. Set it before a change is handed in. See "Quick tests" in
// journal/testing.md.
package slowtest

import "testing"

// Mark skips the test unless it was built with the tag "slow".
func Mark(t testing.TB) {
	t.Helper()
	if !enabled {
		t.Skip("slow: run it with -tags slow")
	}
}
