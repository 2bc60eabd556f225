package durable

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

// A failingFile cannot read its second block.
type failingFile struct {
	*os.File
	err error
}

func (f failingFile) ReadAt(b []byte, at int64) (int, error) {
	if at == BlockSize {
		return 0, f.err
	}
	return f.File.ReadAt(b, at)
}

func TestSalvageKeepsTheBlocksAroundABadOne(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "file"), bytes.Repeat([]byte{1}, 2*BlockSize+5)
	os.WriteFile(path, content, 0o600)
	f, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	want := slices.Concat(content[:BlockSize], make([]byte, BlockSize), content[:5])
	if data, lost, err := salvage(failingFile{f, syscall.EIO}); !bytes.Equal(data, want) || !lost || err != nil {
		t.Errorf("%d bytes, lost is %v, and %v", len(data), lost, err)
	}
	if _, lost, err := salvage(failingFile{f, syscall.ENOMEM}); lost || !errors.Is(err, syscall.ENOMEM) {
		t.Errorf("a passing error: lost is %v, and %v", lost, err)
	}
}
