// Package archive keeps every published round on disk, in order, for good.
//
// It is two append-only files of [spool] records. "rounds" has the encoded rounds,
// each salted with its number so that it cannot be taken for another.
// "index" has one fixed-size locator a round: where it lies, its leaf, and the
// hashes that tiles need. A round is in the archive once its locator is synced,
// which happens after its bytes are. Memory and open files do not grow with
// the number of rounds, and opening reads only the newest.
//
// The exception is a round from which a post is withheld: see withheld.go.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/record"
)

// ErrNotFound is returned for a round that the archive does not have yet.
var ErrNotFound = errors.New("the round has not been published yet")

// cached is how many of the newest rounds stay in memory, encoded. Each is
// sent to every connected client.
const cached = 4

// file is the part of *os.File that the archive uses.
type file interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
	Truncate(size int64) error
}

// An Archive is safe for concurrent use. Its folder must have one user at a time.
type Archive struct {
	dir           string
	directory     *federation.Directory
	rounds, index file
	damaged       atomic.Bool
	dropped       uint64 // set by Open

	appending sync.Mutex // held across Append's writes, so that readers need not wait for the disk
	end       int64      // of the newest round in rounds; guarded by appending
	withheld  Withheld   // guarded by appending

	revising sync.RWMutex // keeps readers from the disk while a round's file is replaced
	revision atomic.Uint64

	mu     sync.Mutex
	next   uint64
	newest *record.Round
	recent [cached][]byte // round n is at n%cached, if appended since Open
	gaps   map[uint64]roundGaps
	grown  wait.Signal // rings at each Append
}

// Open opens or creates the archive in dir. Rounds at the end that are torn or
// damaged are forgotten, to be fetched again.
func Open(dir string, fed *federation.Federation) (*Archive, error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	rounds, err := os.OpenFile(filepath.Join(dir, "rounds"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	index, err := os.OpenFile(filepath.Join(dir, "index"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		rounds.Close()
		return nil, err
	}
	a := &Archive{dir: dir, directory: federation.NewDirectory(fed), rounds: rounds, index: index}
	size, err := index.Seek(0, io.SeekEnd)
	if err == nil {
		err = a.recover(uint64(size / locatorSize))
	}
	if a.damaged.Store(false); err == nil { // what recover met, it has dropped
		// What a killed process wrote may still be only in the page cache.
		err = errors.Join(a.findGaps(), rounds.Sync(), index.Sync(), durable.SyncDir(dir))
	}
	if err != nil {
		a.Close()
		return nil, fmt.Errorf("the archive in %s cannot be used: %w", dir, err)
	}
	return a, nil
}

// recover finds the newest whole round among the first n locators.
func (a *Archive) recover(n uint64) error {
	// A crash can tear the last locator and nothing else, since all that comes
	// before it has been synced, its own round's bytes included.
	if n > 0 {
		if _, err := a.locators(n-1, 1); errors.Is(err, errDamaged) {
			n--
		}
	}
	for ; n > 0; n-- {
		e, b, err := a.read(n - 1)
		if errors.Is(err, errDamaged) {
			a.dropped++
			continue
		} else if err != nil {
			return err
		}
		if a.newest, err = record.ParseRound(b); err != nil {
			return err
		}
		a.next, a.end = n, e.Offset+int64(e.Length)
		_, err = a.newest.Verify(a.Federation())
		return err
	}
	return nil
}

// Federation returns the federation by which the archive verifies rounds.
func (a *Archive) Federation() *federation.Federation { return a.directory.Federation() }

// Learn lets the archive take the rounds of later eras. From then on it must be opened
// with that federation.
func (a *Archive) Learn(later *federation.Federation) error { return a.directory.Merge(later) }

// Close releases the files.
func (a *Archive) Close() error { return errors.Join(a.rounds.Close(), a.index.Close()) }

// Damaged reports whether a read since Open has met a round that is damaged on disk.
func (a *Archive) Damaged() bool { return a.damaged.Load() }

// Dropped returns how many rounds Open forgot that no crash can have torn.
func (a *Archive) Dropped() uint64 { return a.dropped }

// Next returns the number of the first round that the archive lacks.
func (a *Archive) Next() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.next
}

// Wait blocks until the archive has round n, or ctx ends.
func (a *Archive) Wait(ctx context.Context, n uint64) error {
	if n < a.Next() {
		return nil // even if ctx has ended
	}
	return a.grown.Await(ctx, func() bool { return n < a.Next() })
}

// Bytes returns round n, encoded. The caller must not modify it.
func (a *Archive) Bytes(n uint64) ([]byte, error) {
	a.mu.Lock()
	next, b := a.next, a.recent[n%cached]
	a.mu.Unlock()
	switch {
	case n >= next:
		return nil, ErrNotFound
	case n+cached >= next && b != nil:
		return b, nil
	}
	_, b, err := a.read(n)
	return b, err
}

// Draft returns the checkpoint body and the proof that r would have as the
// next round. It changes nothing.
func (a *Archive) Draft(r *record.Record) (body []byte, proof record.Proof, err error) {
	a.mu.Lock()
	newest := a.newest
	a.mu.Unlock()
	return record.Draft(a.Federation(), newest, r)
}

// Append verifies a round and, if it is the next, stores it durably, less
// the posts that are withheld here. A round
// that the archive has already is ignored. After an error the archive is as it
// was, and the call may be repeated.
func (a *Archive) Append(r *record.Round) error {
	if _, err := r.VerifyForLog(a.Federation()); err != nil {
		return err
	}
	a.appending.Lock()
	defer a.appending.Unlock()
	own := *r
	own.Posts = slices.Clone(r.Posts)
	a.conform(&own)
	b := own.Bytes()
	r, err := record.ParseRound(b) // a copy to keep, and proof that it can be read back
	if err != nil {
		return err
	}
	switch { // next and newest change only under appending
	case r.Number < a.next:
		return nil
	case r.Number > a.next:
		return fmt.Errorf("round %d is not the next, which is %d", r.Number, a.next)
	case r.Number > 0 && !r.Follows(a.Federation(), a.newest):
		return fmt.Errorf("round %d is co-signed, yet does not extend the archive: the log has forked", r.Number)
	}
	// Writing at known offsets replaces whatever a failed attempt left behind.
	var framed []byte
	if r.Complete() {
		framed = spool.Salt(r.Number).Frame(nil, b)
		err = errors.Join(durable.Remove(apartPath(a.dir, r.Number)), writeSynced(a.rounds, framed, a.end))
	} else {
		err = errors.Join(a.setApart(r.Number, b), a.rounds.Truncate(a.end))
	}
	if err != nil {
		return err
	}
	if err := writeSynced(a.index, a.locatorFor(r, framed).bytes(), int64(r.Number)*locatorSize); err != nil {
		return err
	}
	a.end += int64(len(framed))

	a.mu.Lock()
	defer a.mu.Unlock()
	a.next, a.newest, a.recent[r.Number%cached] = r.Number+1, r, b
	a.noteGaps(r)
	a.grown.Broadcast()
	return nil
}

func writeSynced(f file, b []byte, offset int64) error {
	if _, err := f.WriteAt(b, offset); err != nil {
		return err
	}
	return f.Sync()
}
