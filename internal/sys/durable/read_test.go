//go:build unix

package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"testing"
)

func TestOnlyAMissingNameIsAbsent(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(WriteFile("sound", []byte("7")), WriteFile("spoilt", []byte("x")), MkdirAll("folder"),
		os.Symlink("unmounted", "broken"), os.Symlink("folder", "linked"), os.Symlink("loop", "loop")); err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]State{
		"sound": Present, "spoilt": Damaged,
		"missing": Absent, "missing/deeper/file": Absent, "linked/missing": Absent,
		"folder": Unknown, "loop": Unknown, "sound/file": Unknown, "broken": Unknown, "broken/deeper/file": Unknown,
	} {
		n, got, err := ReadChecked(path, func(b []byte) (int, error) { return strconv.Atoi(string(b)) })
		if got != want || (n == 7) != (want == Present) || (err == nil) != (want == Present || want == Absent) || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: got %d in state %d with %v, want state %d", path, n, got, err, want)
		}
	}
}

func TestAClaimKnowsWhenItsPathLeadsElsewhere(t *testing.T) {
	for name, change := range map[string]func(dir string) error{
		"the lock is deleted":   func(dir string) error { return os.Remove(filepath.Join(dir, "lock")) },
		"the lock is made anew": func(dir string) error { return WriteFile(filepath.Join(dir, "lock"), nil) },
		"the folder is moved":   func(dir string) error { return os.Rename(dir, dir+".old") },
		"the folder is a copy": func(dir string) error {
			return errors.Join(os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old")))
		},
	} {
		dir := t.TempDir()
		claim, err := Hold(dir)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(claim.Check(), change(dir)); err != nil {
			t.Fatal(err)
		}
		if err := claim.Check(); !errors.Is(err, ErrGone) {
			t.Errorf("%s: got %v", name, err)
		}
		claim.Release()
	}
}
