package order

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
)

const keptSegments = 4

// A disk holds the chain as segment files. A segment is a sequence of [spool] records: a snapshot's
// body, its commit, and then the blocks that follow. A segment is created atomically with its
// snapshot, is only appended to, and is pruned by deleting the file. Its last blocks may be in the next one too: see [draft].
//
// Writes are queued, and stay queued until a flush succeeds, so a full disk
// loses nothing.
type disk struct {
	dir     string
	earlier [][32]byte // as in Config

	// These belong to the chain's writer.
	queue []pendingWrite
	draft *draft // of the next segment, or nil
	end   int64  // of the last intact record in the newest segment
	lost  error  // of a bad sector that load has taken for damage

	mu       sync.Mutex
	segments []snapshotInfo // one for each segment, oldest first; replaced, never changed

	chunkHashes sync.Map // for the height of each
}

// A pendingWrite is records to append to the newest segment. Or else it is a new segment.
type pendingWrite struct {
	segment  *draft
	records  []byte
	syncName bool // of the newest segment, too
}

func (d *disk) path(height int64) string {
	return filepath.Join(d.dir, fmt.Sprintf("%016d.log", height))
}

func (d *disk) snapshots() []snapshotInfo {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.segments
}

// addSnapshots lists newer segments, in the place of the oldest.
func (d *disk) addSnapshots(newer ...storedSnapshot) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range newer {
		d.chunkHashes.Store(s.height, s.chunkHashes)
		if d.segments = append(slices.Clip(d.segments), s.snapshotInfo); len(d.segments) > keptSegments {
			d.chunkHashes.Delete(d.segments[0].height)
			d.segments = d.segments[1:]
		}
	}
}

func (d *disk) queueSnapshot(height int64, body func(io.Writer) error, commit []byte, canWait bool) {
	d.queue = append(d.queue, pendingWrite{segment: &draft{path: d.path(height), height: height, body: body, commit: commit, canWait: canWait}})
}

func (d *disk) queueBlock(record []byte) {
	if n := len(d.queue); n > 0 && d.queue[n-1].segment == nil {
		d.queue[n-1].records = spool.Plain.Frame(d.queue[n-1].records, record)
	} else {
		d.queue = append(d.queue, pendingWrite{records: spool.Plain.Frame(nil, record)})
	}
}

// flush makes the queued writes durable, but for a snapshot that can wait. After a failure it can be called again.
func (d *disk) flush() (err error) {
	for err == nil {
		anotherSegment := len(d.queue) > 0 && d.queue[0].segment != nil
		switch {
		case d.draft != nil && (!d.draft.canWait || d.draft.written.Load() || anotherSegment):
			err = d.finishDraft()
		case len(d.queue) == 0:
			return nil
		case anotherSegment:
			d.draft, d.queue = d.queue[0].segment, slices.Clone(d.queue[1:])
			d.draft.start()
		default:
			if err = d.appendBlocks(d.queue[0]); err == nil {
				d.queue = slices.Delete(d.queue, 0, 1)
			}
		}
	}
	return diskError(err)
}

// probe checks that a write would succeed. Any goroutine may call it.
func (d *disk) probe() error {
	path := filepath.Join(d.dir, "probe")
	defer os.Remove(path)
	return os.WriteFile(path, []byte{formatVersion}, 0o600)
}

// ErrDisk is in each error of the log that this server's disk has caused.
var ErrDisk = errors.New("cannot write the log; make room on the disk, or repair it")

func diskError(err error) error { return fmt.Errorf("%w: %w", ErrDisk, err) }

func (d *disk) appendBlocks(w pendingWrite) error {
	// If the segment's file was deleted under us, this leaves a file that load will skip.
	if err := durable.MkdirAll(d.dir); err != nil {
		return err
	}
	snapshots := d.snapshots()
	if err := durable.WriteTail(d.path(snapshots[len(snapshots)-1].height), d.end, w.records); err != nil {
		return err
	}
	if w.syncName {
		if err := durable.SyncDir(d.dir); err != nil {
			return err
		}
	}
	if d.end += int64(len(w.records)); d.draft != nil {
		d.draft.blocks = append(d.draft.blocks, w.records...)
	}
	return nil
}

// finishDraft makes the draft, if there is one, the newest segment.
func (d *disk) finishDraft() error {
	if d.draft == nil {
		return nil
	}
	if err := d.draft.finish(); err != nil {
		return err
	}
	d.addSnapshots(d.draft.stored)
	d.end, d.draft = d.draft.end+int64(len(d.draft.blocks)), nil
	d.prune()
	return nil
}

// prune deletes old and corrupt segments, and what a crash left of a new one. A file that cannot be
// deleted now is tried again at the next snapshot.
func (d *disk) prune() {
	files, _, _ := durable.List(d.dir) // without a list, nothing is deleted
	for _, f := range files {
		path := filepath.Join(d.dir, f.Name())
		kept := slices.ContainsFunc(d.snapshots(), func(o snapshotInfo) bool { return d.path(o.height) == path })
		if strings.Contains(f.Name(), ".log") && !kept {
			os.Remove(path)
		}
	}
}

