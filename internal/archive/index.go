package archive

import (
	"cmp"
	"fmt"
	"io"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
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

// An indexEntry is one round's record in the index.
type indexEntry struct {
	Offset int64  // in "rounds"
	Length uint32 // with the spool record's header
	Leaf   []byte
	// Subtrees[l-1] is the hash of the 256^l leaves that end with this one,
	// if the round completes such a subtree.
	Subtrees [tileLevels]tlog.Hash
}

func (e *indexEntry) end() int64 { return e.Offset + int64(e.Length) }

func (a *Archive) indexEntryFor(r *record.Round, offset int64, length int) *indexEntry {
	e := &indexEntry{Offset: offset, Length: uint32(length), Leaf: r.Leaf(a.Federation())}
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

// readIndex reads round n's entry in the index.
func (a *Archive) readIndex(n uint64) (*indexEntry, error) {
	b := make([]byte, indexEntrySize)
	if _, err := a.index.ReadAt(b, int64(n)*indexEntrySize); err != nil {
		return nil, asDamage(n, err)
	}
	e, err := parseIndexEntry(b)
	if err != nil {
		return nil, fmt.Errorf("round %d is %w", n, err)
	}
	return e, nil
}

// readOriginal returns the bytes in "rounds" that round n's index entry points at. For a round that
// has a separate file, those bytes are out of date or erased.
func (a *Archive) readOriginal(n uint64) ([]byte, error) {
	e, err := a.readIndex(n)
	if err != nil {
		return nil, err
	}
	b := make([]byte, e.Length)
	read, err := a.rounds.ReadAt(b, e.Offset)
	if err == io.EOF {
		return b[:read], nil
	}
	return b, asDamage(n, err)
}

// readFramed returns round n unchecked: from its separate file if it has one.
func (a *Archive) readFramed(n uint64) ([]byte, error) {
	b, state, err := durable.Read(separatePath(a.dir, n))
	if state == durable.Absent {
		return a.readOriginal(n)
	}
	return b, asDamage(n, err)
}

// read returns round n from the disk.
func (a *Archive) read(n uint64) ([]byte, error) {
	a.rewriteMu.RLock()
	defer a.rewriteMu.RUnlock()
	b, err := a.readFramed(n)
	b, intact := spool.Salt(n).Cut(b)
	if err == nil && !intact {
		err = fmt.Errorf("round %d is %w", n, errCorrupt)
	}
	a.noteRead(n, err)
	if err != nil {
		return nil, err
	}
	return b, nil
}

// Leaves returns the Merkle leaves of count rounds, starting at from.
func (a *Archive) Leaves(from uint64, count int) ([][]byte, error) {
	if !inRange(from, count, a.NextRound()) {
		return nil, ErrNotFound
	}
	entries, err := a.entries(0, from, count)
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
	entries, err := a.entries(level, from, count)
	if err != nil {
		return nil, err
	}
	hashes := make([]tlog.Hash, count)
	for i, e := range entries {
		if level == 0 {
			hashes[i] = tlog.RecordHash(e.Leaf)
		} else {
			hashes[i] = e.Subtrees[level-1]
		}
	}
	return hashes, nil
}

// entries returns the entry of the last round under each of count hashes of a level. It goes on
// after an error, so that one request finds all the damage in its range.
func (a *Archive) entries(level int, from uint64, count int) (entries []*indexEntry, err error) {
	for i := range uint64(count) {
		e, failed := a.entry((from+i+1)<<(tileHeight*level) - 1)
		entries, err = append(entries, e), cmp.Or(err, failed)
	}
	return entries, err
}

func inRange(from uint64, count int, size uint64) bool {
	return count >= 0 && from <= size && uint64(count) <= size-from
}
