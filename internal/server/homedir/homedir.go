// Package homedir reads and writes a server's home folder: its key, its operator's
// settings and the federation's file. The server and the operator's commands share it.
package homedir

import (
	"fmt"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// The contents of a server's home folder. Only the first three need a backup, and the
// list of withheld posts: a server rebuilds its data from its peers.
const (
	KeyFile        = "server.key"
	SettingsFile   = "server.toml"
	FederationFile = "federation.toml"
	DataDir        = "data"
	HTTPSDir       = "https" // outside the data, because an authority will not issue a certificate again and again

	// ProgressFile says how far the log once got. It is outside the data, so that it shows when those are old.
	ProgressFile = "progress"
	// ForkedFile has the evidence that stopped the server: see "Two histories" in docs/protocol/recovery.md.
	ForkedFile = "forked"

	// These two files are empty. Their presence says why the key has no seat.
	WaitingFile = "waiting"
	RetiredFile = "retired"
)

// EraFile, in the data folder, is the federation's file for the era that the log and
// the secrets there belong to. The founding era has none.
const EraFile = "era.toml"

// NextEraFile, in the data folder, keeps a succession that [FederationFile] could not take. It is on disk
// before the last era's log is erased, and [EraFile] only after that.
const NextEraFile = "next-era.toml"

// Contents are the parsed files of a home folder.
type Contents struct {
	Home       string // the folder's path
	Federation *federation.Federation
	Key        *federation.ServerKey
	Settings   Settings
}

// Load reads a home folder.
func Load(dir string) (c Contents, err error) {
	c.Home = dir
	durable.SyncDir(dir) // in case a writer was killed just after a rename. A read-only home may refuse
	c.Key, err = ReadFile(c.Path(KeyFile), federation.ParseServerKey,
		"run `lanternwall init`, or restore it from your backup")
	if err != nil {
		return c, err
	}
	c.Settings, err = ReadFile(c.Path(SettingsFile), ParseSettings, "correct it, or restore it from your backup")
	if err != nil {
		return c, err
	}
	c.Federation, err = ReadFile(c.Path(FederationFile), federation.Parse,
		"found the federation with `lanternwall ceremony`, "+
			"or run `lanternwall federation accept` on the file that all seven operators agreed on")
	if err != nil {
		return c, err
	}
	if !c.MayRun() {
		return c, fmt.Errorf("%s has no card for this server's key: copy the right federation's file there, "+
			"or run `lanternwall federation apply` to wait for a seat", c.Path(FederationFile))
	}
	return c, nil
}

// Path returns the path of a file or folder in the home folder.
func (c Contents) Path(name string) string { return filepath.Join(c.Home, name) }

// NewestFederation returns the federation with the latest era that the folder knows. The home's own
// file may be from a backup, or may have been impossible to write. A damaged [EraFile] is passed over.
func (c Contents) NewestFederation() (*federation.Federation, error) {
	known := federation.NewDirectory(c.Federation)
	for _, name := range []string{EraFile, NextEraFile} {
		if saved, err := federation.Load(filepath.Join(c.Home, DataDir, name)); err == nil {
			if err := known.Merge(saved); err != nil && saved.ID() == c.Federation.ID() {
				return nil, err
			}
		}
	}
	return known.Federation(), nil
}

// MayRun reports whether the key has a seat, has had one, or is marked as waiting or retired.
func (c Contents) MayRun() bool {
	return c.Federation.EverHadSeat(c.Key) || !Missing(c.Path(WaitingFile)) || !Missing(c.Path(RetiredFile))
}

// Missing reports whether a file or folder is known not to exist.
func Missing(path string) bool {
	_, state, _ := durable.Stat(path)
	return state == durable.Absent
}

// WriteHome creates a home folder with server.key and server.toml in it.
func WriteHome(dir string, key *federation.ServerKey, settings Settings) error {
	text, err := toml.Marshal(settingsFile{settingsVersion, settings})
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(dir, SettingsFile), text); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, KeyFile), key.Marshal())
}

// ReadFile parses one of an operator's files. If it cannot, the error ends with advice.
func ReadFile[T any](path string, parse func([]byte) (T, error), advice string) (value T, err error) {
	data, state, err := durable.Read(path)
	if state == durable.Absent {
		return value, fmt.Errorf("%s is missing: %s", path, advice)
	}
	if err == nil {
		value, err = parse(data)
	}
	if err != nil {
		return value, fmt.Errorf("cannot use %s (%w): %s", path, err, advice)
	}
	return value, nil
}

// SaveFederation writes a federation's file, which is public. If the existing file has
// newer addresses, or a later era, they are kept.
func SaveFederation(path string, f *federation.Federation) error {
	newest := federation.NewDirectory(f)
	if old, state, err := durable.ReadChecked(path, federation.Parse); state == durable.Unknown {
		return fmt.Errorf("cannot replace %s (%w): check the disk and its permissions", path, err)
	} else if state == durable.Present && old.ID() == f.ID() {
		newest = federation.NewDirectory(old)
		if err := newest.Merge(f); err != nil {
			return err
		}
	}
	if err := durable.WritePublicFile(path, newest.Federation().Marshal()); err != nil {
		return fmt.Errorf("cannot write %s (%w): check the disk and its permissions", path, err)
	}
	return nil
}

// HomeOf returns the home folder whose data folder is dir, or else dir. A newcomer runs
// a mirror there, which must obey the same list of withheld posts as its server will.
func HomeOf(dir string) string {
	abs, _ := filepath.Abs(dir)
	if filepath.Base(abs) == DataDir && !Missing(filepath.Join(filepath.Dir(abs), SettingsFile)) {
		return filepath.Dir(abs)
	}
	return dir
}
