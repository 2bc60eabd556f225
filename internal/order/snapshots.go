package order

import (
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/spool"
)

// This file writes the snapshot with which a segment begins. It may have hundreds of megabytes.

const (
	// chunkSize is how much of a snapshot's body is hashed, sent and synced at a time.
	chunkSize = 4 << 20
	// An App that is larger than largeApp has its snapshots written while the log goes on.
	largeApp = 1 << 20

	// A snapshot is due only when the blocks since the last one weigh a sixteenth of the App. So a large
	// App is not written again and again while little happens, and a start replays little beside it.
	appPerWeight   = 16
	minBlockWeight = 2 << 10 // bytes
)

// A storedSnapshot is one that a file has. Its hash is that of its chunks' hashes.
type storedSnapshot struct {
	snapshotInfo
	chunkHashes []byte
}

func hashSnapshot(height int64, body *io.SectionReader) (s storedSnapshot, err error) {
	for at := int64(0); at < body.Size() && err == nil; at += chunkSize {
		hash := sha256.New()
		_, err = io.Copy(hash, io.NewSectionReader(body, at, chunkSize))
		s.chunkHashes = hash.Sum(s.chunkHashes)
	}
	s.snapshotInfo = snapshotInfo{height, uint32(body.Size()), sha256.Sum256(s.chunkHashes)}
	return s, err
}

// A draft is a segment that does not have its name yet. It belongs to the chain's writer.
type draft struct {
	path   string
	height int64
	body   func(io.Writer) error
	commit []byte
	// canWait says that the newest segment leads to this one, and so can take the next blocks meanwhile.
	canWait bool
	blocks  []byte // the records that the newest segment has taken so

	started bool
	writing sync.WaitGroup
	written atomic.Bool
	// These are set once it is written.
	stored storedSnapshot
	end    int64
	err    error
}

func (d *draft) temp() string { return d.path + ".new" }

// start begins to write the snapshot, unless it has begun.
func (d *draft) start() {
	if !d.started {
		d.started = true
		d.writing.Go(func() {
			d.err = d.write()
			d.written.Store(true)
		})
	}
}

func (d *draft) write() (err error) {
	if err := durable.MkdirAll(filepath.Dir(d.path)); err != nil {
		return err
	}
	f, err := os.OpenFile(d.temp(), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Sync(), f.Close()) }()
	w := &syncingWriter{f, spool.HeaderSize}
	if err := d.body(w); err != nil {
		return err
	}
	body := io.NewSectionReader(f, spool.HeaderSize, w.offset-spool.HeaderSize)
	d.stored, err = hashSnapshot(d.height, body)
	_, commitErr := w.Write(spool.Plain.Frame(nil, d.commit))
	d.end = w.offset
	return errors.Join(err, commitErr, spool.Plain.WriteHeader(f, body))
}

// finish waits for the snapshot, adds the blocks, and gives the segment its name. After a failure it starts again.
func (d *draft) finish() error {
	d.start()
	d.writing.Wait()
	err := d.err
	if err == nil && len(d.blocks) > 0 {
		err = durable.WriteTail(d.temp(), d.end, d.blocks)
	}
	if err == nil {
		err = errors.Join(os.Rename(d.temp(), d.path), durable.SyncDir(filepath.Dir(d.path)))
	}
	if err != nil {
		os.Remove(d.temp())
		d.started, d.canWait = false, false
	}
	return err
}

// A syncingWriter syncs after each chunk. On some file systems a vote's sync would otherwise wait for all of them.
type syncingWriter struct {
	file   *os.File
	offset int64
}

func (w *syncingWriter) Write(p []byte) (int, error) {
	n, err := w.file.WriteAt(p, w.offset)
	if w.offset += int64(n); err == nil && w.offset%chunkSize < int64(n) {
		err = w.file.Sync()
	}
	return n, err
}
