package datadir

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
)

// RoundFiles implements round.Disk. Each round has a folder of its own, so that deleting
// the folder really is the end of the round's secrets.
type RoundFiles struct {
	dir      *Dir
	identity ed25519.PrivateKey // the secret that [spool.Open] needs
	spools   sync.Map           // a *spool.Spool for each fileName that has been loaded
}

// RoundFiles returns the files of the unpublished rounds, for the server with that identity key.
func (d *Dir) RoundFiles(identity ed25519.PrivateKey) *RoundFiles {
	return &RoundFiles{dir: d, identity: identity}
}

type fileName struct {
	round uint64
	file  string
}

func (f *RoundFiles) path(round uint64, file string) string {
	return f.dir.Path(filepath.Join(roundDir(round), file))
}

func (f *RoundFiles) Load(ctx context.Context, round uint64, file string, size int) (records [][]byte, err error) {
	err = f.dir.Retry(ctx, func() error {
		opened, all, lost, err := spool.Open(f.path(round, file), f.identity)
		if lost > 0 {
			f.dir.WarnCorruptRound(round, fmt.Sprintf("records in the file %s failed their checksums", file))
		}
		f.spools.Store(fileName{round, file}, opened)
		records = slices.DeleteFunc(all, func(b []byte) bool { return len(b) != size })
		return err
	})
	return records, err
}

func (f *RoundFiles) Append(ctx context.Context, round uint64, file string, records ...[]byte) error {
	opened, _ := f.spools.Load(fileName{round, file})
	return f.dir.Retry(ctx, func() error { return opened.(*spool.Spool).Append(records...) })
}

func (f *RoundFiles) Write(ctx context.Context, round uint64, file string, data []byte) error {
	return f.dir.Retry(ctx, func() error {
		if err := durable.MkdirAll(f.path(round, "")); err != nil {
			return err
		}
		path := f.path(round, file)
		return durable.Shred(path, func() error { return durable.WriteFile(path, data) })
	})
}

func (f *RoundFiles) Read(round uint64, file string) []byte {
	data, _ := os.ReadFile(f.path(round, file)) // unreadable is as good as absent
	return data
}

func (f *RoundFiles) Failing() bool { return f.dir.Err() != nil }

func (f *RoundFiles) Erase(ctx context.Context, floor uint64) error {
	for name := range f.spools.Range {
		if name.(fileName).round < floor {
			f.spools.Delete(name)
		}
	}
	return f.dir.Retry(ctx, func() error {
		parent := f.dir.Path(roundsDir)
		folders, err := os.ReadDir(parent)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		for _, folder := range folders {
			if n, parseErr := strconv.ParseUint(folder.Name(), 10, 64); parseErr == nil && n < floor {
				err = errors.Join(err, EraseTexts(f.dir.Path(""), n), durable.Remove(filepath.Join(parent, folder.Name())))
			}
		}
		return err
	})
}

// EraseTexts deletes and overwrites the unsigned record of a published round, in the data folder at
// path. That file has every text in the clear, and an operator may have to withhold one.
func EraseTexts(path string, round uint64) (err error) {
	for _, file := range []string{"record", "record.new"} { // the second is left by a crash
		file = filepath.Join(path, roundDir(round), file)
		if info, absent := os.Lstat(file); absent == nil && info.Mode().IsRegular() {
			err = errors.Join(err, durable.Shred(file, func() error { return durable.Remove(file) }))
		}
	}
	return err
}
