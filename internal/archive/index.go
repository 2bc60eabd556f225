package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
	"github.com/lanternwall/lanternwall/record"
)

const (
	// A tile is a subtree of this height, as in package tlog.
	tileHeight = 8
	// tileLevels above the leaves serve a log of 2^32 rounds: 4,000 years at 30 s.
	tileLevels = 3

	indexVersion   = 1
	indexEntrySize = int64(spool.HeaderSize + 1 + 8 + 4 + record.LeafSize + tileLevels*tlog.HashSize)
)

var errCorrupt = errors.New("damaged on disk; remove the archive's folder, and it will be fetched again")

// An indexEntry is one round's record in the index.
type indexEntry struct {
	Offset int64  // in "rounds"
	Length uint32 // with the spool record's header
	Leaf   []byte
	// Subtrees[l-1] is the hash of the 256^l leaves that end with this one,
	// if the round completes such a subtree.
	Subtrees [tileLevels]tlog.Hash
}

func (a *Archive) indexEntryFor(r *record.Round, b []byte) *indexEntry {
	e := &indexEntry{Offset: a.roundsEnd, Length: uint32(len(b)), Leaf: r.Leaf(a.Federation())}
	for i := range e.Subtrees {
		if height := tileHeight * (i + 1); (r.Number+1)%(1<<height) == 0 {
			e.Subtrees[i] = r.Subtree(a.Federation(), height)
		}
	}
	return e
}

// serialize encodes or decodes the entry's fields.
func (e *indexEntry) serialize(c *coder.Coder) {
	coder.Number(c, &e.Offset, 8)
	c.Uint32(&e.Length)
	c.Require(0 <= e.Offset && e.Offset < 1<<62 && e.Length <= spool.HeaderSize+record.MaxRound)
	c.Fixed(e.Leaf)
	for i := range e.Subtrees {
		c.Fixed(e.Subtrees[i][:])
	}
}

func (e *indexEntry) bytes() []byte {
	return spool.Plain.Frame(nil, coder.Append([]byte{indexVersion}, e.serialize))
}

// parseIndexEntry reads the indexEntrySize bytes of b.
func parseIndexEntry(b []byte) (*indexEntry, error) {
	b, _ = spool.Plain.Cut(b)
	if len(b) > 0 && b[0] != indexVersion {
		return nil, fmt.Errorf("of version %d; upgrade lanternwall", b[0])
	}
	e := &indexEntry{Leaf: make([]byte, record.LeafSize)}
	if len(b) == 0 || !coder.Parse(b[1:], e.serialize) {
		return nil, errCorrupt
	}
	return e, nil
}

// readIndex reads the index entries of count rounds, starting at from.
func (a *Archive) readIndex(from uint64, count int) ([]*indexEntry, error) {
	b := make([]byte, int64(count)*indexEntrySize)
	if _, err := a.index.ReadAt(b, int64(from)*indexEntrySize); err != nil {
		return nil, err
	}
	entries := make([]*indexEntry, count)
	for i := range entries {
		var err error
		if entries[i], err = parseIndexEntry(b[int64(i)*indexEntrySize:][:indexEntrySize]); err != nil {
			a.corrupt.Store(true)
			return nil, fmt.Errorf("round %d is %w", from+uint64(i), err)
		}
	}
	return entries, nil
}

// readOriginal returns round n's index entry, and the bytes in "rounds" that the entry
// points at. For a round that has a separate file, those bytes are out of date or erased.
func (a *Archive) readOriginal(n uint64) (*indexEntry, []byte, error) {
	entries, err := a.readIndex(n, 1)
	if err != nil {
		return nil, nil, err
	}
	b := make([]byte, entries[0].Length)
	_, err = a.rounds.ReadAt(b, entries[0].Offset)
	return entries[0], b, err
}

// read returns round n from the disk: from its separate file if it has one.
func (a *Archive) read(n uint64) (*indexEntry, []byte, error) {
	a.rewriteMu.RLock()
	defer a.rewriteMu.RUnlock()
	e, b, err := a.readOriginal(n)
	separate, readErr := os.ReadFile(separatePath(a.dir, n))
	if err == nil && !errors.Is(readErr, fs.ErrNotExist) {
		b, err = separate, readErr
	}
	b, intact := spool.Salt(n).Cut(b)
	if err == io.EOF || err == nil && !intact {
		a.corrupt.Store(true)
		err = fmt.Errorf("round %d is %w", n, errCorrupt)
	}
	if err != nil {
		return nil, nil, err
	}
	return e, b, nil
}

// Leaves returns the Merkle leaves of count rounds, starting at from.
func (a *Archive) Leaves(from uint64, count int) ([][]byte, error) {
	if !inRange(from, count, a.NextRound()) {
		return nil, ErrNotFound
	}
	entries, err := a.readIndex(from, count)
	if err != nil {
		return nil, err
	}
	leaves := make([][]byte, count)
	for i, e := range entries {
		leaves[i] = e.Leaf
	}
	return leaves, nil
}

// Hashes returns count hashes of a tile level, starting at from. Hash i of
// level l covers the 256^l leaves from i·256^l on.
func (a *Archive) Hashes(level int, from uint64, count int) ([]tlog.Hash, error) {
	if level < 0 || level > tileLevels || !inRange(from, count, a.NextRound()>>(tileHeight*level)) {
		return nil, ErrNotFound
	}
	hashes := make([]tlog.Hash, count)
	for i := range hashes {
		entries, err := a.readIndex((from+uint64(i)+1)<<(tileHeight*level)-1, 1)
		if err != nil {
			return nil, err
		}
		if level == 0 {
			hashes[i] = tlog.RecordHash(entries[0].Leaf)
		} else {
			hashes[i] = entries[0].Subtrees[level-1]
		}
	}
	return hashes, nil
}

func inRange(from uint64, count int, size uint64) bool {
	return count >= 0 && from <= size && uint64(count) <= size-from
}
