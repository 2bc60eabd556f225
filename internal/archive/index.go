package archive

import (
	"errors"
	"fmt"
	"io"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
	"github.com/lanternwall/lanternwall/record"
)

const (
	tileHeight = 8
	// tileLevels above the leaves serve a log of 2^32 rounds: 4,000 years at 30 s.
	tileLevels = 3

	entryVersion = 1
	entrySize    = int64(spool.HeaderSize + 1 + 8 + 4 + record.LeafSize + tileLevels*tlog.HashSize)
)

var errDamaged = errors.New("damaged on disk; remove the archive's folder, and it will be fetched again")

// An entry is one round's line in the index.
type entry struct {
	Offset int64
	Length uint32 // with its header
	Leaf   []byte
	// Subtrees[l-1] is the hash of the 256^l leaves that end with this one,
	// if the round completes such a subtree.
	Subtrees [tileLevels]tlog.Hash
}

func (a *Archive) entryFor(r *record.Round, b []byte) *entry {
	e := &entry{Offset: a.end, Length: uint32(len(b)), Leaf: r.Leaf(a.Federation())}
	for i := range e.Subtrees {
		if height := tileHeight * (i + 1); (r.Number+1)%(1<<height) == 0 {
			e.Subtrees[i] = r.Subtree(a.Federation(), height)
		}
	}
	return e
}

func (e *entry) walk(c *coder.Coder) {
	coder.Number(c, &e.Offset, 8)
	c.Uint32(&e.Length)
	c.Require(0 <= e.Offset && e.Offset < 1<<62 && e.Length <= spool.HeaderSize+record.MaxRound)
	c.Fixed(e.Leaf)
	for i := range e.Subtrees {
		c.Fixed(e.Subtrees[i][:])
	}
}

func (e *entry) bytes() []byte {
	return spool.Plain.Frame(nil, coder.Append([]byte{entryVersion}, e.walk))
}

// parseEntry reads the entrySize bytes of b.
func parseEntry(b []byte) (*entry, error) {
	b, _ = spool.Plain.Cut(b)
	if len(b) > 0 && b[0] != entryVersion {
		return nil, fmt.Errorf("of version %d; upgrade lanternwall", b[0])
	}
	e := &entry{Leaf: make([]byte, record.LeafSize)}
	if len(b) == 0 || !coder.Parse(b[1:], e.walk) {
		return nil, errDamaged
	}
	return e, nil
}

// entries reads the entries of count rounds.
func (a *Archive) entries(from uint64, count int) ([]*entry, error) {
	b := make([]byte, int64(count)*entrySize)
	if _, err := a.index.ReadAt(b, int64(from)*entrySize); err != nil {
		return nil, err
	}
	entries := make([]*entry, count)
	for i := range entries {
		var err error
		if entries[i], err = parseEntry(b[int64(i)*entrySize:][:entrySize]); err != nil {
			a.damaged.Store(true)
			return nil, fmt.Errorf("round %d is %w", from+uint64(i), err)
		}
	}
	return entries, nil
}

// read returns round n from the disk.
func (a *Archive) read(n uint64) (*entry, []byte, error) {
	entries, err := a.entries(n, 1)
	if err != nil {
		return nil, nil, err
	}
	e := entries[0]
	b := make([]byte, e.Length)
	_, err = a.rounds.ReadAt(b, e.Offset)
	b, sound := spool.Salt(n).Cut(b)
	if err == io.EOF || err == nil && !sound {
		a.damaged.Store(true)
		err = fmt.Errorf("round %d is %w", n, errDamaged)
	}
	if err != nil {
		return nil, nil, err
	}
	return e, b, nil
}

// Leaves returns the leaves of count rounds, starting at from.
func (a *Archive) Leaves(from uint64, count int) ([][]byte, error) {
	if !within(from, count, a.Next()) {
		return nil, ErrNotFound
	}
	entries, err := a.entries(from, count)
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
	if level < 0 || level > tileLevels || !within(from, count, a.Next()>>(tileHeight*level)) {
		return nil, ErrNotFound
	}
	hashes := make([]tlog.Hash, count)
	for i := range hashes {
		entries, err := a.entries((from+uint64(i)+1)<<(tileHeight*level)-1, 1)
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

func within(from uint64, count int, size uint64) bool {
	return count >= 0 && from <= size && uint64(count) <= size-from
}
