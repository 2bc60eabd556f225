package keyring

import (
	"os"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// A disk reports a bad sector with EIO. So does a read at the start of /proc/self/mem.
func TestAnUnreadableKeyStaysUntilItsTime(t *testing.T) {
	dir := t.TempDir()
	k := must.Get(Open(dir))
	sound := must.Get(k.Public(2))
	for _, serial := range []uint64{1, 3} {
		must.Get(0, os.Symlink("/proc/self/mem", k.path(serial)))
	}
	k = must.Get(Open(dir))
	if files := must.Get(os.ReadDir(dir)); len(files) != 3 || k.Secret(sound) == nil {
		t.Fatalf("the files are %v", files)
	}
	fresh := must.Get(k.Public(3))
	must.Get(0, k.Erase(3, [][]byte{nil}))
	if files := must.Get(os.ReadDir(dir)); len(files) != 1 || must.Get(Open(dir)).Secret(fresh) == nil {
		t.Errorf("after a new key, the files are %v", files)
	}
}
