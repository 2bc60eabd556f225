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
	tileHeight = 8
	// tileLevels above the leaves serve a log of 2^32 rounds: 4,000 years at 30 s.
	tileLevels = 3

	locatorVersion = 1
	locatorSize    = int64(spool.HeaderSize + 1 + 8 + 4 + record.LeafSize + tileLevels*tlog.HashSize)
)

var errDamaged = errors.New("damaged on disk; remove the archive's folder, and it will be fetched again")

// A locator is one round's line in the index.
type locator struct {
	Offset int64
	Length uint32 // with its header
	Leaf   []byte
	// Subtrees[l-1] is the hash of the 256^l leaves that end with this one,
	// if the round completes such a subtree.
	Subtrees [tileLevels]tlog.Hash
}

func (a *Archive) locatorFor(r *record.Round, b []byte) *locator {
	e := &locator{Offset: a.end, Length: uint32(len(b)), Leaf: r.Leaf(a.Federation())}
	for i := range e.Subtrees {
		if height := tileHeight * (i + 1); (r.Number+1)%(1<<height) == 0 {
			e.Subtrees[i] = r.Subtree(a.Federation(), height)
		}
	}
	return e
}

func (e *locator) walk(c *coder.Coder) {
	coder.Number(c, &e.Offset, 8)
	c.Uint32(&e.Length)
	c.Require(0 <= e.Offset && e.Offset < 1<<62 && e.Length <= spool.HeaderSize+record.MaxRound)
	c.Fixed(e.Leaf)
	for i := range e.Subtrees {
		c.Fixed(e.Subtrees[i][:])
	}
}

func (e *locator) bytes() []byte {
	return spool.Plain.Frame(nil, coder.Append([]byte{locatorVersion}, e.walk))
}

// parseLocator reads the locatorSize bytes of b.
func parseLocator(b []byte) (*locator, error) {
	b, _ = spool.Plain.Cut(b)
	if len(b) > 0 && b[0] != locatorVersion {
		return nil, fmt.Errorf("of version %d; upgrade lanternwall", b[0])
	}
	e := &locator{Leaf: make([]byte, record.LeafSize)}
	if len(b) == 0 || !coder.Parse(b[1:], e.walk) {
		return nil, errDamaged
	}
	return e, nil
}

// locators reads the locators of count rounds.
func (a *Archive) locators(from uint64, count int) ([]*locator, error) {
	b := make([]byte, int64(count)*locatorSize)
	if _, err := a.index.ReadAt(b, int64(from)*locatorSize); err != nil {
		return nil, err
	}
	locators := make([]*locator, count)
	for i := range locators {
		var err error
		if locators[i], err = parseLocator(b[int64(i)*locatorSize:][:locatorSize]); err != nil {
			a.damaged.Store(true)
			return nil, fmt.Errorf("round %d is %w", from+uint64(i), err)
		}
	}
	return locators, nil
}

// slot returns round n's locator, and what is in its place in "rounds".
func (a *Archive) slot(n uint64) (*locator, []byte, error) {
	locators, err := a.locators(n, 1)
	if err != nil {
		return nil, nil, err
	}
	b := make([]byte, locators[0].Length)
	_, err = a.rounds.ReadAt(b, locators[0].Offset)
	return locators[0], b, err
}

// read returns round n from the disk.
func (a *Archive) read(n uint64) (*locator, []byte, error) {
	a.revising.RLock()
	defer a.revising.RUnlock()
	e, b, err := a.slot(n)
	if apart, failure := os.ReadFile(apartPath(a.dir, n)); err == nil && !errors.Is(failure, fs.ErrNotExist) {
		b, err = apart, failure
	}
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
	locators, err := a.locators(from, count)
	if err != nil {
		return nil, err
	}
	leaves := make([][]byte, count)
	for i, e := range locators {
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
		locators, err := a.locators((from+uint64(i)+1)<<(tileHeight*level)-1, 1)
		if err != nil {
			return nil, err
		}
		if level == 0 {
			hashes[i] = tlog.RecordHash(locators[0].Leaf)
		} else {
			hashes[i] = locators[0].Subtrees[level-1]
		}
	}
	return hashes, nil
}

func within(from uint64, count int, size uint64) bool {
	return count >= 0 && from <= size && uint64(count) <= size-from
}
