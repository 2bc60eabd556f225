// Package archive keeps every published round on disk, in order, for good.
//
// It is two append-only files of [spool] records. "rounds" has the encoded rounds,
// each with a checksum that is salted with its number, so that no round can be taken for
// another. "index" has one fixed-size entry for each round: where the round lies, its
// Merkle leaf, and the hashes that the Merkle tree's tiles need. A round is in the archive
// once its index entry is synced, which happens after its bytes are. Memory and open files
// do not grow with the number of rounds, and opening reads only the newest round. check.go reads the rest.
//
// The exceptions are a round from which a post is withheld, in withheld.go, and one that has been
// mended, in damage.go. A third, small file names the newest era: see era.go.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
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

// ErrUnconfirmed is what a server says of every round until it knows which posts it withholds.
var ErrUnconfirmed = errors.New("this server has not yet learnt from the log which posts it withholds")

const (
	roundsFile = "rounds"
	indexFile  = "index"
)

// cachedRounds is how many of the newest rounds stay in memory, encoded. Each is
// sent to every connected client.
const cachedRounds = 4

// maxUnreadable is how many rounds are given up because the disk cannot read them. More are not a
// bad sector, but a disk that has gone away, and that may come back with every round.
const maxUnreadable = 256

// file is the part of *os.File that the archive uses.
type file interface {
	io.ReaderAt
	io.WriterAt
	io.Seeker
	io.Closer
	durable.Syncer
	Truncate(size int64) error
	Stat() (fs.FileInfo, error)
}

// An Archive is safe for concurrent use. Its folder must have one user at a time.
type Archive struct {
	dir           string
	directory     *federation.Directory
	rounds, index file
	dropped       uint64   // how many corrupt rounds Open forgot
	reindexed     uint64   // how many rounds Open found beyond the index's end
	unreadTo      uint64   // the forgotten rounds before this one may become readable again
	standIns      sync.Map // an *indexEntry for each mended round whose own is damaged

	appendMu  sync.Mutex // held across Append's writes, so that readers need not wait for the disk
	roundsEnd int64      // of the newest round in rounds; guarded by appendMu
	eras      int        // how many rounds may span, or 0 if that is not known; guarded by appendMu
	withheld  Withheld   // guarded by appendMu
	forgotten bool       // what follows roundsEnd is the next round, which Open found damaged; guarded by appendMu

	rewriteMu sync.RWMutex  // keeps readers from the disk while a round's file is replaced
	revision  atomic.Uint64 // see Revision

	mu       sync.Mutex
	next     uint64
	newest   *record.Round
	recent   [cachedRounds][]byte // round n is at n%cachedRounds, if appended since Open
	gaps     map[uint64]roundGaps
	unerased error           // see [Archive.Unerased]
	damaged  map[uint64]bool // rounds that a read has failed on, and that are not mended
	outdated map[uint64]bool // damaged rounds that the list has not been applied to, should they become readable
	mended   int
	check    Check
	appended wait.Signal // is broadcast at each Append
}

