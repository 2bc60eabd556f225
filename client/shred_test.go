//go:build !windows

package client_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/client"
)

// Every outbox that a client ever wrote opens with its present key, and says which
// text it sent in which round. An open file stands for the blocks that were freed.
func TestTrapOldOutboxStaysOnDisk(t *testing.T) {
	path, snapshot := t.TempDir(), []byte("sent in round 9")
	dir, err := client.OpenDir(path)
	if err != nil || dir.WriteFile("outbox", snapshot) != nil {
		t.Fatal("cannot write the folder", err)
	}
	defer dir.Close()
	freed, err := os.Open(filepath.Join(path, "outbox"))
	if err != nil || dir.WriteFile("outbox", []byte("empty")) != nil {
		t.Fatal("cannot write the folder again", err)
	}
	defer freed.Close()
	if left, _ := io.ReadAll(freed); !bytes.Equal(left, make([]byte, len(snapshot))) {
		t.Errorf("the old file still holds %q", left)
	}
	if now, _ := dir.ReadFile("outbox"); string(now) != "empty" {
		t.Errorf("the new file holds %q", now)
	}
}
