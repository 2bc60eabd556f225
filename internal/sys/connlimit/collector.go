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
	// heapTarget is how large garbage may make the heap. The guide asks for a machine with 8 GB.
	heapTarget = 5_000_000_000
	// Garbage may take the heap past smallHeap only at largeGCPercent. Such a heap has few pointers, and
	// touching fresh memory costs more than collecting does.
	smallHeap      = 512 << 20
	largeGCPercent = 40
)

// TuneGC sets the garbage collector's percentage until ctx ends, unless GOGC does.
//
// The collector lets garbage grow in proportion to the memory in use. At 150%, each byte that an
// unauthenticated connection holds would cost two and a half. So the percentage falls from usual
// towards 20% as the share of pending connections grows. It falls too as the memory in use nears
// heapTarget, which the headers of a large crowd with a wide table can fill.
//
// The percentage rises again by one step for each collection, because until the next collection the
// collector goes by a heap size that includes connections that have closed.
func TuneGC(ctx context.Context, usual int) { tuneGC(ctx, usual, heapTarget) }

func tuneGC(ctx context.Context, usual int, target uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	debug.SetGCPercent(usual)
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}}
	current, lastCycle := usual, uint64(0)
	for wait.Sleep(ctx, 50*time.Millisecond) {
		ceiling := current
		metrics.Read(samples)
		if cycle := samples[0].Value.Uint64(); cycle > lastCycle {
			lastCycle = cycle
			ceiling += gcStep
		}
		live := samples[1].Value.Uint64()
		ceiling = min(ceiling, percentWithin(target, live), max(percentWithin(smallHeap, live), largeGCPercent))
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

// percentWithin returns the percentage at which a heap with so many live bytes grows to target. It has a
// floor, which a memory limit lacks: a server that needs more must not spend its time collecting.
func percentWithin(target, live uint64) int {
	const most = 1000 // above any usual percentage
	return max(minGCPercent, (int(min(100*target/max(live, 1), most))-100)/gcStep*gcStep)
}
