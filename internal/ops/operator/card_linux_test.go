package operator_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// A copy of a card keeps its mode, and the server's user must be able to read it.
func TestACardIsPublicAndItsKeyIsNot(t *testing.T) {
	home := t.TempDir()
	defer syscall.Umask(syscall.Umask(0o077))
	must.Get(operator.InitNewsroom(home, "The Gazette"))
	for name, want := range map[string]os.FileMode{operator.CardFile: 0o644, "newsroom.key": 0o600} {
		if got := must.Get(os.Stat(filepath.Join(home, name))).Mode(); got != want {
			t.Errorf("%s is %v", name, got)
		}
	}
}
