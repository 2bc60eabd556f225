package archive

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// A lossyFile is a file on Linux whose write-back fails. A failed sync gives up the writes, but reads
// still show them, and the next sync succeeds. They vanish only when the kernel's cache is dropped.
//
// The real file stands for that cache. Its pages show whether they have been dropped.
type lossyFile struct {
	*os.File
	failing bool
	disk    []byte // as of the last sync that succeeded
}

func newLossyFile(t *testing.T, f file) *lossyFile {
	g := &lossyFile{File: f.(*os.File)}
	check(t, g.Sync())
	check(t, unix.Fadvise(int(g.Fd()), 0, 0, unix.FADV_DONTNEED))
	if g.cached() {
		t.Skip("this file system keeps its files in memory")
	}
	g.failing = true
	return g
}

func (g *lossyFile) content() []byte {
	return must.Get(io.ReadAll(io.NewSectionReader(g.File, 0, 1<<30)))
}

// cached asks without reading, since a read would fill the cache.
func (g *lossyFile) cached() bool {
	page := must.Get(unix.Mmap(int(g.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED))
	defer unix.Munmap(page)
	var resident byte
	unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), 1, uintptr(unsafe.Pointer(&resident)))
	return resident&1 != 0
}

func (g *lossyFile) Sync() error {
	content := g.content()
	must.Get(0, g.File.Sync())
	if g.failing {
		return syscall.EIO
	}
	g.disk = content
	return nil
}

// heal ends the failures. If the cache was dropped, the file shows what is on the disk.
func (g *lossyFile) heal() {
	if g.failing = false; !g.cached() {
		must.Get(0, g.Truncate(0))
		must.Get(g.WriteAt(g.disk, 0))
	}
}

func TestARoundWhoseSyncFailedIsNotTakenForSaved(t *testing.T) {
	dir, log := t.TempDir(), postsLog(3)
	a := open(t, dir)
	fill(t, a, log.Rounds[:2])
	rounds := newLossyFile(t, a.rounds)
	if a.rounds = rounds; a.Append(log.Rounds[2]) == nil {
		t.Fatal("the sync did not fail")
	}
	if rounds.heal(); open(t, dir).NextRound() != 2 {
		t.Error("the next era has a round that is not on the disk")
	}
}

func TestZerosWhoseSyncFailedDoNotCountAsErased(t *testing.T) {
	dir := t.TempDir()
	a := open(t, dir)
	fill(t, a, postsLog(2).Rounds)
	rounds := newLossyFile(t, a.rounds)
	if a.rounds = rounds; a.Withhold(Withheld{{1, 2}: "why"}) == nil {
		t.Fatal("the sync did not fail")
	}
	rounds.heal()
	if _, erased, _ := Peek(dir, 1); erased {
		t.Error("the text counts as erased")
	}
	check(t, a.Withhold(Withheld{{1, 2}: "why"}))
	if _, erased, _ := Peek(dir, 1); !erased {
		t.Error("the second try has not erased it")
	}
}

func TestZerosThatCannotBeSyncedDoNotCountAsErased(t *testing.T) {
	dir := t.TempDir()
	a, rounds := open(t, dir), filepath.Join(dir, "rounds")
	fill(t, a, postsLog(2).Rounds)
	check(t, a.Withhold(Withheld{{1, 2}: "why"}))
	check(t, os.Remove(rounds))
	check(t, os.Symlink("/dev/zero", rounds)) // which refuses a sync
	if _, erased, err := Peek(dir, 1); erased || err != nil {
		t.Errorf("erased: %v, error: %v", erased, err)
	}
}
