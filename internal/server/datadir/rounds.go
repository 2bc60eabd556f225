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
	"strings"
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
	erasing  sync.Mutex
	roots    sync.Map // a *rootsFile for each number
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
		records = slices.DeleteFunc(all, func(b []byte) bool { return size != 0 && len(b) != size })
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
		if err := shred(path + ".new"); err != nil { // left by a crash; WriteFile would only truncate it
			return err
		}
		return durable.Shred(path, func() error { return durable.WriteFile(path, data) })
	})
}

func (f *RoundFiles) Read(round uint64, file string) ([]byte, error) {
	data, err := os.ReadFile(f.path(round, file))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return data, nil
}

func (f *RoundFiles) Failing() bool { return f.dir.Err() != nil }

func (f *RoundFiles) Erase(ctx context.Context, floor, next uint64) error {
	for name := range f.spools.Range {
		if name.(fileName).round < floor {
			f.spools.Delete(name)
		}
	}
	return f.dir.Retry(ctx, func() error {
		f.erasing.Lock()
		defer f.erasing.Unlock()
		return eraseRounds(f.dir.Path(""), floor, next)
	})
}

// eraseRounds is [RoundFiles.Erase] for the data folder at path.
func eraseRounds(path string, floor, next uint64) error {
	parent := filepath.Join(path, roundsDir)
	folders, err := os.ReadDir(parent)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range folders {
		folder := filepath.Join(parent, entry.Name())
		switch n, parseErr := strconv.ParseUint(entry.Name(), 10, 64); {
		case parseErr != nil || n >= floor:
		case n < next || !isFile(filepath.Join(folder, recordFile)):
			err = errors.Join(err, EraseTexts(path, n), durable.Remove(folder))
		default:
			files, listErr := os.ReadDir(folder)
			err = errors.Join(err, listErr)
			for _, file := range files {
				if !strings.HasPrefix(file.Name(), recordFile) {
					err = errors.Join(err, durable.Remove(filepath.Join(folder, file.Name())))
				}
			}
		}
	}
	return err
}

// recordFile is round.RecordFile.
const recordFile = "record"

// EraseTexts deletes and overwrites the unsigned record of a published round, in the data folder at
// path. That file has every text in the clear, and an operator may have to withhold one.
func EraseTexts(path string, round uint64) error {
	file := filepath.Join(path, roundDir(round), recordFile)
	return errors.Join(shred(file), shred(file+".new")) // the second is left by a crash
}

func shred(path string) error {
	if !isFile(path) {
		return nil
	}
	return durable.Shred(path, func() error { return durable.Remove(path) })
}

func isFile(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode().IsRegular()
}
