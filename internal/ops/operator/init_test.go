package operator

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func writeKey(home string) func() error {
	return func() error { return os.WriteFile(filepath.Join(home, homedir.KeyFile), []byte("key"), 0o600) }
}

func TestAnInitThatWasKilledCanBeRepeated(t *testing.T) {
	first, left := t.TempDir(), t.TempDir()
	must.Get(0, createHome(first, []byte("old"), func() error { return os.CopyFS(left, os.DirFS(first)) }))
	if err := createHome(left, []byte("new"), writeKey(left)); err != nil {
		t.Error(err)
	}
	if files := must.Get(os.ReadDir(left)); len(files) != 2 || createHome(left, nil, writeKey(left)) == nil {
		t.Errorf("the home has %v, or was replaced", files)
	}
}

// The first has written nothing that the second could see.
func TestOfTwoInitsAtOnceOnlyOneWrites(t *testing.T) {
	home := t.TempDir()
	must.Get(0, createHome(home, nil, func() error {
		must.Get(0, os.Remove(filepath.Join(home, CardFile)))
		if createHome(home, nil, writeKey(home)) == nil {
			t.Error("the second has succeeded")
		}
		return nil
	}))
}

// The first was killed just after it had written the key, which has since been moved away.
func TestInitSparesAHomeThatWasUsedBesideAStaleLock(t *testing.T) {
	home := t.TempDir()
	for _, name := range []string{unfinishedFile, homedir.SettingsFile, homedir.FederationFile} {
		must.Get(0, os.WriteFile(filepath.Join(home, name), nil, 0o600))
	}
	if createHome(home, nil, writeKey(home)) == nil {
		t.Error("it has replaced the settings")
	}
}
