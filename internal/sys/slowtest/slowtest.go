// Package slowtest keeps "go test ./..." quick. A test that takes more than about two seconds on
// two cores calls [Mark], and then runs only with the build tag "slow", which CI sets.
package slowtest

import "testing"

// Mark skips the test unless it was built with the tag "slow".
func Mark(t testing.TB) {
	t.Helper()
	if !enabled {
		t.Skip("slow: run it with -tags slow")
	}
}
