package spool

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
)

// HeaderSize is what a record takes on disk besides its own bytes. The header is
// the length, the CRC-32C of the length, and the CRC-32C of the length and the bytes.
const HeaderSize = 12

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Salt is the value from which both checksums start. A record is valid only
// with the salt that it was written with.
type Salt uint32

// Plain is the salt for records that are never searched for: they are read only at offsets
// where a record must begin.
const Plain Salt = 0

// Frame appends records to b, each after its header.
func (s Salt) Frame(b []byte, records ...[]byte) []byte {
	for _, record := range records {
		b = binary.BigEndian.AppendUint32(b, uint32(len(record)))
		sum := crc32.Update(uint32(s), castagnoli, b[len(b)-4:])
		b = binary.BigEndian.AppendUint32(b, sum)
		b = binary.BigEndian.AppendUint32(b, crc32.Update(sum, castagnoli, record))
		b = append(b, record...)
	}
	return b
}

// Cut returns the record with which b begins, if that is complete and valid.
func (s Salt) Cut(b []byte) (record []byte, ok bool) {
	if len(b) < HeaderSize {
		return nil, false
	}
	end, sum := framedSize(b), crc32.Update(uint32(s), castagnoli, b[:4])
	if end > int64(len(b)) || sum != binary.BigEndian.Uint32(b[4:]) ||
		crc32.Update(sum, castagnoli, b[HeaderSize:end]) != binary.BigEndian.Uint32(b[8:]) {
		return nil, false
	}
	return b[HeaderSize:end:end], true
}

// Section is Cut for a record at an offset of a file. It checks the record without loading it.
func (s Salt) Section(file io.ReaderAt, offset int64) (record *io.SectionReader, ok bool) {
	header := make([]byte, HeaderSize)
	_, err := file.ReadAt(header, offset)
	size, sum := framedSize(header)-HeaderSize, crc32.Update(uint32(s), castagnoli, header[:4])
	if err != nil || sum != binary.BigEndian.Uint32(header[4:]) {
		return nil, false
	}
	record = io.NewSectionReader(file, offset+HeaderSize, size)
	sum, err = update(sum, record)
	return record, err == nil && sum == binary.BigEndian.Uint32(header[8:])
}

// WriteHeader writes the header of a record that is too large to load.
func (s Salt) WriteHeader(w io.Writer, record *io.SectionReader) error {
	header := binary.BigEndian.AppendUint32(nil, uint32(record.Size()))
	first := crc32.Update(uint32(s), castagnoli, header)
	second, readErr := update(first, record)
	_, err := w.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(header, first), second))
	return errors.Join(readErr, err)
}

// update adds a record's bytes to a checksum.
func update(sum uint32, record *io.SectionReader) (_ uint32, err error) {
	buffer := make([]byte, 32<<10)
	for at, size := int64(0), record.Size(); at < size && err == nil; at += int64(len(buffer)) {
		piece := buffer[:min(int64(len(buffer)), size-at)]
		_, err = io.ReadFull(io.NewSectionReader(record, at, size), piece)
		sum = crc32.Update(sum, castagnoli, piece)
	}
	return sum, err
}

func framedSize(header []byte) int64 { return HeaderSize + int64(binary.BigEndian.Uint32(header)) }

// A Reader reads [Plain] records in order, from a file that is too large to load.
type Reader struct {
	*os.File
	Offset int64 // of the next record
	Size   int64 // of the file when it was opened
	Err    error // of the first read that failed. A record that seemed invalid since may be whole
}

// ReadAt notes a failure in Err.
func (r *Reader) ReadAt(b []byte, offset int64) (int, error) {
	n, err := r.File.ReadAt(b, offset)
	if r.Err == nil && err != io.EOF {
		r.Err = err
	}
	return n, err
}

// NewReader opens a file of records. The caller must close it.
func NewReader(path string) (*Reader, error) {
	f, state, err := durable.Open(path, os.O_RDONLY)
	if state != durable.Present {
		return nil, cmp.Or(err, durable.NotExist(path))
	}
	info, err := f.Stat()
	if err != nil {
		f.Close()
		return nil, err
	}
	return &Reader{File: f, Size: info.Size()}, nil
}

// Skip moves past a record without checking it.
func (r *Reader) Skip() bool {
	var length [4]byte
	_, err := r.ReadAt(length[:], r.Offset)
	end := r.Offset + framedSize(length[:])
	if err != nil || end > r.Size {
		return false
	}
	r.Offset = end
	return true
}

// Next moves past a record as Skip does, and returns it if it is valid.
func (r *Reader) Next() (record []byte, ok bool) {
	start := r.Offset
	if !r.Skip() {
		return nil, false
	}
	b := make([]byte, r.Offset-start)
	if _, err := r.ReadAt(b, start); err != nil {
		return nil, false
	}
	return Plain.Cut(b)
}
