package submission

import (
	"crypto/sha256"
	"encoding/binary"
)

// Roots and seeds are SHA-256 hashes of one or two blocks, and a dealing takes thousands. Package sha256
// spends most of its time on so short a message outside the compression (journal/dealings.md).

// A hashRow is up to one message for each pair, all of one length, and all ending in a root.
type hashRow struct {
	length, count int
	messages      [Pairs + 1][2 * sha256.BlockSize]byte // padded; the last is there to make the number even
}

// add appends the message prefix ‖ root.
func (r *hashRow) add(prefix []byte, root *Root) {
	m := &r.messages[r.count]
	r.length, r.count = len(prefix)+len(root), r.count+1
	copy(m[copy(m[:], prefix):], root[:])
	m[r.length] = 0x80
	binary.BigEndian.PutUint64(m[r.blocks()*sha256.BlockSize-8:], uint64(8*r.length))
}

func (r *hashRow) blocks() int { return (r.length+8)/sha256.BlockSize + 1 }

// tail returns the last 32 bytes of a message.
func (r *hashRow) tail(i int) *[32]byte { return (*[32]byte)(r.messages[i][r.length-32:]) }

// hashGeneric overwrites the tail of each message with the message's hash.
func (r *hashRow) hashGeneric() {
	for i := range r.count {
		*r.tail(i) = sha256.Sum256(r.messages[i][:r.length])
	}
}
