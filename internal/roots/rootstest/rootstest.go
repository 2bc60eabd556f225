// Package rootstest has a disk in memory, for tests of what keeps roots.
package rootstest

import (
	"context"
	"maps"
	"slices"
	"sync"
)

// Disk is a roots.Disk. The zero value is empty.
type Disk struct {
	mu    sync.Mutex
	files map[uint64][][]byte
}

func (d *Disk) LoadRoots(_ context.Context, found func(file uint64, records [][]byte)) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, file := range slices.Sorted(maps.Keys(d.files)) {
		found(file, d.files[file])
	}
	return nil
}

func (d *Disk) AppendRoots(_ context.Context, file uint64, records [][]byte) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.files == nil {
		d.files = map[uint64][][]byte{}
	}
	for _, record := range records {
		d.files[file] = append(d.files[file], slices.Clone(record))
	}
	return nil
}

func (d *Disk) EraseRoots(_ context.Context, file uint64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.files, file)
	return nil
}
