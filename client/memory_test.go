//go:build !race

package client_test

import (
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
)

// Building takes a stack of 128 KB, which a client must not keep.
func TestAWaitingClientHasOnlySmallStacks(t *testing.T) {
	stacks := func() int {
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		return int(m.StackInuse)
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // the collector shrinks stacks, but not the command's
	factored.simulate(t, period, 1, func(w *testFederation) {
		w.run()
		w.until(4, 0.1)
		running := stacks()
		w.stop()
		synctest.Wait()
		if freed := running - stacks(); freed >= 128<<10 {
			t.Errorf("the client and its server had stacks of %d KB", freed>>10)
		}
	})
}
