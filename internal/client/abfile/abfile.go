// Package abfile keeps a file in a browser's private file system, which can
// overwrite but cannot rename (docs/protocol.md, "The folder in a browser").
//
// It is an A/B file: the data is in one of two halves. A new version goes into the other half. The
// old version is then overwritten with zeros, because it would say which texts this client
// published. A database would keep old versions in its logs, for a time that we cannot choose.
package abfile

import (
	"crypto/sha256"
	"encoding/binary"
	"io/fs"
	"slices"
)

// A Half is one file in the browser's file system.
type Half interface {
	Read() ([]byte, error)
	// Overwrite writes from the start, in place. It is durable on return, and
	// a crash may leave any part of the data written.
	Overwrite([]byte) error
}

// A File is two halves.
type File [2]Half

const (
	blockSize  = 4 << 10 // a half's size is a multiple of this
	headerSize = sha256.Size + 8 + 4
)

// A version is what a half holds. The number 0 means that the half is empty, or its write was torn.
type version struct {
	number uint64
	data   []byte
	size   int // of the half
}

func parse(half []byte) version {
	if len(half) < headerSize || [sha256.Size]byte(half) != sha256.Sum256(half[sha256.Size:]) {
		return version{size: len(half)}
	}
	length := min(int(binary.BigEndian.Uint32(half[sha256.Size+8:])), len(half)-headerSize)
	return version{binary.BigEndian.Uint64(half[sha256.Size:]), half[headerSize:][:length], len(half)}
}

func (v version) bytes() []byte {
	half := make([]byte, v.size)
	binary.BigEndian.PutUint64(half[sha256.Size:], v.number)
	binary.BigEndian.PutUint32(half[sha256.Size+8:], uint32(len(v.data)))
	copy(half[headerSize:], v.data)
	sum := sha256.Sum256(half[sha256.Size:])
	copy(half, sum[:])
	return half
}

// newest returns the latest intact version, and the index of its half. v.size is the larger half's
// size.
func (f File) newest() (v version, at int, err error) {
	size := 0
	for i, half := range f {
		content, err := half.Read()
		if err != nil {
			return v, 0, err
		}
		if stored := parse(content); stored.number > v.number {
			v, at = stored, i
		}
		size = max(size, len(content))
	}
	v.size = size
	return v, at, nil
}

// Read returns fs.ErrNotExist if nothing has been written.
func (f File) Read() ([]byte, error) {
	v, _, err := f.newest()
	if err == nil && v.number == 0 {
		err = fs.ErrNotExist
	}
	return slices.Clone(v.data), err
}

// Write replaces the file, all or nothing. It is durable on return.
func (f File) Write(data []byte) error {
	old, at, err := f.newest()
	if err != nil {
		return err
	}
	size := max(old.size, (headerSize+len(data)+blockSize-1)/blockSize*blockSize)
	if err := f[1-at].Overwrite(version{old.number + 1, data, size}.bytes()); err != nil {
		return err
	}
	return f[at].Overwrite(make([]byte, size))
}
