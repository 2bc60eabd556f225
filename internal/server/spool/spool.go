// Package spool is a file that only grows, by whole records, and is read once
// when it is opened. A server keeps each round's secrets in spools rather than
// in a database, so that deleting the files really is the end of them.
//
// A record is its length, its CRC-32C and its bytes. Whatever follows the last
// sound record is taken for an append that a crash tore, which was never
// confirmed, and is overwritten. What comes before it can only have been
// damaged: see [Mend].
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

	"github.com/lanternwall/lanternwall/internal/durable"
)

const headerSize = 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Spool is safe for concurrent use. It holds no file open between calls.
type Spool struct {
	path string

	mu  sync.Mutex
	end int64 // just after the last synced record
}

// Open returns the spool at path, and its records as far as the first that is
// not sound. It writes nothing.
func Open(path string) (*Spool, [][]byte, error) {
	data, err := read(path)
	if err != nil {
		return nil, nil, err
	}
	records, end := parse(data)
	return &Spool{path: path, end: int64(end)}, records, nil
}

// Mend takes the damaged records out of a spool that is not open, and counts
// them. Otherwise each would cost all the confirmed records after it. It leaves
// alone a spool that is only torn.
//
// Every record must be size bytes long. A damaged length cannot say where the next
// begins, and a search might find one that a client had hidden in its seeds.
func Mend(path string, size int) (lost int, err error) {
	data, err := read(path)
	if err != nil {
		return 0, err
	}
	records, end := parse(data)
	unsound := 0
	for slot := range slices.Chunk(data[end:], headerSize+size) {
		if found, n := parse(slot); len(found) == 1 && n == headerSize+size {
			records, lost = append(records, found[0]), unsound
		} else {
			unsound++
		}
	}
	if lost == 0 {
		return 0, nil
	}
	return lost, durable.WriteFile(path, encode(records))
}

func read(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// parse returns the sound records at the start of data, and where they end.
func parse(data []byte) (records [][]byte, end int) {
	for rest := data; len(rest) > headerSize; rest = data[end:] {
		size := uint64(binary.BigEndian.Uint32(rest))
		if size == 0 || size > uint64(len(rest)-headerSize) {
			break
		}
		record := rest[headerSize:][:size:size]
		if crc32.Checksum(record, castagnoli) != binary.BigEndian.Uint32(rest[4:]) {
			break
		}
		records = append(records, record)
		end += headerSize + len(record)
	}
	return records, end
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

// Append adds records, none of them empty. They are on disk if it returns nil.
// After an error it may be called again, and writes to the same place.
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
