package swarm

import (
	"io/fs"
	"slices"
	"sync"
	"unique"

	"github.com/lanternwall/lanternwall/internal/client/folder"
)

// A memoryFolder is a member's disk. A crowd's folders would be a third of its memory, so this one shares
// the federation's file with all the others, and holds nothing once it cannot be read again.
type memoryFolder struct {
	mu         sync.Mutex
	federation unique.Handle[string]
	files      map[string][]byte
	discards   bool
}

func (f *memoryFolder) ReadFile(name string) ([]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.discards {
		panic("swarm: a client has read " + name + " after its last start")
	}
	if name == folder.FederationFile && f.federation != (unique.Handle[string]{}) {
		return []byte(f.federation.Value()), nil
	}
	data, exists := f.files[name]
	if !exists {
		return nil, fs.ErrNotExist
	}
	return slices.Clone(data), nil
}

func (f *memoryFolder) WriteFile(name string, data []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.discards:
	case name == folder.FederationFile:
		f.federation = unique.Make(string(data))
	case f.files == nil:
		f.files = map[string][]byte{name: slices.Clone(data)}
	default:
		f.files[name] = append(f.files[name][:0], data...)
	}
	return nil
}

// discard empties the folder for good.
func (f *memoryFolder) discard() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.files, f.discards = nil, true
}
