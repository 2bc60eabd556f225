//go:build unix

package client_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// Someone may keep a file of the folder on an encrypted volume.
func TestALinkedFileIsReplacedWhereItIs(t *testing.T) {
	home, volume := t.TempDir(), t.TempDir()
	link, target := filepath.Join(home, "identity"), filepath.Join(volume, "identity")
	must.Get(0, os.WriteFile(target, []byte("unlocked"), 0o600))
	must.Get(0, os.Symlink(target, link))
	old := must.Get(os.Open(target))
	defer old.Close()
	dir := must.Get(client.OpenDir(home))
	defer dir.Close()

	must.Get(0, dir.WriteFile("identity", []byte("locked")))
	if to, _ := os.Readlink(link); to != target || string(must.Get(os.ReadFile(target))) != "locked" {
		t.Errorf("the link leads to %q, and its target has %q", to, must.Get(os.ReadFile(target)))
	}
	left := make([]byte, 8)
	if old.Read(left); !bytes.Equal(left, make([]byte, 8)) {
		t.Errorf("the old file has %q", left)
	}

	// With the volume away, the file is not missing: a client would begin a new one.
	must.Get(0, os.RemoveAll(volume))
	if _, err := dir.ReadFile("identity"); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("reading: %v", err)
	}
	if err := dir.WriteFile("identity", []byte("another")); err == nil {
		t.Error("the link was replaced")
	}
}
