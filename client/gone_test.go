package client_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestNothingIsSavedIntoAFolderThatHasChangedHands(t *testing.T) {
	t.Parallel()
	for _, name := range []string{".", "lock", folder.IdentityFile, folder.OutboxFile} {
		for how, change := range map[string]func(path string) error{
			"deleted": os.RemoveAll,
			"moved":   func(path string) error { return os.Rename(path, path+".old") },
			"made anew": func(path string) error {
				if must.Get(0, os.Rename(path, path+".old")); name == "." {
					return os.CopyFS(path, os.DirFS(path+".old"))
				}
				return os.WriteFile(path, []byte("another client's"), 0o600)
			},
		} {
			path := filepath.Join(t.TempDir(), "home")
			dir := must.Get(client.OpenDir(path))
			defer dir.Close()
			for _, file := range []string{folder.IdentityFile, folder.OutboxFile, folder.OutboxFile, folder.ChangesFile} {
				must.Get(0, dir.WriteFile(file, []byte("before")))
			}
			must.Get(0, change(filepath.Join(path, name)))
			for _, file := range []string{folder.ChangesFile, folder.OutboxFile} {
				err := dir.WriteFile(file, []byte("after"))
				if stored, _ := os.ReadFile(filepath.Join(path, file)); string(stored) == "after" || err == nil ||
					!strings.Contains(err.Error(), "moved, deleted or replaced") {
					t.Errorf("%q was %s: %s holds %q, and the error is %v", name, how, file, stored, err)
				}
			}
		}
	}
}

func TestAFileThatIsDamagedUnderARunningClientIsWrittenAgain(t *testing.T) {
	for _, name := range []string{folder.IdentityFile, folder.OutboxFile} {
		path := t.TempDir()
		dir := must.Get(client.OpenDir(path))
		defer dir.Close()
		must.Get(0, dir.WriteFile(name, []byte("sound")))
		must.Get(0, os.WriteFile(filepath.Join(path, name), []byte("sOund"), 0o600))
		err := dir.WriteFile(folder.ChangesFile, nil)
		if stored := must.Get(os.ReadFile(filepath.Join(path, name))); err != nil || string(stored) != "sound" {
			t.Errorf("%s holds %q, and the error is %v", name, stored, err)
		}
	}
}
