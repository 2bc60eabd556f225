// Package spool is a file that only grows, by whole records, and is read once
// when it is opened. A server keeps each round's secrets in spools rather than
// in a database, so that deleting the files really is the end of them.
//
// A record is its length, its CRC-32C and its bytes. Whatever follows the last
// sound record is taken for an append that a crash tore, which was never
// confirmed, and is overwritten. What comes before it can only have been
// damaged: see [Open].
package spool

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

const headerSize = 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Spool is safe for concurrent use. It holds no file open between calls.
type Spool struct {
	path string

	mu  sync.Mutex
	end int64 // just after the last synced record
}

// Open returns the spool at path and its sound records, each of size bytes. It
// takes the damaged ones out of the file, and counts them. It writes nothing to a
// spool that is only torn.
func Open(path string, size int) (s *Spool, records [][]byte, lost int, err error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, 0, err
	}
	if records, lost = parse(data, size); lost > 0 {
		if err := durable.WriteFile(path, encode(records)); err != nil {
			return nil, nil, lost, err
		}
	}
	return &Spool{path: path, end: int64(len(records) * (headerSize + size))}, records, lost, nil
}

// parse returns the sound records, and how many unsound ones come before the last.
// It looks only where a record must begin. A damaged length cannot say where the
// next is, and a search might find one that a client had hidden in its seeds.
func parse(data []byte, size int) (records [][]byte, lost int) {
	unsound := 0
	for slot := range slices.Chunk(data, headerSize+size) {
		if len(slot) == headerSize+size && binary.BigEndian.Uint32(slot) == uint32(size) &&
			binary.BigEndian.Uint32(slot[4:]) == crc32.Checksum(slot[headerSize:], castagnoli) {
			records, lost = append(records, slot[headerSize:]), unsound
		} else {
			unsound++
		}
	}
	return records, lost
}

func encode(records [][]byte) []byte {
	size := 0
	for _, record := range records {
		size += headerSize + len(record)
	}
	data := make([]byte, 0, size)
	for _, record := range records {
		data = binary.BigEndian.AppendUint32(data, uint32(len(record)))
		data = binary.BigEndian.AppendUint32(data, crc32.Checksum(record, castagnoli))
		data = append(data, record...)
	}
	return data
}

// Append adds records of the size given to [Open]. They are on disk if it returns
// nil. After an error it may be called again, and writes to the same place.
func (s *Spool) Append(records ...[]byte) error {
	data := encode(records)
	s.mu.Lock()
	defer s.mu.Unlock()
	dir := filepath.Dir(s.path)
	if s.end == 0 {
		if err := durable.MkdirAll(dir); err != nil {
			return err
		}
	}
	f, err := os.OpenFile(s.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, s.end); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil && s.end == 0 {
		err = durable.SyncDir(dir)
	}
	if err == nil {
		s.end += int64(len(data))
	}
	return err
}
