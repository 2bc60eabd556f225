package datadir

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/server/keyring"
	"github.com/lanternwall/lanternwall/internal/sys/faulttest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/upgrade"
)

// filesIn returns the contents of each file under path, but for those that only tell the operator of a failure.
func filesIn(path string) map[string]string {
	files := map[string]string{}
	must.Get(0, fs.WalkDir(os.DirFS(path), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && name != "lock" && name != "keys-not-overwritten" {
			files[name] = string(must.Get(os.ReadFile(filepath.Join(path, name))))
		}
		return err
	}))
	return files
}

// Whichever call fails, a folder that opens must be as if none had. So must one that opens at the second try.
func TestNoFailedCallChangesWhatOpeningAFolderLeaves(t *testing.T) {
	slowtest.Mark(t)
	founding := federationtest.New(federationtest.Options{Seed: "upgrade"})
	next := eraAfter(founding)
	put := func(path, name, text string) {
		must.Get(0, errors.Join(os.MkdirAll(filepath.Dir(filepath.Join(path, name)), 0o700), os.WriteFile(filepath.Join(path, name), []byte(text), 0o600)))
	}
	running := func(path string) { fill(t, path, founding.Federation, founding.Key(2)) }
	old := func(path string) { oldProgramsFolder(path); must.Get(0, upgrade.Fence(path)) }
	later := func(path string) { fill(t, path, next, founding.Key(2)) }
	signed := map[string]string{eraSnapshotFile(1): "signed"}
	for name, test := range map[string]struct {
		fill  func(path string)
		era   int // of the folder
		extra map[string]string
		fed   *federation.Federation
	}{
		"a start":                   {running, 0, nil, founding.Federation},
		"a start in a later era":    {later, 1, signed, next},
		"a lost era file":           {func(path string) { later(path); os.Remove(filepath.Join(path, homedir.EraFile)) }, 1, signed, next},
		"a change of era":           {running, 0, signed, next},
		"a change with lost votes":  {running, 0, map[string]string{eraSnapshotFile(1): "signed", "log/lost": ""}, next},
		"a change that it missed":   {running, 0, nil, next},
		"an upgrade":                {old, 0, signed, next},
		"an upgrade that it missed": {old, 0, nil, next},
		"an upgrade too soon":       {old, 0, nil, founding.Federation},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model := t.TempDir()
			test.fill(model)
			must.Get(must.Get(keyring.Open(filepath.Join(model, KeysDir), test.era)).Public(1))
			for name, text := range test.extra {
				put(model, name, text)
			}
			put(model, "rounds/9/record", "the last copy of a text")
			put(model, "rounds/9/held", "seeds")
			put(model, "log/aside/7", "the true history")
			fresh := func(t *testing.T) string {
				path := t.TempDir()
				must.Get(0, os.CopyFS(path, os.DirFS(model)))
				return path
			}
			start := func(path string) error {
				d, err := Open(path, test.fed, 2, slog.New(slog.DiscardHandler))
				if err == nil {
					defer d.Close()
					_, err = keyring.Open(d.Path(KeysDir), test.fed.Era())
				}
				return err
			}
			sound := fresh(t)
			wantErr, want := start(sound), filesIn(sound)
			faulttest.Each(t, func(t *testing.T, run faulttest.Run) {
				path := fresh(t)
				var err error
				if run(func() { err = start(path) }); err != nil {
					err = start(path)
				}
				if err != wantErr {
					t.Errorf("it ends with %v", err)
				}
				got := filesIn(path)
				for name, text := range want {
					if kept, has := got[name]; (!has || kept != text) && !(isAside(name) && slices.Contains(slices.Collect(maps.Values(got)), text)) {
						t.Errorf("%s is lost or changed", name)
					}
				}
				for name := range got {
					if _, wanted := want[name]; !wanted && !isAside(name) && (name != homedir.EraFile || wantErr != nil) {
						t.Errorf("%s is there", name)
					}
				}
			})
		})
	}
}

// isAside reports whether a file is of a log that was set aside. In doubt, a log is kept there and not erased.
func isAside(name string) bool { return strings.HasPrefix(name, "aside-") }
