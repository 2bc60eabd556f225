package order

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// Erasing may fail, or be cut off, after any file. What is left must not pass for a log with all its votes.
func TestErasingALogForgetsItsLostVotesLast(t *testing.T) {
	d := disk{dir: filepath.Join(t.TempDir(), "log")}
	must.Get(0, os.Mkdir(d.dir, 0o700))
	for height := range int64(20) { // a folder may be listed by age, or in no order
		must.Get(0, os.WriteFile(d.path(height), nil, 0o600))
		if height == 10 {
			must.Get(0, os.WriteFile(filepath.Join(d.dir, lostFile), nil, 0o600))
		}
	}
	watch := must.Get(syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC))
	defer syscall.Close(watch)
	must.Get(syscall.InotifyAddWatch(watch, d.dir, syscall.IN_DELETE))
	must.Get(0, Erase(d.dir))
	removed := make([]byte, 4096)
	must.Get(syscall.Read(watch, removed))
	before, _, found := bytes.Cut(removed, []byte(lostFile))
	if n := bytes.Count(before, []byte(".log")); !found || n != 20 {
		t.Errorf("it removed %d of 20 segments before the note of lost votes", n)
	}
}

// An operator may keep the log on another disk, in a folder that has other files too.
func TestErasingALogFollowsNoLink(t *testing.T) {
	elsewhere, dir := t.TempDir(), filepath.Join(t.TempDir(), "log")
	other := filepath.Join(elsewhere, "other")
	must.Get(0, os.WriteFile(other, nil, 0o600))
	must.Get(0, os.Symlink(elsewhere, dir))
	must.Get(0, Erase(dir))
	if _, err := os.Stat(other); err != nil {
		t.Errorf("a file that is not the log's is gone: %v", err)
	}
	if _, err := os.Lstat(dir); err == nil {
		t.Error("the old log is still in use")
	}
}
