package client

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestAFileWithABadSectorIsWrittenAgain(t *testing.T) {
	for _, name := range vitalFiles {
		d := must.Get(OpenDir(t.TempDir()))
		defer d.Close()
		must.Get(0, d.WriteFile(name, []byte("sound")))
		spoiled := filepath.Join(d.path, "spoiled") // a second name keeps the file's number from being used again
		must.Get(0, os.Link(filepath.Join(d.path, name), spoiled))
		d.load = func(path string) ([]byte, durable.State, error) {
			if os.SameFile(must.Get(os.Stat(path)), must.Get(os.Stat(spoiled))) {
				return nil, durable.Unknown, syscall.EIO
			}
			return durable.Read(path)
		}
		if err := d.WriteFile(folder.ChangesFile, nil); err != nil {
			t.Errorf("%s: nothing more is saved: %v", name, err)
		}
		if data, err := d.ReadFile(name); string(data) != "sound" {
			t.Errorf("%s has %q: %v", name, data, err)
		}
	}
}
