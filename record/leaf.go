package record

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternwall/lanternwall/federation"
)

const leafLabel = "lanternwall/v1 record\x00"

// LeafSize is the length of every leaf: label, federation, the record's
// numbers, how many posts and convictions it lists, and three hashes.
const LeafSize = len(leafLabel) + 32 + numbersSize + 4 + 4 + 3*sha256.Size

const numbersSize = 8 + 1 + 3*4 + 32 + 8 + 8 + 4 + 4

// Leaf returns the record's entry in the transparency log. An entry holds at
// most 65,535 bytes and a round's posts may not fit, so hashes stand for the
// three lists.
func (r *Record) Leaf(fed *federation.Federation) []byte {
	id := fed.ID()
	b := cryptobyte.NewFixedBuilder(make([]byte, 0, LeafSize))
	b.AddBytes([]byte(leafLabel))
	b.AddBytes(id[:])
	r.addNumbers(b)
	b.AddUint32(uint32(len(r.Convicted)))
	b.AddUint32(uint32(len(r.Posts)))
	b.AddBytes(hashList("lanternwall/v1 record convicted\x00", id, 4*len(r.Convicted), r.addConvicted))
	b.AddBytes(hashList("lanternwall/v1 record sealing keys\x00", id, servers*len(r.Next.SealingKeys[0]), r.addSealingKeys))
	b.AddBytes(hashList("lanternwall/v1 record posts\x00", id, r.postsSize(), r.addPosts))
	return b.BytesOrPanic()
}

// hashList hashes what add writes, which is about size bytes.
func hashList(label string, id [32]byte, size int, add func(*cryptobyte.Builder)) []byte {
	b := cryptobyte.NewBuilder(make([]byte, 0, 128+size))
	b.AddBytes([]byte(label))
	b.AddBytes(id[:])
	add(b)
	sum := sha256.Sum256(b.BytesOrPanic())
	return sum[:]
}

// Digest returns the record's leaf hash in hexadecimal. Two readers saw the
// same round exactly if their digests are equal, whoever co-signed each copy.
func (r *Record) Digest(fed *federation.Federation) string {
	hash := r.leafHash(fed)
	return hex.EncodeToString(hash[:])
}

// A Summary is what a leaf says about a round without its lists.
type Summary struct {
	Number       uint64
	Outcome      Outcome
	Closed       time.Time
	Participants int
	Convicted    int
	Posts        int
}

// Summarize reads a leaf. It verifies nothing.
func Summarize(leaf []byte) (Summary, error) {
	var r Record
	var convicted, posts int
	s := cryptobyte.String(leaf)
	if len(leaf) != LeafSize || string(leaf[:len(leafLabel)]) != leafLabel || !s.Skip(len(leafLabel)+32) ||
		!r.readNumbers(&s) || !readInt(&s, &convicted) || !readInt(&s, &posts) {
		return Summary{}, errors.New("malformed leaf")
	}
	return Summary{r.Number, r.Outcome, r.Closed, r.Participants, convicted, posts}, nil
}
