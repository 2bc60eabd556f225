// Package table is the invertible Bloom lookup table that factored submissions add
// up to (docs/factored-tables.md, "The factored table").
//
// A post has a tag, which names one cell in each of five lanes of a sheet. The servers open one
// sheet, and peel it. If it is too full, they spread the same posts over several.
//
// A sheet is stored row by row: first byte 0 of every cell, then byte 1, and so on.
// The cells of a row are in order of lane.
package table

import (
	"encoding/binary"

	"github.com/lanternwall/lanternwall/internal/factored/gf"
	"github.com/lanternwall/lanternwall/record"
)

const (
	// TagSize is the length of a tag and its cube.
	TagSize = 2 * gf.ElementSize
	// TextSize is the length of a [Text].
	TextSize = 1 + record.MaxText + nonceSize
	// PayloadSize is the length of what a post adds to each of its cells, without the gauge: its
	// tag, the tag's cube and its text.
	PayloadSize = TagSize + TextSize

	nonceSize = 7
)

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