// Open opens or creates the archive in dir. Rounds at the end that are torn or
// corrupt are forgotten, to be fetched again. Sound ones that the index has lost are kept.
func Open(dir string, fed *federation.Federation) (*Archive, error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	rounds, err := os.OpenFile(filepath.Join(dir, roundsFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	index, err := os.OpenFile(filepath.Join(dir, indexFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		rounds.Close()
		return nil, err
	}
	a := &Archive{dir: dir, directory: federation.NewDirectory(fed), rounds: rounds, index: index, damaged: map[uint64]bool{}}
	a.outdated = map[uint64]bool{}
	if err := a.load(); err != nil {
		a.Close()
		return nil, fmt.Errorf("the archive in %s cannot be used: %w", dir, err)
	}
	a.check.Of, a.forgotten = a.next, a.Dropped() > 0
	return a, nil
}

// load finds the archive's end and its gaps.
func (a *Archive) load() error {
	a.loadEra()
	size, err := a.index.Seek(0, io.SeekEnd)
	if err == nil {
		err = a.recover(uint64(size / indexEntrySize))
	}
	if err == nil && a.unreadTo > 0 {
		err = a.passUnread()
	} else if err == nil {
		err = a.reindex()
	}
	if err != nil {
		return err
	}
	// What a killed process wrote may still be only in the page cache.
	return errors.Join(a.findGaps(), durable.Sync(a.rounds), durable.Sync(a.index), durable.SyncDir(a.dir))
}

// passUnread puts the end of "rounds" after the rounds that could not be read, so that nothing is written
// over them. It fails if rounds that the index has lost may follow them, since only reindex can keep those.
func (a *Archive) passUnread() error {
	size, err := a.rounds.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	rounds, from := &watchedReader{ReaderAt: io.NewSectionReader(a.rounds, 0, size)}, max(a.roundsEnd, a.claimedEnd())
	if a.nextOriginal(rounds, a.unreadTo, from).round != nil || rounds.err != nil {
		return fmt.Errorf("%w at round %d, and the index may have lost later ones", errGone, a.unreadTo-1)
	}
	// What follows the last sound round is torn or corrupt. No entry will claim it, so its texts could not be withheld.
	torn := from
	for o := a.nextOriginal(rounds, 0, from); o.end > 0; o = a.nextOriginal(rounds, 0, o.end) {
		if torn = max(torn, o.end); o.ofLaterEra { // it may be sound, and of any length
			torn = size
		}
	}
	if a.roundsEnd = max(size, from); rounds.err != nil {
		return rounds.err
	}
	return a.zero(torn, size)
}

// claimedEnd returns where the last forgotten round that has a sound index entry ends. That is beyond
// the end of "rounds" if the file was cut short.
func (a *Archive) claimedEnd() (end int64) {
	for n := a.next; n < a.unreadTo; n++ {
		if e, err := a.readIndex(n); err == nil {
			end = e.end()
		}
	}
	return end
}

// recover finds the newest intact round among the first n index entries.
func (a *Archive) recover(n uint64) error {
	// A crash can tear the last index entry and nothing else. All that comes before that
	// entry has been synced, including the bytes of its own round.
	if n > 0 {
		if _, err := a.readIndex(n - 1); errors.Is(err, errCorrupt) && !durable.Lost(err) {
			n--
		}
	}
	for ; n > 0; n-- {
		var b []byte
		e, err := a.readIndex(n - 1)
		if err == nil {
			b, err = a.read(n - 1)
		}
		if errors.Is(err, errCorrupt) && (a.dropped < maxUnreadable || !durable.Lost(err)) {
			if a.dropped++; durable.Lost(err) {
				a.unreadTo = max(a.unreadTo, n)
			}
			continue
		} else if err != nil {
			return err
		}
		if a.newest, err = record.ParseRound(b); err != nil {
			return err
		}
		a.next, a.roundsEnd = n, e.end()
		_, err = a.newest.Verify(a.Federation())
		return err
	}
	return nil
}

// Federation returns the federation by which the archive verifies rounds.
func (a *Archive) Federation() *federation.Federation { return a.directory.Federation() }

// Learn lets the archive take the rounds of later eras. From then on the archive must be
// opened with the later federation.
func (a *Archive) Learn(later *federation.Federation) error { return a.directory.Merge(later) }

// Dir returns the archive's folder.
func (a *Archive) Dir() string { return a.dir }

// InPlace fails with [durable.ErrGone] if the open files are not the ones that the next Open would find.
func (a *Archive) InPlace() error {
	return cmp.Or(durable.StillAt(filepath.Join(a.dir, roundsFile), a.rounds), durable.StillAt(filepath.Join(a.dir, indexFile), a.index))
}

// Close releases the files.
func (a *Archive) Close() error { return errors.Join(a.rounds.Close(), a.index.Close()) }

// Dropped returns how many rounds Open forgot because they were corrupt, and not merely
// torn by a crash.
func (a *Archive) Dropped() uint64 { return a.dropped - min(a.dropped, a.reindexed) }

// Reindexed reports whether Open wrote again a part of the index that was corrupt or lost, and not
// merely torn by a crash.
func (a *Archive) Reindexed() bool { return a.reindexed > 1 }

// NextRound returns the number of the first round that the archive lacks.
func (a *Archive) NextRound() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.next
}

// Wait blocks until the archive has round n, or ctx ends.
func (a *Archive) Wait(ctx context.Context, n uint64) error {
	if n < a.NextRound() {
		return nil // even if ctx has ended
	}
	return a.appended.Await(ctx, func() bool { return n < a.NextRound() })
}

// Bytes returns round n, encoded. The caller must not modify it.
func (a *Archive) Bytes(n uint64) ([]byte, error) {
	a.mu.Lock()
	next, b, outdated := a.next, a.recent[n%cachedRounds], a.outdated[n]
	a.mu.Unlock()
	switch {
	case n >= next:
		return nil, ErrNotFound
	case outdated:
		return nil, fmt.Errorf("round %d is %w", n, errCorrupt)
	case n+cachedRounds >= next && b != nil:
		return b, nil
	}
	return a.read(n)
}

// Draft returns the checkpoint body and the proof that r would have as the
// next round. It changes nothing.
func (a *Archive) Draft(r *record.Record) (body []byte, proof record.Proof, err error) {
	a.mu.Lock()
	newest := a.newest
	a.mu.Unlock()
	return record.Draft(a.Federation(), newest, r)
}

// ErrForked is in the error for a co-signed round that does not extend the archive.
var ErrForked = errors.New("the log has forked")

// Append verifies a round and, if it is the next, stores it durably, without the texts
// that are withheld here. A round that the archive already has is ignored. After an error
// the archive is unchanged, and the call may be repeated.
func (a *Archive) Append(r *record.Round) error {
	if _, err := r.VerifyForLog(a.Federation()); err != nil {
		return err
	}
	a.appendMu.Lock()
	defer a.appendMu.Unlock()
	filled := *r
	leftover, state, leftoverErr := a.leftover(r.Number)
	if state == durable.Present {
		filled.Fill(a.Federation(), leftover.Posts)
	}
	if r = &filled; r.Number == a.next { // Open may have forgotten it
		r = a.salvage(r, a.roundsEnd, a.roundsEnd+int64(record.MaxSize(len(r.Posts))))
	}
	r, b, err := a.toKeep(r)
	if err != nil {
		return err
	}
	switch { // next and newest change only under appendMu
	case r.Number < a.next:
		return nil
	case r.Number > a.next:
		return fmt.Errorf("round %d is not the next, which is %d", r.Number, a.next)
	case r.Number > 0 && !r.Follows(a.Federation(), a.newest):
		return fmt.Errorf("round %d is co-signed, yet does not extend the archive: %w", r.Number, ErrForked)
	}
	mayLose := state == durable.Unknown && gapsIn(r).needsFetch // that file may come back, with the text
	switch indexed := r.Number < a.unreadTo; {
	case mayLose && indexed && durable.Lost(leftoverErr): // a bad sector may last for good
		a.setOutdated(r.Number)
	case mayLose:
		err = fmt.Errorf("%w, and that file may have the last copy of a text", leftoverErr)
	case !indexed:
		err = a.write(r, b)
	default:
		err = a.writeBeside(r, b)
	}
	if err != nil {
		return err
	}

	a.forgotten = false
	a.mu.Lock()
	defer a.mu.Unlock()
	a.next, a.newest, a.recent[r.Number%cachedRounds] = r.Number+1, r, b
	a.recordGaps(r)
	a.appended.Broadcast()
	return nil
}

// write stores the next round, whose encoding is b, and then its index entry.
func (a *Archive) write(r *record.Round, b []byte) (err error) {
	if err := a.InPlace(); err != nil {
		return err
	}
	if err := a.saveEra(r.Number); err != nil {
		return err
	}
	// Writing at known offsets replaces whatever a failed attempt left behind.
	var framed []byte
	if r.Complete() {
		framed = spool.Salt(r.Number).Frame(nil, b)
		if err = writeSynced(a.rounds, framed, a.roundsEnd); err == nil {
			err = shred(separatePath(a.dir, r.Number))
		}
	} else {
		err = errors.Join(a.writeSeparate(r.Number, b), a.rounds.Truncate(a.roundsEnd))
	}
	if err != nil {
		return err
	}
	entry := a.indexEntryFor(r, a.roundsEnd, len(framed))
	if err := cmp.Or(writeSynced(a.index, entry.bytes(), int64(r.Number)*indexEntrySize), a.InPlace()); err != nil {
		return err
	}
	a.roundsEnd += int64(len(framed))
	return nil
}

// writeBeside stores a round that Open could not read. Its index entry and its original copy stay,
// since they may come back with texts that r lacks.
func (a *Archive) writeBeside(r *record.Round, b []byte) error {
	if err := a.writeSeparate(r.Number, b); err != nil {
		return err
	}
	return a.eraseIfWithheld(r)
}

// toKeep returns a copy of r without the texts that are withheld here, and its encoding. The copy
// is parsed from that encoding. So it shares no memory with an erased text, and can be read back.
func (a *Archive) toKeep(r *record.Round) (*record.Round, []byte, error) {
	stored := *r
	stored.Posts = slices.Clone(r.Posts)
	a.applyWithheld(&stored)
	b := stored.Bytes()
	r, err := record.ParseRound(b)
	return r, b, err
}

func writeSynced(f file, b []byte, offset int64) error {
	if _, err := f.WriteAt(b, offset); err != nil {
		return err
	}
	return durable.Sync(f)
}
