package datadir

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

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
		return shredAfter(path, func() error { return durable.WriteFile(path, data) })
	})
}

func (f *RoundFiles) Read(round uint64, file string) ([]byte, error) {
	data, _, err := durable.Read(f.path(round, file))
	if file == recordFile {
		f.dir.noteRecordRead(round, err)
	}
	return data, err
}

func (d *Dir) noteRecordRead(round uint64, err error) {
	if err == nil {
		d.unread.Delete(round)
		return
	}
	err = fmt.Errorf("%w, and that file may have the last copy of a text: mend the cause, or delete the file to do without it", err)
	if _, again := d.unread.Swap(round, err); !again {
		d.logger.Error("cannot read a round's record", "round", round, "error", err)
	}
}

// UnreadRecord returns why the record of a round could not be read at the last try, or nil.
func (d *Dir) UnreadRecord(round uint64) error {
	found, _ := d.unread.Load(round)
	err, _ := found.(error)
	return err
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
		return eraseRounds(f.dir.Path(""), floor, f.dir.untakenBelow, next)
	})
}

// eraseRounds is [RoundFiles.Erase] for the data folder at path. It erases only the records from round taken to before next.
func eraseRounds(path string, floor, taken, next uint64) error {
	return eachRound(path, func(n uint64) error {
		if n >= floor {
			return nil
		}
		return eraseRound(path, n, n < taken || n >= next)
	})
}

// eraseRound destroys a round's folder. Its secrets go even if its record must stay, or cannot be erased.
func eraseRound(path string, n uint64, spareRecord bool) error {
	folder, hasRecord := filepath.Join(path, roundDir(n)), false
	files, _, err := durable.List(folder)
	if errors.Is(err, syscall.ENOTDIR) {
		return durable.Remove(folder)
	}
	for _, file := range files {
		if hasRecord = hasRecord || file.Name() == recordFile; !strings.HasPrefix(file.Name(), recordFile) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(folder, file.Name())))
		}
	}
	if hasRecord && spareRecord && len(files) == 1 {
		return nil
	} else if hasRecord && spareRecord {
		return errors.Join(err, durable.SyncDir(folder))
	}
	if err == nil {
		err = EraseTexts(path, n)
	}
	if err != nil {
		return err
	}
	return durable.Remove(folder)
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
	if info, state, err := durable.Lstat(path); state != durable.Present || info.IsDir() {
		return err
	}
	return shredAfter(path, func() error { return durable.Remove(path) })
}

// shredAfter overwrites a secret under all its names. A record is no secret, so a copy that links to it is spared.
func shredAfter(path string, unlink func() error) error {
	if filepath.Base(path) == recordFile {
		return durable.ShredUnshared(path, unlink)
	}
	return durable.Shred(path, unlink)
}
