package keyring

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestKeysLastUntilErased(t *testing.T) {
	dir := t.TempDir()
	k := must(Open(dir))
	var public [5][]byte
	for serial := uint64(1); serial <= 4; serial++ {
		public[serial] = must(k.Public(serial))
	}
	os.WriteFile(filepath.Join(dir, "5"+suffix+".new"), make([]byte, 32), 0o600) // left by a crash
	k = must(Open(dir))
	if !bytes.Equal(must(k.Public(4)), public[4]) {
		t.Error("a restart changed a key that may have been posted")
	}
	if err := k.Erase(3, [][]byte{nil, public[2]}); err != nil {
		t.Fatal(err)
	}
	if files := must(os.ReadDir(dir)); len(files) != 3 {
		t.Errorf("files left: %v", files)
	}
	for _, k := range []*Keyring{k, must(Open(dir))} {
		for serial, key := range public {
			if have := k.Secret(key) != nil; have != (serial >= 2) {
				t.Errorf("has key %d: %v", serial, have)
			}
		}
	}
}
