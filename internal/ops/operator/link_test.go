package operator

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestAQRCodeReplacesNoFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "1.png")
	must.Get(0, WriteQR(path, "https://one.example/"))
	first := must.Get(os.ReadFile(path))
	if err := WriteQR(path, "https://another.example/"); err == nil || !bytes.Equal(first, must.Get(os.ReadFile(path))) {
		t.Errorf("the first picture is replaced: %v", err)
	}
}
