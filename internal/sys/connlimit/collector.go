package connlimit

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// The connections of all the process's lobbies, since they share one heap.
var allStrangers, allConnections atomic.Int64

const (
	leastGCPercent = 20
	gcStep         = 10 // each change stops the world, so small ones are not made
)

// TuneGC sets the garbage collector's percentage until ctx ends, unless GOGC does.
//
// The collector lets garbage grow in proportion to the memory in use. At 150%, each
// byte that a stranger holds would cost two and a half. So the percentage falls from
// usual towards 20% with the strangers' share of the connections.
//
// It rises again by one step for each collection, because until the next one the
// collector goes by a figure that includes the strangers who have left.
func TuneGC(ctx context.Context, usual int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	debug.SetGCPercent(usual)
	cycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	for current, seen := usual, uint64(0); wait.Sleep(ctx, 50*time.Millisecond); seen = cycles[0].Value.Uint64() {
		most := current
		if metrics.Read(cycles); cycles[0].Value.Uint64() > seen {
			most += gcStep
		}
		if percent := min(most, gcPercent(usual, allStrangers.Load(), allConnections.Load())); percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
	}
}

func gcPercent(usual int, strangers, connections int64) int {
	const rest = 50 // what else is on the heap counts as so many connections
	return usual - int(int64(usual-leastGCPercent)*strangers/(max(connections, strangers)+rest))/gcStep*gcStep
}
