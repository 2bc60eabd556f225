package record

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternwall/lanternwall/federation"
)

const (
	leafLabel    = "lanternwall/v1 record\x00"
	postsLabel   = "lanternwall/v1 record posts\x00"
	digestsLabel = "lanternwall/v1 record digests\x00"
)

// LeafSize is the length of every leaf: label, federation, the record's
// numbers, how many posts and convictions it lists, and four hashes.
const LeafSize = len(leafLabel) + 32 + numbersSize + 4 + 4 + 4*sha256.Size

const numbersSize = 8 + 1 + 3*4 + 32 + 8 + 8 + 4 + 4

// Leaf returns the record's entry in the transparency log. Hashes stand for its
// lists: the convicted, the sealing keys, the posts' own hashes, and their digests.
func (r *Record) Leaf(fed *federation.Federation) []byte { return r.unsignedBrief(fed).leaf(fed) }

func (brief *Brief) leaf(fed *federation.Federation) []byte {
	id, r := fed.ID(), &brief.Record
	b := cryptobyte.NewFixedBuilder(make([]byte, 0, LeafSize))
	b.AddBytes([]byte(leafLabel))
	b.AddBytes(id[:])
	r.addNumbers(b)
	b.AddUint32(uint32(len(r.Convicted)))
	b.AddUint32(uint32(brief.Listed))
	for _, hash := range [][32]byte{
		hashList("lanternwall/v1 record convicted\x00", id, r.addConvicted),
		r.KeysHash(fed),
		brief.postsHash, brief.digestsHash,
	} {
		b.AddBytes(hash[:])
	}
	return b.BytesOrPanic()
}

// KeysHash returns the hash that stands for the sealing keys in the record's leaf and brief.
func (r *Record) KeysHash(fed *federation.Federation) [32]byte {
	if r.keysHash != [32]byte{} {
		return r.keysHash
	}
	// Five keys may be the same in two eras. The era's ID keeps a round from verifying for
	// someone who would read its terms by the rules of an earlier era.
	return hashList("lanternwall/v1 record sealing keys\x00", fed.At(r.Number).EraID(), r.addSealingKeys)
}

// hashList hashes what add writes.
func hashList(label string, id [32]byte, add func(*cryptobyte.Builder)) [32]byte {
	var b cryptobyte.Builder
	add(&b)
	return hashBytes(label, id, b.BytesOrPanic())
}

func hashBytes(label string, id [32]byte, list []byte) [32]byte {
	h := sha256.New()
	h.Write([]byte(label))
	h.Write(id[:])
	h.Write(list)
	return [32]byte(h.Sum(nil))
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
