// Package spool is the one format of the server's files that grow: checksummed
// records, end to end. The log's segments and the archive are made of them too.
//
// A [Spool] is such a file that is read once, when it is opened. A server keeps
// each round's secrets in spools rather than in a database, so that deleting the
// files really is the end of them.
//
// Whatever follows a spool's last intact record is taken for an append that a crash tore, which was
// never confirmed, and is overwritten. Invalid bytes before that record can only be corruption.
package spool

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// A Spool is safe for concurrent use. It holds no file open between calls.
type Spool struct {
	// Unerased is [durable.ErrNotOverwritten] if Open replaced a damaged file, whose bytes may be left on the disk.
	Unerased error

	path string
	salt Salt

	mu  sync.Mutex
	end int64 // just after the last synced record
}

// SaltOf returns the salt of a spool with this secret.
func SaltOf(secret []byte) Salt {
	sum := sha256.Sum256(slices.Concat([]byte("lanternwall/v1 spool salt\x00"), secret))
	return Salt(binary.BigEndian.Uint32(sum[:]))
}

// Open returns the spool at path and its intact records. It takes corrupt ranges out of the file,
// and counts them. It writes nothing to a spool that is only torn.
//
// The secret must be the same each time, and unknown to whoever chooses the records' bytes. A
// corrupt length cannot say where the next record is, so Open searches for the next record, and
// must not find a false one that a client has hidden in its seeds.
func Open(path string, secret []byte) (s *Spool, records [][]byte, corruptRanges int, err error) {
	data, lost, err := durable.Salvage(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, 0, err
	}
	salt := SaltOf(secret)
	records, corruptRanges = salt.scan(data)
	if lost {
		corruptRanges = max(1, corruptRanges)
	}
	var unerased error
	if corruptRanges > 0 {
		mended := salt.Frame(nil, records...)
		defer clear(mended)
		if err := durable.ShredOrFail(path, func() error { return durable.WriteFile(path, mended) }); errors.Is(err, durable.ErrNotOverwritten) {
			unerased = err
		} else if err != nil {
			return nil, nil, corruptRanges, err
		}
	}
	// The last run may have died between a write and its sync, and the caller is
	// about to rely on these records. SyncDir works on a file too.
	if len(records) > 0 {
		if err := errors.Join(durable.SyncDir(path), durable.SyncDir(filepath.Dir(path))); err != nil {
			return nil, nil, corruptRanges, err
		}
	}
	return &Spool{Unerased: unerased, path: path, salt: salt, end: size(records)}, records, corruptRanges, nil
}

// scan returns the intact records, and how many corrupt ranges come before the last of them.
func (s Salt) scan(data []byte) (records [][]byte, corruptRanges int) {
	for at, end := 0, 0; at < len(data); {
		record, ok := s.Cut(data[at:])
		if !ok {
			at++
			continue
		}
		if at > end {
			corruptRanges++
		}
		end = at + HeaderSize + len(record)
		records, at = append(records, record), end
	}
	return records, corruptRanges
}

func size(records [][]byte) (n int64) {
	for _, record := range records {
		n += HeaderSize + int64(len(record))
	}
	return n
}

// Append adds records, each shorter than 4 GiB. They are on disk if it returns
// nil. After an error it may be called again, and writes to the same place.
func (s *Spool) Append(records ...[]byte) error {
	data := s.salt.Frame(make([]byte, 0, size(records)), records...)
	defer clear(data) // it may hold roots
	s.mu.Lock()
	defer s.mu.Unlock()
	// Every time, because whoever makes room on a full disk may delete the folder.
	if err := durable.MkdirAll(filepath.Dir(s.path)); err != nil {
		return err
	}
	err := durable.WriteTail(s.path, s.end, data)
	if err == nil {
		s.end += int64(len(data))
	}
	return err
}
