package keyring

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestKeysLastUntilErased(t *testing.T) {
	dir := t.TempDir()
	k := must.Get(Open(dir, 0))
	var public [5][]byte
	for serial := uint64(1); serial <= 4; serial++ {
		public[serial] = must.Get(k.Public(serial))
	}
	os.WriteFile(filepath.Join(dir, "5.v1.key.new"), make([]byte, 32), 0o600) // left by a crash
	k = must.Get(Open(dir, 0))
	if !bytes.Equal(must.Get(k.Public(4)), public[4]) {
		t.Error("a restart changed a key that may have been posted")
	}
	if err := k.Erase(3, [][]byte{nil, public[2]}); err != nil {
		t.Fatal(err)
	}
	if files := must.Get(os.ReadDir(dir)); len(files) != 3 {
		t.Errorf("files left: %v", files)
	}
	for _, k := range []*Keyring{k, must.Get(Open(dir, 0))} {
		for serial, key := range public {
			if have := k.Secret(key) != nil; have != (serial >= 2) {
				t.Errorf("has key %d: %v", serial, have)
			}
		}
	}
}

func TestAMissingKeyShowsAfterARestart(t *testing.T) {
	dir := t.TempDir()
	k := must.Get(Open(dir, 0))
	first, third, fourth := must.Get(k.Public(1)), must.Get(k.Public(3)), must.Get(k.Public(4))
	if k = must.Get(Open(dir, 0)); !k.GapAfter(first) || k.GapAfter(third) || k.GapAfter(fourth) {
		t.Errorf("gaps after keys 1, 3 and 4: %v, %v, %v", k.GapAfter(first), k.GapAfter(third), k.GapAfter(fourth))
	}
}
