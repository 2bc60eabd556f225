// Package table is the invertible Bloom lookup table that factored submissions add
// up to (docs/factored-tables.md, "The factored table").
//
// A post has a tag, which names one cell in each of four lanes. The servers first
// open a table of tags, and [Peel] it. They then open a table of texts that is only
// as wide as those tags need, and [Plan.Texts] takes that table apart in the same way.
//
// A table is stored row by row: first byte 0 of every cell, then byte 1, and so on.
// The cells of a row are in order of lane.
package table

import (
	"encoding/binary"

	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/record"
)

const (
	// Lanes is the number of cells that a post takes.
	Lanes = 4
	// TagSize is the length of a cell in a table of tags: a tag and its cube.
	TagSize = 2 * gf.ElementSize
	// TextSize is the length of a cell in a table of texts.
	TextSize = 1 + record.MaxText + nonceSize

	nonceSize = 7
)

// A Width is the number of cells in a lane: a power of two from [MinWidth] to
// [MaxWidth].
type Width int

const (
	MinWidth Width = 8
	MaxWidth Width = 1 << 15
)

// Valid reports whether w is a width.
func (w Width) Valid() bool { return MinWidth <= w && w <= MaxWidth && w&(w-1) == 0 }

// Cells returns the number of cells in all lanes.
func (w Width) Cells() int { return Lanes * int(w) }

// SelectorsSize returns the length of a list of selectors, which has a bit for each cell.
func (w Width) SelectorsSize() int { return w.Cells() / 8 }

// Cell returns the cell that a tag names, counted from the start of its lane. It is
// linear over bits.
func (w Width) Cell(tag gf.Element, lane int) int { return int(tag>>(16*lane)) & int(w-1) }

// index is Cell, counted from the start of a row.
func (w Width) index(tag gf.Element, lane int) int { return lane*int(w) + w.Cell(tag, lane) }

// Select adds bit, which is 0 or 1, to the four selectors that a tag names. It touches
// every byte of selectors alike, whatever the tag and the bit.
func (w Width) Select(selectors []byte, tag gf.Element, bit byte) {
	for lane := range Lanes {
		cell, row := w.Cell(tag, lane), selectors[lane*int(w)/8:][:w/8]
		selector := bit << (cell & 7)
		for i := range row {
			// Both numbers are below 2¹², so the top byte is set only if they are equal.
			row[i] ^= selector & byte((uint32(i^cell>>3)-1)>>24)
		}
	}
}

// A Text is a post as a table holds it: its length, its bytes followed by zeros, and
// its nonce. The zero Text is no post.
type Text [TextSize]byte

// NewText returns the Text of the first length bytes of padded, whose other bytes are
// zero. It takes the same steps for every post, and for none.
func NewText(length uint8, padded *[record.MaxText]byte, nonce uint64) (t Text) {
	binary.BigEndian.PutUint64(t[TextSize-8:], nonce) // the text overwrites its top byte
	t[0] = length
	copy(t[1:], padded[:])
	return t
}

// TextOf returns the Text of a post that has passed [record.CheckText]. Its running time shows the
// post's length.
func TextOf(post record.Post) Text {
	var padded [record.MaxText]byte
	return NewText(uint8(copy(padded[:], post.Text)), &padded, post.Nonce)
}

// Post is the inverse of [TextOf]. It accepts nothing but the one encoding of a
// valid post.
func (t *Text) Post() (post record.Post, ok bool) {
	post.Text = string(t[1:][:min(t[0], record.MaxText)])
	post.Nonce = binary.BigEndian.Uint64(t[TextSize-8:]) & record.MaxNonce
	return post, record.CheckText(post.Text) == nil && TextOf(post) == *t
}
