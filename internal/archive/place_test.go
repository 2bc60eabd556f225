//go:build unix

package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestNothingIsConfirmedIntoFilesThatAreGone(t *testing.T) {
	for _, name := range []string{"rounds", "index"} {
		dir, log := t.TempDir(), postsLog(2)
		a, path := open(t, dir), filepath.Join(dir, name)
		fill(t, a, log.Rounds[:1])
		check(t, durable.WriteFile(path, must.Get(os.ReadFile(path))))
		if err := a.Append(log.Rounds[1]); !errors.Is(err, durable.ErrGone) || a.NextRound() != 1 || onDisk(dir, "worse 1") {
			t.Errorf("with a new %s, appending gave %v", name, err)
		}
		if err := a.Withhold(Withheld{{0, 2}: "a reason"}); !errors.Is(err, durable.ErrGone) || onDisk(dir, "a reason") {
			t.Errorf("with a new %s, withholding gave %v", name, err)
		}
	}
}

// A vanishingFile is deleted as it is synced.
type vanishingFile struct{ *os.File }

func (f vanishingFile) Sync() error { return os.Remove(f.Name()) }

func TestAFileThatGoesDuringAWriteConfirmsNothing(t *testing.T) {
	a := open(t, t.TempDir())
	a.index = vanishingFile{a.index.(*os.File)}
	if err := a.Append(postsLog(1).Rounds[0]); !errors.Is(err, durable.ErrGone) || a.NextRound() != 0 {
		t.Errorf("got %v", err)
	}
}

func TestPeekFindsNoRoundWithoutEitherFile(t *testing.T) {
	for _, name := range []string{"rounds", "index"} {
		dir := t.TempDir()
		fill(t, open(t, dir), postsLog(1).Rounds)
		check(t, os.Remove(filepath.Join(dir, name)))
		if _, _, err := Peek(dir, 0); err != ErrNotFound {
			t.Errorf("without %s: %v", name, err)
		}
	}
}
