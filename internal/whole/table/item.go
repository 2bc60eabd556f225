package table

import (
	"encoding/binary"
	"io"
	"math/bits"

	"github.com/lanternwall/lanternwall/internal/whole/field"
	"github.com/lanternwall/lanternwall/record"
)

// An Item is what one client adds to a table. The zero Item is empty: no post.
type Item struct {
	Cells [Lanes]field.Element // in each lane, 1 to Width
	Text  [TextElements]field.Element
}

// NewItem is [Shape.Place] for a post or, if real is false, for none. It is for callers that need
// not hide whether there is a post.
func (s Shape) NewItem(post record.Post, real bool, rand io.Reader) Item {
	if !real {
		post = record.Post{}
	}
	padded := record.Pad(post)
	return s.Place(&padded, rand)
}

// Place returns an item that carries post in cells drawn from rand or, for no
// post, the empty item. It does the same work in both cases, and erases the
// result with a mask. It panics if rand fails, which crypto/rand never does.
func (s Shape) Place(post *record.Padded, rand io.Reader) Item {
	var random [8 * Lanes]byte
	defer clear(random[:])
	if _, err := io.ReadFull(rand, random[:]); err != nil {
		panic("table: no randomness: " + err.Error())
	}
	mask := ^maskIfEqual(field.Element(post.Length), 0)
	item := Item{Text: packPadded(post)}
	for i := range item.Text {
		item.Text[i] &= mask
	}
	for lane := range item.Cells {
		// Scaling 64 bits down to a width under 2¹² is uniform to within 2⁻⁵².
		p, _ := bits.Mul64(binary.LittleEndian.Uint64(random[8*lane:]), uint64(s.Width))
		item.Cells[lane] = field.Element(p+1) & mask
	}
	return item
}

// Posts returns, sorted, the posts in the result of [Plan.Solve]. It leaves out
// every text that is not the one encoding of a valid post.
func Posts(solved field.Vector) []record.Post {
	var posts []record.Post
	for ; len(solved) >= TextElements; solved = solved[TextElements:] {
		if post, ok := unpack([TextElements]field.Element(solved)); ok {
			posts = append(posts, post)
		}
	}
	record.Sort(posts)
	return posts
}

// A post is laid out as its length, its text padded with zeros, and its nonce,
// and that is cut into elements of 63 bits (docs/whole-tables.md, "Items").
const (
	elementBits = 63
	nonceOffset = 1 + record.MaxText
	packedBytes = nonceOffset + 4
)

func pack(post record.Post) [TextElements]field.Element {
	padded := record.Pad(post)
	return packPadded(&padded)
}

// packPadded takes the same steps whatever the text and its length. There is room
// for only the low 32 bits of the nonce.
func packPadded(p *record.Padded) (elements [TextElements]field.Element) {
	b := [packedBytes]byte{p.Length}
	copy(b[1:], p.Text[:])
	binary.BigEndian.PutUint32(b[nonceOffset:], uint32(p.Nonce))
	for i, octet := range b {
		element, shift := 8*i/elementBits, 8*i%elementBits
		elements[element] |= field.Element(octet) << shift & (1<<elementBits - 1)
		if shift+8 > elementBits {
			elements[element+1] = field.Element(octet) >> (elementBits - shift)
		}
	}
	return elements
}

// unpack accepts only what pack returns for a valid post.
func unpack(elements [TextElements]field.Element) (post record.Post, ok bool) {
	var b [packedBytes]byte
	for i := range b {
		element, shift := 8*i/elementBits, 8*i%elementBits
		b[i] = byte(elements[element] >> shift)
		if shift+8 > elementBits {
			b[i] |= byte(elements[element+1] << (elementBits - shift))
		}
	}
	length := min(int(b[0]), record.MaxText)
	post = record.Post{Text: string(b[1 : 1+length]), Nonce: uint64(binary.BigEndian.Uint32(b[nonceOffset:]))}
	return post, record.CheckText(post.Text) == nil && pack(post) == elements
}
