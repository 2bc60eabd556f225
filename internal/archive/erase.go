package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/record"
)

// This file overwrites the texts of withheld posts, and shows that they are gone.

// eraseOriginal overwrites a round's original copy in "rounds". It also drops whatever a
// failed or forgotten Append has left at the end of that file.
func (a *Archive) eraseOriginal(n uint64) error {
	own, _, err := a.locate(n)
	if err != nil {
		return err
	}
	return cmp.Or(a.zero(own.offset, own.end), a.dropTail(), durable.Sync(a.rounds), a.InPlace())
}

// dropTail cuts "rounds" off after its newest round. It spares a forgotten round that may have a text's last copy,
// unless the list may name a post in what follows.
func (a *Archive) dropTail() error {
	isListed := func(p Place) bool { return p.Round >= a.next }
	if a.forgotten && !slices.ContainsFunc(slices.Collect(maps.Keys(a.withheld)), isListed) {
		return nil
	}
	return a.rounds.Truncate(a.roundsEnd)
}

// ErrShared is returned by [Archive.Withhold] if its list is in force, but for the overwriting.
var ErrShared = errors.New("has a hard link elsewhere, and that copy would lose the whole round: " +
	"copy it with `cp -a` if you need it, and then delete the link")

// CheckUnshared fails if erasing a round from the archive in dir would erase it from a copy too.
func CheckUnshared(dir string) error {
	path := filepath.Join(dir, roundsFile)
	shared, err := durable.Shared(path)
	if shared {
		return fmt.Errorf("%s %w", path, ErrShared)
	}
	return err
}

// zero overwrites a part of "rounds", unless that file is shared. It then notes why it has not.
func (a *Archive) zero(from, to int64) (writeErr error) {
	shared := CheckUnshared(a.dir)
	for at, piece := range blocks(from, to) {
		if _, readErr := a.rounds.ReadAt(piece, at); readErr != nil || !allZero(piece) {
			if errors.Is(shared, ErrShared) {
				a.setUnerased(shared)
				return nil
			} else if shared != nil {
				return shared
			}
			clear(piece)
			// Nobody can read a bad sector, so it need not take the zeros.
			if _, failed := a.rounds.WriteAt(piece, at); !durable.Lost(readErr) {
				writeErr = cmp.Or(writeErr, failed)
			}
		}
	}
	return writeErr
}

// blocks yields the offset of each of the disk's blocks in a range of a file, with zeros of its length.
func blocks(from, to int64) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for from < to {
			length := min(to-from, durable.BlockSize-from%durable.BlockSize)
			if !yield(from, make([]byte, length)) {
				return
			}
			from += length
		}
	}
}

func shred(path string) error {
	return durable.ShredUnshared(path, func() error { return durable.Remove(path) })
}

func allZero(b []byte) bool { return bytes.Count(b, []byte{0}) == len(b) }

// Peek reads round n from the archive in dir, which may be in use, and changes nothing.
// It also reports whether the round's original copy, with all its texts, reads back as overwritten.
func Peek(dir string, n uint64) (r *record.Round, originalErased bool, err error) {
	rounds, state, err := durable.Open(filepath.Join(dir, roundsFile), os.O_RDONLY)
	if state != durable.Present {
		return nil, false, cmp.Or(err, ErrNotFound)
	}
	defer rounds.Close()
	index, state, err := durable.Open(filepath.Join(dir, indexFile), os.O_RDONLY)
	if state != durable.Present {
		return nil, false, cmp.Or(err, ErrNotFound)
	}
	defer index.Close()
	info, err := index.Stat()
	if err != nil || n >= uint64(info.Size()/indexEntrySize) {
		return nil, false, cmp.Or(err, ErrNotFound)
	}
	a := &Archive{dir: dir, rounds: rounds, index: index, next: uint64(info.Size() / indexEntrySize), damaged: map[uint64]bool{}}
	if a.roundsEnd, err = rounds.Seek(0, io.SeekEnd); err != nil {
		return nil, false, err
	}
	if r, err = a.readRound(n); err != nil {
		return nil, false, fmt.Errorf("cannot read the archive in %s: %w", dir, err)
	}
	// The zeros may not have been synced yet. If that fails, the text comes back.
	if originalErased, err = a.originalErased(n); !originalErased || durable.SyncDir(rounds.Name()) != nil {
		return r, false, err
	}
	originalErased, err = a.originalErased(n)
	return r, originalErased, err
}

// originalErased reports whether round n's original copy reads as zeros. What cannot be read may come back.
func (a *Archive) originalErased(n uint64) (bool, error) {
	from, to, err := a.extent(n)
	for at, piece := range blocks(from, to) {
		if _, err := a.rounds.ReadAt(piece, at); err != nil || !allZero(piece) {
			return false, nil
		}
	}
	return err == nil, err
}

// Unerased returns why withheld texts that are not served are still on the disk, or nil.
func (a *Archive) Unerased() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.unerased
}

func (a *Archive) setUnerased(why error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unerased = why
}
