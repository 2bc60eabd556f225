// Package abfile keeps a file in a browser's private file system, which can
// overwrite but cannot rename (docs/implementation/client-files.md, "The folder in a browser").
//
// It is an A/B file: the data is in one of two slots. A new version goes into the other slot. The
// old version is then overwritten with zeros, because it would say which texts this client
// published. A database would keep old versions in its logs, for a time that we cannot choose.
package abfile

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io/fs"
	"slices"

	"github.com/lanternwall/lanternwall/internal/client/folder"
)

// A Slot is one file in the browser's file system.
type Slot interface {
	Read() ([]byte, error)
	// Overwrite writes from the start, in place. It is durable on return, and
	// a crash may leave any part of the data written.
	Overwrite([]byte) error
}

// A SlotPair is one logical file. Each of its slots can hold a complete version.
type SlotPair [2]Slot

const (
	blockSize  = 4 << 10 // a slot's size is a multiple of this
	headerSize = sha256.Size + 8 + 4
)

// A version is what a slot holds. The number 0 means that the slot is empty, or its write was torn.
type version struct {
	number uint64
	data   []byte
	size   int // of the slot
}

func parse(slot []byte) version {
	if len(slot) < headerSize || [sha256.Size]byte(slot) != sha256.Sum256(slot[sha256.Size:]) {
		return version{size: len(slot)}
	}
	length := min(int(binary.BigEndian.Uint32(slot[sha256.Size+8:])), len(slot)-headerSize)
	return version{binary.BigEndian.Uint64(slot[sha256.Size:]), slot[headerSize:][:length], len(slot)}
}

func (v version) bytes() []byte {
	slot := make([]byte, v.size)
	binary.BigEndian.PutUint64(slot[sha256.Size:], v.number)
	binary.BigEndian.PutUint32(slot[sha256.Size+8:], uint32(len(v.data)))
	copy(slot[headerSize:], v.data)
	sum := sha256.Sum256(slot[sha256.Size:])
	copy(slot, sum[:])
	return slot
}

// ErrDamaged means that a file was once written whole, and that neither slot is intact now.
var ErrDamaged = folder.ErrStorageDamaged

// newest returns the latest intact version, the index of its slot, and what both slots hold.
// v.size is the larger slot's size.
func (f SlotPair) newest() (v version, at int, contents [2][]byte, err error) {
	for i, slot := range f {
		if contents[i], err = slot.Read(); err != nil {
			return v, 0, contents, err
		}
		if stored := parse(contents[i]); stored.number > v.number {
			v, at = stored, i
		}
	}
	v.size = max(len(contents[0]), len(contents[1]))
	return v, at, contents, nil
}

// Read returns fs.ErrNotExist if nothing has been written, or if the last write was of no bytes.
func (f SlotPair) Read() ([]byte, error) {
	v, at, contents, err := f.newest()
	if err != nil {
		return nil, err
	}
	zeros := make([]byte, v.size)
	if v.number == 0 {
		// The first write fills slot 1, and only then touches slot 0. Zeros in slot 1 come later still.
		if len(contents[0]) > 0 || v.size >= blockSize && bytes.Equal(contents[1], zeros) {
			return nil, ErrDamaged
		}
	} else if !bytes.Equal(contents[1-at], zeros) && f[at].Overwrite(contents[at]) == nil {
		// A write was interrupted. Its version is flushed now, so the other can go. If that
		// fails, the next Read or Write sees to it.
		f[1-at].Overwrite(zeros)
	}
	if len(v.data) == 0 {
		return nil, fs.ErrNotExist
	}
	return slices.Clone(v.data), nil
}

// Write replaces the file, all or nothing. It is durable on return.
func (f SlotPair) Write(data []byte) error {
	old, at, _, err := f.newest()
	if err != nil {
		return err
	}
	size := max(old.size, (headerSize+len(data)+blockSize-1)/blockSize*blockSize)
	if err := f[1-at].Overwrite(version{old.number + 1, data, size}.bytes()); err != nil {
		return err
	}
	return f[at].Overwrite(make([]byte, size))
}
