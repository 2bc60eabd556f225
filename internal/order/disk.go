package order

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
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
	// snapshotChunk leaves room in an answer for the commit.
	snapshotChunk = MaxReply - 4096
)

// A disk holds the prefix as segment files. A segment is a sequence of [spool] records:
// a snapshot's body, its commit, and then the blocks that follow. It appears
// whole with its snapshot, is only appended to, and is pruned by deleting it.
//
// Writes are queued, and stay queued until a flush succeeds, so a full disk
// loses nothing.
type disk struct {
	dir string

	// These belong to the prefix's writer.
	queue []write
	end   int64 // of the last whole record in the newest segment

	mu     sync.Mutex
	offers []offer // one for each segment, oldest first; replaced, never changed
}

// A write is records to append, or with a snapshot, to begin a segment with.
type write struct {
	snapshot *offer
	records  []byte
}

func (d *disk) path(height int64) string {
	return filepath.Join(d.dir, fmt.Sprintf("%016d.log", height))
}

func (d *disk) held() []offer {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.offers
}

func (d *disk) hold(offers []offer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.offers = offers[max(0, len(offers)-keptSegments):]
}

func (d *disk) queueSnapshot(height int64, body, commit []byte) {
	records := spool.Plain.Frame(nil, body, commit)
	o := &offer{height, uint32(len(body)), sha256.Sum256(body)}
	d.queue = append(d.queue, write{o, records})
}

func (d *disk) queueBlock(record []byte) {
	if n := len(d.queue); n > 0 {
		d.queue[n-1].records = spool.Plain.Frame(d.queue[n-1].records, record)
	} else {
		d.queue = append(d.queue, write{records: spool.Plain.Frame(nil, record)})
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

// probe checks that a write would succeed. Anyone may call it.
func (d *disk) probe() error {
	path := filepath.Join(d.dir, "probe")
	defer os.Remove(path)
	return os.WriteFile(path, []byte{version}, 0o600)
}

func diskError(err error) error {
	return fmt.Errorf("cannot write the log; make room on the disk, or repair it: %w", err)
}

func (d *disk) appendBlocks(w write) error {
	// If the file was deleted under us, this leaves one that load will skip.
	if err := durable.MkdirAll(d.dir); err != nil {
		return err
	}
	offers := d.held()
	if err := durable.WriteTail(d.path(offers[len(offers)-1].height), d.end, w.records); err != nil {
		return err
	}
	d.end += int64(len(w.records))
	return nil
}

func (d *disk) beginSegment(w write) error {
	if err := durable.MkdirAll(d.dir); err != nil {
		return err
	}
	if err := durable.WriteFile(d.path(w.snapshot.height), w.records); err != nil {
		return err
	}
	d.end = int64(len(w.records))
	d.hold(append(slices.Clone(d.held()), *w.snapshot))
	d.prune()
	return nil
}

// prune deletes old and damaged segments, and what a crash left of a new one.
// What it cannot delete now, it will try again at the next snapshot.
func (d *disk) prune() {
	files, _ := os.ReadDir(d.dir)
	for _, f := range files {
		path := filepath.Join(d.dir, f.Name())
		if strings.Contains(f.Name(), ".log") && !slices.ContainsFunc(d.held(), func(o offer) bool { return d.path(o.height) == path }) {
			os.Remove(path)
		}
	}
}

// load passes the newest whole snapshot to restore, and the whole blocks after
// it to replay, for as long as that accepts them. It reports what it passes over,
// unless that is the torn end of an append.
func (d *disk) load(restore func(body, commit []byte) error, replay func(record []byte) bool, damaged func(what string)) error {
	files, err := os.ReadDir(d.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var offers []offer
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
			damaged("the snapshot in " + f.Name() + " fails its checksum")
			continue
		}
		offers = slices.Insert(offers, 0, offer{height, uint32(len(body)), sha256.Sum256(body)})
		if len(offers) > 1 {
			continue
		}
		if err := restore(body, commit); err != nil {
			return err
		}
		if !d.replay(s, replay) {
			damaged("a block in " + f.Name() + " is corrupt")
		}
		// A killed process may not have synced the last block. The next flush must,
		// before we forget our votes on it.
		d.queue = append(d.queue, write{})
	}
	d.hold(offers)
	return nil
}

// replay passes on a segment's blocks until one is unsound or refused, and leaves
// d.end before that one. It reports whether a crash could have left the rest.
func (d *disk) replay(s *spool.Reader, accept func(record []byte) bool) (onlyTorn bool) {
	for {
		d.end = s.Offset
		record, whole := s.Next()
		if !whole {
			_, followed := s.Next()
			return !followed
		} else if !accept(record) {
			return false
		}
	}
}

// blocksAfter answers askBlocks, from one segment.
func (d *disk) blocksAfter(height int64) ([]byte, error) {
	for _, o := range slices.Backward(d.held()) {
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
				return nil, errNotHeld
			}
		}
		var b cryptobyte.Builder
		for size := 0; ; {
			record, ok := s.Next()
			if size += 3 + len(record); !ok || size > MaxReply {
				return b.Bytes()
			}
			addField(&b, record)
		}
	}
	return nil, errNotHeld
}

var errNotHeld = errors.New("this server does not hold that part of the log")

// snapshotFrom answers askSnapshot.
func (d *disk) snapshotFrom(height int64, offset uint32) ([]byte, error) {
	s, err := d.open(height)
	if err != nil {
		return nil, errNotHeld
	}
	defer s.Close()
	s.Skip()
	left := s.Offset - spool.HeaderSize - int64(offset)
	commit, ok := s.Next()
	if !ok || left <= 0 {
		return nil, errNotHeld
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
