package datadir

import (
	"context"
	"errors"
	"path/filepath"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwall/lanternwall/internal/server/keyring"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
)

// This file makes [RoundFiles] a roots.Disk. Each file is a spool in [RootsDir].

func (f *RoundFiles) rootsPath(file uint64) string {
	return f.dir.Path(filepath.Join(RootsDir, strconv.FormatUint(file, 10)))
}

// rootsLoaders is how many files are read at once.
const rootsLoaders = 4

func (f *RoundFiles) LoadRoots(ctx context.Context, found func(file uint64, records [][]byte)) error {
	return f.dir.Retry(ctx, func() error {
		var files []uint64
		err := forRoots(f.dir.Path(""), func(path string) error {
			file, _ := strconv.ParseUint(filepath.Base(path), 10, 64)
			if path != f.rootsPath(file) {
				return keyring.Shred(f.dir.Path(KeysDir), path) // left by a crash, while a damaged file was being mended
			}
			files = append(files, file)
			return nil
		})
		var loaders errgroup.Group
		loaders.SetLimit(rootsLoaders)
		for _, file := range files {
			loaders.Go(func() error {
				_, records, err := f.openRoots(file)
				found(file, records)
				for _, record := range records {
					clear(record)
				}
				return err
			})
		}
		return errors.Join(err, loaders.Wait())
	})
}

// A rootsFile is a file of roots, which is open once it has a spool.
type rootsFile struct {
	sync.Mutex
	spool *spool.Spool
}

// openRoots returns a file's spool. If that was not open yet, it returns the records too.
func (f *RoundFiles) openRoots(file uint64) (_ *spool.Spool, records [][]byte, err error) {
	known, _ := f.roots.LoadOrStore(file, new(rootsFile))
	r := known.(*rootsFile)
	r.Lock()
	defer r.Unlock()
	if r.spool == nil {
		var lost int
		if r.spool, records, lost, err = spool.Open(f.rootsPath(file), f.identity); lost > 0 {
			f.dir.warn(RootsDir, "records failed their checksums", refetchParts)
		}
		if err == nil {
			err = keyring.Note(f.dir.Path(KeysDir), r.spool.Unerased)
		}
	}
	return r.spool, records, err
}

func (f *RoundFiles) AppendRoots(ctx context.Context, file uint64, records [][]byte) error {
	return f.dir.Retry(ctx, func() error {
		opened, _, err := f.openRoots(file)
		if err != nil {
			return err
		}
		return opened.Append(records...)
	})
}

func (f *RoundFiles) EraseRoots(ctx context.Context, file uint64) error {
	f.roots.Delete(file)
	return f.dir.Retry(ctx, func() error { return keyring.Shred(f.dir.Path(KeysDir), f.rootsPath(file)) })
}

// eraseRoots destroys all roots in the data folder at path.
func eraseRoots(path string) error {
	shred := func(file string) error { return keyring.Shred(filepath.Join(path, KeysDir), file) }
	return errors.Join(forRoots(path, shred), durable.Remove(filepath.Join(path, RootsDir)))
}

// forRoots calls f with the path of each file of roots in the data folder at path.
func forRoots(path string, f func(path string) error) error {
	files, _, err := durable.List(filepath.Join(path, RootsDir))
	for _, file := range files {
		if !file.IsDir() { // such as lost+found
			err = errors.Join(err, f(filepath.Join(path, RootsDir, file.Name())))
		}
	}
	return err
}
