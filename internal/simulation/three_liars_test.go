package simulation

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Three liars can put a false quadratic through two honest shares. The checks must notice
// that as a wrong result, not only as a lack of progress. With two liars the same script does no harm.
func TestThreeLiarsBreakAnInvariant(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("it plays four schedules")
	}
	script := func(liars int) func(*testCluster) {
		return func(w *testCluster) {
			for _, s := range w.servers[len(w.servers)-liars:] {
				s.fault = lies
			}
			// The false shares agree with those of servers 1 and 4. Server 4 hears no other honest server's.
			w.victim = w.servers[3]
			w.drops = func(from, to int, m wire.Message) bool {
				_, share := m.(*wire.Share)
				return share && to == 4 && from != 1 && w.servers[from-1].fault != lies
			}
			w.begin()
			w.runUntil(w.now.Add(3 * period))
			w.victim = nil
			w.heal()
		}
	}
	for seed := 1; seed <= 2; seed++ { // both kinds of table
		t.Run(fmt.Sprint("three/", seed), func(t *testing.T) {
			_, err := runScript(t, seed, script(3))
			if t.Log(err); err == nil || !strings.HasPrefix(err.Error(), "invariant") {
				t.Error("three liars broke no invariant")
			}
		})
		playScript(t, seed, script(2))
	}
}
