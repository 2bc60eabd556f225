package order

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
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

const (
	keptSegments = 4
	// snapshotChunk leaves room in a reply for the commit.
	snapshotChunk = MaxReply - 4096
)

// A disk holds the chain as segment files. A segment is a sequence of [spool] records: a snapshot's
// body, its commit, and then the blocks that follow. A segment is created atomically with its
// snapshot, is only appended to, and is pruned by deleting the file.
//
// Writes are queued, and stay queued until a flush succeeds, so a full disk
// loses nothing.
type disk struct {
	dir     string
	earlier [][32]byte // as in Config

	// These belong to the chain's writer.
	queue []pendingWrite
	end   int64 // of the last intact record in the newest segment

	mu       sync.Mutex
	segments []snapshotInfo // one for each segment, oldest first; replaced, never changed
}

// A pendingWrite is records to append to the newest segment. If it has a snapshot, the records
// begin a new segment.
type pendingWrite struct {
	snapshot *snapshotInfo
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

func (d *disk) setSnapshots(snapshots []snapshotInfo) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.segments = snapshots[max(0, len(snapshots)-keptSegments):]
}

func (d *disk) queueSnapshot(height int64, body, commit []byte) {
	records := spool.Plain.Frame(nil, body, commit)
	o := &snapshotInfo{height, uint32(len(body)), sha256.Sum256(body)}
	d.queue = append(d.queue, pendingWrite{snapshot: o, records: records})
}

func (d *disk) queueBlock(record []byte) {
	if n := len(d.queue); n > 0 {
		d.queue[n-1].records = spool.Plain.Frame(d.queue[n-1].records, record)
	} else {
		d.queue = append(d.queue, pendingWrite{records: spool.Plain.Frame(nil, record)})
	}
}

// flush makes the queued writes durable. After a failure it can be called again.
func (d *disk) flush() error {
	for len(d.queue) > 0 {
		save := d.appendBlocks
		if d.queue[0].snapshot != nil {
			save = d.beginSegment
		}
		if err := save(d.queue[0]); err != nil {
			return diskError(err)
		}
		d.queue = slices.Delete(d.queue, 0, 1)
	}
	return nil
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
	d.end += int64(len(w.records))
	return nil
}

func (d *disk) beginSegment(w pendingWrite) error {
	if err := durable.MkdirAll(d.dir); err != nil {
		return err
	}
	if err := durable.WriteFile(d.path(w.snapshot.height), w.records); err != nil {
		return err
	}
	d.end = int64(len(w.records))
	d.setSnapshots(append(slices.Clone(d.snapshots()), *w.snapshot))
	d.prune()
	return nil
}

// prune deletes old and corrupt segments, and what a crash left of a new one. A file that cannot be
// deleted now is tried again at the next snapshot.
func (d *disk) prune() {
	files, _ := os.ReadDir(d.dir)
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
	files, err := os.ReadDir(d.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var snapshots []snapshotInfo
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
		body, bodyOK := s.Next()
		commit, commitOK := s.Next()
		if !bodyOK || !commitOK {
			reportCorruption("the snapshot in " + f.Name() + " fails its checksum")
			continue
		} else if d.isEarlier(body, commit) {
			reportCorruption(f.Name() + " is of an earlier era")
			continue
		}
		snapshots = slices.Insert(snapshots, 0, snapshotInfo{height, uint32(len(body)), sha256.Sum256(body)})
		if len(snapshots) > 1 {
			continue
		}
		if err := restore(body, commit); err != nil {
			return err
		}
		if !d.replay(s, replay) {
			reportCorruption("a block in " + f.Name() + " is corrupt")
		}
		// A killed process may not have synced the last block, or the name of a new segment. The
		// next flush must sync both, before we forget our votes on that block.
		d.queue = append(d.queue, pendingWrite{syncName: true})
	}
	d.setSnapshots(snapshots)
	return nil
}

// isEarlier reports whether a snapshot is of an earlier log. An old copy of the folder that is
// unpacked over the present one brings those back.
func (d *disk) isEarlier(body, commit []byte) bool {
	s, err := parseSnapshot(body, commit)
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
	if !ok || left <= 0 {
		return nil, errNotStored
	}
	chunk := make([]byte, min(left, snapshotChunk))
	if _, err := s.ReadAt(chunk, spool.HeaderSize+int64(offset)); err != nil {
		return nil, err
	}
	var b cryptobyte.Builder
	addField(&b, commit)
	b.AddBytes(chunk)
	return b.Bytes()
}

func (d *disk) open(height int64) (*spool.Reader, error) { return spool.NewReader(d.path(height)) }
