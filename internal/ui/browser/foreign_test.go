package browser

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestThePageReplacesOnlyItsOwnFiles(t *testing.T) {
	site := &Site{Files: map[string][]byte{indexFile: []byte("ours"), wasmFile: nil, ManifestFile: nil}, Headers: map[string]string{}}
	own, theirs := t.TempDir(), t.TempDir()
	if err := errors.Join(site.Write(own), site.Write(own)); err != nil {
		t.Error(err)
	}
	path := filepath.Join(theirs, indexFile)
	must.Get(0, os.WriteFile(path, []byte("theirs"), 0o600))
	if err := site.Write(theirs); err == nil || string(must.Get(os.ReadFile(path))) != "theirs" {
		t.Errorf("beside another site: %v", err)
	}
}
