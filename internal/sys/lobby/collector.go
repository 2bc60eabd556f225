package lobby

import (
	"context"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// The connections of all the process's lobbies, since they share one heap.
var allStrangers, allConnections atomic.Int64

const leastGCPercent = 20

// TuneGC sets the garbage collector's percentage until ctx ends, unless GOGC does.
//
// The collector lets garbage grow in proportion to the memory in use. At 150%, each
// byte that a stranger holds would cost two and a half. So the percentage falls from
// usual towards 20% with the strangers' share of the connections.
func TuneGC(ctx context.Context, usual int) {
	for current := 0; os.Getenv("GOGC") == ""; {
		if percent := gcPercent(usual, allStrangers.Load(), allConnections.Load()); percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
		if !wait.For(ctx, 100*time.Millisecond) {
			return
		}
	}
}

// gcPercent moves in steps of ten, because each change stops the world.
func gcPercent(usual int, strangers, connections int64) int {
	const rest = 50 // what else is on the heap counts as so many connections
	return usual - int(int64(usual-leastGCPercent)*strangers/(max(connections, strangers)+rest))/10*10
}
