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

// These count the connections of every call of [Serve] in the process, since all share one heap.
var allPending, allConnections atomic.Int64

const (
	minGCPercent = 20
	gcStep       = 10 // each change stops the world, so small ones are not made
)

// TuneGC sets the garbage collector's percentage until ctx ends, unless GOGC does.
//
// The collector lets garbage grow in proportion to the memory in use. At 150%, each byte that an
// unauthenticated connection holds would cost two and a half. So the percentage falls from usual
// towards 20% as the share of pending connections grows.
//
// The percentage rises again by one step for each collection, because until the next collection the
// collector goes by a heap size that includes connections that have closed.
func TuneGC(ctx context.Context, usual int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	debug.SetGCPercent(usual)
	cycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	current, lastCycle := usual, uint64(0)
	for wait.Sleep(ctx, 50*time.Millisecond) {
		ceiling := current
		metrics.Read(cycles)
		if cycle := cycles[0].Value.Uint64(); cycle > lastCycle {
			lastCycle = cycle
			ceiling += gcStep
		}
		if percent := min(ceiling, gcPercent(usual, allPending.Load(), allConnections.Load())); percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
	}
}

func gcPercent(usual int, pending, connections int64) int {
	const rest = 50 // what else is on the heap counts as so many connections
	return usual - int(int64(usual-minGCPercent)*pending/(max(connections, pending)+rest))/gcStep*gcStep
}
