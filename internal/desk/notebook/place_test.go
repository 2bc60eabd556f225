package notebook

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestNoNoteIsConfirmedInAFolderThatIsGone(t *testing.T) {
	for looks := range 2 { // before the folder goes
		path, written := filepath.Join(t.TempDir(), "notes"), looks > 0
		n := must.Get(Open(path, func() error {
			if looks--; looks < 0 {
				return durable.ErrGone
			}
			return nil
		}))
		err := n.Change(func(*Contents) error { return nil })
		if _, missing := os.Stat(path); err != durable.ErrGone || written != (missing == nil) {
			t.Errorf("the change gave %v, and its file %v", err, missing)
		}
	}
}
