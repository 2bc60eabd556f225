package tally

import (
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
)

// itemAt returns item i of a list of items of one size.
func itemAt(list []byte, i, size int) []byte { return list[i*size : (i+1)*size : (i+1)*size] }

const (
	// batch is how many clients a core takes at a time.
	batch = 256
	// maxWorkers bounds memory: each worker holds one sheet, or a batch's factors.
	maxWorkers = 16
)

// ranges are the parts of some work that fall to one core: half-open ranges of indices.
type ranges = iter.Seq2[int, int]

// parallel cuts the numbers below n into ranges of up to size, and works on them on all cores.
func parallel(n, size int, worker func(mine ranges)) {
	var taken atomic.Int64
	next := func() int { return int(taken.Add(int64(size))) - size }
	mine := func(yield func(from, to int) bool) {
		for from := next(); from < n && yield(from, min(from+size, n)); {
			from = next()
		}
	}
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), maxWorkers, (n+size-1)/size) {
		workers.Go(func() { worker(mine) })
	}
	workers.Wait()
}
