package record

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lanternwall/lanternwall/federation"
)

// A Padded is a post in a fixed-size form, which can be handled without looking
// at its length. With a Length of zero it is no post.
type Padded struct {
	Length uint8
	Text   [MaxText]byte // zeros after Length
	Nonce  uint64
}

// Pad pads a post that has passed [CheckText]. Its running time depends on the length.
func Pad(post Post) Padded {
	p := Padded{Length: uint8(len(post.Text)), Nonce: post.Nonce}
	copy(p.Text[:], post.Text)
	return p
}

// Post is the inverse of [Pad].
func (p *Padded) Post() Post {
	return Post{Text: string(p.Text[:min(p.Length, MaxText)]), Nonce: p.Nonce}
}

// Hash returns the hash by which a round's record commits to the post. It takes
// the same steps whatever the post.
func (p *Padded) Hash(federationID [32]byte, round uint64) [32]byte {
	var buffer [256]byte
	defer clear(buffer[:])
	b := append(append(buffer[:0], "lanternwall/v1 record post\x00"...), federationID[:]...)
	b = append(binary.BigEndian.AppendUint64(b, round), p.Length)
	return sha256.Sum256(binary.BigEndian.AppendUint64(append(b, p.Text[:]...), p.Nonce))
}

// DigestSize is how much of a post's hash makes its digest.
const DigestSize = 8

// Digests are the digests of a round's posts, end to end, in the posts' order.
// They let a sender look for its post without fetching everyone else's.
type Digests []byte

// Digests returns the digests of the record's posts.
func (r *Record) Digests(fed *federation.Federation) Digests {
	return digestsOf(r.postHashes(fed))
}

// postHashes returns the hashes of the record's posts, end to end.
func (r *Record) postHashes(fed *federation.Federation) []byte {
	id, hashes := fed.ID(), make([]byte, 0, sha256.Size*len(r.Posts))
	for _, post := range r.Posts {
		hash := post.hash(id, r.Number)
		hashes = append(hashes, hash[:]...)
	}
	return hashes
}

func digestsOf(hashes []byte) Digests {
	digests := make(Digests, 0, len(hashes)/sha256.Size*DigestSize)
	for hash := range slices.Chunk(hashes, sha256.Size) {
		digests = append(digests, hash[:DigestSize]...)
	}
	return digests
}