// load passes the newest intact snapshot to restore, and the intact blocks after it to replay,
// until replay refuses a block. It reports whatever it skips, except the torn end of an append.
func (d *disk) load(
	restore func(body, commit []byte) error, replay func(record []byte) bool, reportCorruption func(what string),
) error {
	files, _, err := durable.List(d.dir)
	if err != nil {
		return err
	}
	var snapshots []storedSnapshot
	for _, f := range slices.Backward(files) {
		height, err := strconv.ParseInt(strings.TrimSuffix(f.Name(), ".log"), 10, 64)
		if err != nil || d.path(height) != filepath.Join(d.dir, f.Name()) {
			continue
		}
		s, err := d.open(height)
		if err != nil {
			return err
		}
		defer s.Close()
		// corrupt reports damage, unless a read has failed for a reason that passes.
		corrupt := func(what string) error {
			if d.lost = cmp.Or(d.lost, s.Err); s.Err != nil && !durable.Lost(s.Err) {
				return s.Err
			}
			reportCorruption(what)
			return nil
		}
		body, bodyOK := spool.Plain.Section(s, 0)
		s.Skip()
		commit, commitOK := s.Next()
		if !bodyOK || !commitOK || s.Err != nil {
			if err := corrupt("the snapshot in " + f.Name() + " fails its checksum"); err != nil {
				return err
			}
			continue
		} else if d.isEarlier(body, commit) {
			reportCorruption(f.Name() + " is of an earlier era")
			continue
		}
		stored, err := hashSnapshot(height, body)
		if err != nil {
			return err
		}
		if snapshots = slices.Insert(snapshots, 0, stored); len(snapshots) > 1 {
			continue
		}
		again := &spool.Reader{File: s.File, Size: s.Size}
		whole, _ := again.Next()
		if err := cmp.Or(s.Err, again.Err); err != nil {
			return err
		}
		if err := restore(whole, commit); err != nil {
			return err
		}
		if !d.replay(s, replay) || s.Err != nil { // what cannot be read looks like a torn end
			if err := corrupt("a block in " + f.Name() + " is corrupt"); err != nil {
				return err
			}
		}
		// A killed process may not have synced the last block, or the name of a new segment. The
		// next flush must sync both, before we forget our votes on that block.
		d.queue = append(d.queue, pendingWrite{syncName: true})
	}
	d.addSnapshots(snapshots...)
	return nil
}

// isEarlier reports whether a snapshot is of an earlier log. An old copy of the folder that is
// unpacked over the present one brings those back.
func (d *disk) isEarlier(body io.Reader, commit []byte) bool {
	start, _ := io.ReadAll(io.LimitReader(body, 64<<10)) // which has all but the App's part
	s, err := parseSnapshot(start, commit)
	return err == nil && slices.ContainsFunc(d.earlier, func(id [32]byte) bool { return chainID(id) == s.state.ChainID })
}

// replay passes a segment's blocks to accept until a block is corrupt or refused, and leaves d.end
// before that block. It reports whether a crash could have left the rest.
func (d *disk) replay(s *spool.Reader, accept func(record []byte) bool) (onlyTorn bool) {
	for {
		d.end = s.Offset
		record, intact := s.Next()
		if !intact {
			_, followed := s.Next()
			return !followed
		} else if !accept(record) {
			return false
		}
	}
}

// blocksAfter answers a blocksRequest, from one segment.
func (d *disk) blocksAfter(height int64) ([]byte, error) { return d.readBlocks(height, math.MaxInt) }

// readBlocks is blocksAfter, for no more than so many blocks.
func (d *disk) readBlocks(height int64, most int) ([]byte, error) {
	for _, o := range slices.Backward(d.snapshots()) {
		if o.height > height {
			continue
		}
		s, err := d.open(o.height)
		if err != nil {
			return nil, err
		}
		defer s.Close()
		for n := 2 + height - o.height; n > 0; n-- {
			if !s.Skip() {
				return nil, errNotStored
			}
		}
		var b cryptobyte.Builder
		for size := 0; most > 0; most-- {
			record, ok := s.Next()
			size += 3 + len(record)
			if !ok || size > MaxReply {
				break
			}
			addField(&b, record)
		}
		return b.Bytes()
	}
	return nil, errNotStored
}

var errNotStored = errors.New("this server does not hold that part of the log")

// snapshotFrom answers a snapshotRequest.
func (d *disk) snapshotFrom(height int64, offset uint32) ([]byte, error) {
	s, err := d.open(height)
	if err != nil {
		return nil, errNotStored
	}
	defer s.Close()
	s.Skip()
	left := s.Offset - spool.HeaderSize - int64(offset)
	commit, ok := s.Next()
	hashes, held := d.chunkHashes.Load(height)
	if !ok || !held || left <= 0 {
		return nil, errNotStored
	}
	chunk := make([]byte, min(left, chunkSize))
	if _, err := s.ReadAt(chunk, spool.HeaderSize+int64(offset)); err != nil {
		return nil, err
	}
	var b cryptobyte.Builder
	addField(&b, commit)
	addField(&b, hashes.([]byte))
	b.AddBytes(chunk)
	return b.Bytes()
}

func (d *disk) open(height int64) (*spool.Reader, error) { return spool.NewReader(d.path(height)) }
