package durable

import (
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// cached asks without reading, since a read would fill the cache.
func cached(f *os.File) bool {
	page := must.Get(unix.Mmap(int(f.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED))
	defer unix.Munmap(page)
	var resident byte
	unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), 1, uintptr(unsafe.Pointer(&resident)))
	return resident&1 != 0
}

// After a failed sync, the lost bytes are in the cache, and look just like bytes that are saved.
func TestAFoldersNewOwnerReadsFromTheDisk(t *testing.T) {
	dir := t.TempDir()
	f := must.Get(os.Create(filepath.Join(dir, "file")))
	defer f.Close()
	write := func() {
		must.Get(f.WriteAt([]byte("bytes"), 0))
		must.Get(0, f.Sync())
	}
	write()
	if dropCache(f.Fd()); cached(f) {
		t.Skip("this file system keeps its files in memory")
	}
	write()
	defer must.Get(Lock(dir))()
	if cached(f) {
		t.Error("the file is still read from the cache")
	}
}
