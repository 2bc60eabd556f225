package keyring

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// A disk reports a bad sector with EIO. So does a read at the start of /proc/self/mem.
func TestAnUnreadableKeyStaysUntilItsTime(t *testing.T) {
	dir := t.TempDir()
	k := must.Get(Open(dir, 0))
	sound := must.Get(k.Public(2))
	for _, serial := range []uint64{1, 3} {
		must.Get(0, os.Symlink("/proc/self/mem", k.path(serial)))
	}
	k = must.Get(Open(dir, 0))
	if files := must.Get(os.ReadDir(dir)); len(files) != 3 || k.Secret(sound) == nil {
		t.Fatalf("the files are %v", files)
	}
	fresh := must.Get(k.Public(3))
	must.Get(0, k.Erase(3, [][]byte{nil}))
	if files := must.Get(os.ReadDir(dir)); len(files) != 1 || must.Get(Open(dir, 0)).Secret(fresh) == nil {
		t.Errorf("after a new key, the files are %v", files)
	}
}

func TestAKeyThatWasNotOverwrittenIsReported(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "keys")
	k := must.Get(Open(dir, 0))
	must.Get(k.Public(1))
	if must.Get(0, k.Erase(2, nil)); k.NotOverwritten() {
		t.Error("a sound erasure is reported")
	}
	must.Get(0, os.Symlink("/proc/self/mem", k.path(2)))
	k = must.Get(Open(dir, 0))
	if must.Get(0, k.Erase(3, nil)); !k.NotOverwritten() || !must.Get(Open(dir, 1)).NotOverwritten() {
		t.Error("the failure is not reported, or a restart forgets it")
	}
	if must.Get(0, os.Remove(dir+noteSuffix)); k.NotOverwritten() {
		t.Error("the operator cannot end the report")
	}
}
