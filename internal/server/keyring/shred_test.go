//go:build !windows

package keyring

import (
	"bytes"
	"io"
	"os"
	"testing"
)

// An open file stands for the blocks that deleting it frees.
func TestTrapErasedKeyStaysOnDisk(t *testing.T) {
	k, err := Open(t.TempDir(), 0)
	if err == nil {
		_, err = k.Public(1)
	}
	if err != nil {
		t.Fatal(err)
	}
	freed, err := os.Open(k.path(1))
	if err != nil || k.Erase(2, nil) != nil {
		t.Fatal("cannot erase the key", err)
	}
	defer freed.Close()
	if left, _ := io.ReadAll(freed); !bytes.Equal(left, make([]byte, 32)) {
		t.Error("the deleted file still holds the key")
	}
}
