package keyring

import (
	"bytes"
	"os"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// Each era counts its keys from 1. Whoever has the backup could open what is sealed to a key from it.
func TestAKeyFromAnEarlierErasBackupIsNotUsedAgain(t *testing.T) {
	for era := range 2 {
		dir := t.TempDir()
		old := must.Get(must.Get(Open(dir, era)).Public(3))
		k := must.Get(Open(dir, era+1))
		fresh := must.Get(k.Public(3))
		if files := must.Get(os.ReadDir(dir)); bytes.Equal(fresh, old) || k.Secret(old) != nil || len(files) != 1 {
			t.Errorf("a key of era %d is used or kept in the next, whose files are %v", era, files)
		}
		if !bytes.Equal(must.Get(must.Get(Open(dir, era+1)).Public(3)), fresh) {
			t.Error("a restart changed a key that may have been posted")
		}
	}
}
