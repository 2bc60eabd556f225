package datadir

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/lanternwall/lanternwall/internal/roots"
	"github.com/lanternwall/lanternwall/internal/server/keyring"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// A dealtFolder is a data folder with three dealings, which begin in round 5.
type dealtFolder struct {
	t        *testing.T
	dir      *Dir
	path     string
	file     string // that has them
	hashes   [][32]byte
	warnings bytes.Buffer
}

func newDealtFolder(t *testing.T) *dealtFolder {
	f := &dealtFolder{t: t, dir: tempDir(t)}
	f.path, f.dir.logger = f.dir.path, slog.New(slog.NewTextHandler(&f.warnings, nil))
	for store := f.start(); len(f.hashes) < 3; {
		f.deal(store)
	}
	return f
}

func (f *dealtFolder) start() *roots.Store {
	files := f.dir.RoundFiles(nil)
	store := roots.New(files, submission.MaxLife)
	store.StepTo(5)
	f.file = must.Get(files.rootsPath(5*roots.FilesPerRound), store.Load(f.t.Context()))
	return store
}

func (f *dealtFolder) deal(store *roots.Store) {
	d := submission.NewDraft([32]byte{}, 5, 1)
	d.Deal(ed25519.NewKeyFromSeed(make([]byte, 32)), submission.MaxLife)
	must.Get(0, store.Add(f.t.Context(), []*roots.Dealt{roots.DealtOf(d.Dealing, new(d.Roots.Of(1)))}))
	f.hashes = append(f.hashes, d.Header.Dealing)
}

func TestADamagedFileOfRootsCostsOnlyWhatIsDamaged(t *testing.T) {
	for name, c := range map[string]struct {
		damage func([]byte) []byte
		lost   int
		warns  bool
	}{
		"a bit of a root":   {func(b []byte) []byte { b[2*len(b)/3-1] ^= 1; return b }, 1, true},
		"a bit of a length": {func(b []byte) []byte { b[1] ^= 1; return b }, 0, true},
		"a torn write":      {func(b []byte) []byte { return b[:len(b)-100] }, 2, false},
	} {
		f := newDealtFolder(t)
		must.Get(0, os.WriteFile(f.file, c.damage(must.Get(os.ReadFile(f.file))), 0o600))
		f.deal(f.start())
		if missing := f.start().Missing(f.hashes, 5); len(missing) != 1 || missing[0] != f.hashes[c.lost] || f.warnings.Len() > 0 != c.warns {
			t.Errorf("%s: %d dealings are missing, and the log says %q", name, len(missing), &f.warnings)
		}
	}
}

// An open file stands for the blocks that deleting it frees.
func TestRootsAreOverwrittenWheneverTheirFileGoes(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows cannot remove an open file")
	}
	for name, c := range map[string]struct {
		act  func(*dealtFolder) error
		left int
	}{
		"grown old":    {func(f *dealtFolder) error { s := f.start(); s.StepTo(15); return s.ReplaceOld(t.Context()) }, 3},
		"a past era's": {func(f *dealtFolder) error { return EraseAllEras(f.path, anyFederation) }, 0},
		"a stray copy": {func(f *dealtFolder) error { return os.Rename(f.file, f.file+".new") }, 0},
		"damaged": {func(f *dealtFolder) error {
			return os.WriteFile(f.file, must.Get(os.ReadFile(f.file))[1:], 0o600)
		}, 2},
	} {
		f := newDealtFolder(t)
		old := must.Get(os.Open(f.file))
		defer old.Close()
		must.Get(0, c.act(f))
		if left := f.start().Len(); left != c.left {
			t.Errorf("%s: %d dealings are left", name, left)
		}
		if left := must.Get(io.ReadAll(old)); len(left) == 0 || bytes.Count(left, []byte{0}) != len(left) {
			t.Errorf("%s: the file was not overwritten", name)
		}
	}
}

// A link stands for a file that can be removed, but not written.
func TestRootsThatWereNotOverwrittenAreReported(t *testing.T) {
	for name, act := range map[string]func(*dealtFolder) error{
		"grown old":    func(f *dealtFolder) error { s := f.start(); s.StepTo(15); return s.ReplaceOld(t.Context()) },
		"a past era's": func(f *dealtFolder) error { return EraseAllEras(f.path, anyFederation) },
		"a stray copy": func(f *dealtFolder) error { return os.Rename(f.file, f.file+".new") },
		"damaged":      func(f *dealtFolder) error { return os.WriteFile(f.file, must.Get(os.ReadFile(f.file))[1:], 0o600) },
	} {
		f, elsewhere := newDealtFolder(t), filepath.Join(t.TempDir(), "roots")
		must.Get(0, os.Rename(f.file, elsewhere))
		if err := os.Symlink(elsewhere, f.file); err != nil {
			t.Skip(err)
		}
		must.Get(0, act(f))
		if f.start(); !must.Get(keyring.Open(f.dir.Path(KeysDir), 0)).NotOverwritten() {
			t.Errorf("%s: nobody is told", name)
		}
	}
}
