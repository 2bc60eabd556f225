package outbox

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lanternwall/lanternwall/record"
)

// This file lets a copy of the folder recognise a post that another copy has published
// (docs/protocol/client.md, "An old or copied folder").

// Nonces gives each post its nonce for each round. Every copy of a folder gives the same. A nonce depends on
// the post's salt, which is erased with the post. Without it, the secret and the ID do not show who wrote a post.
type Nonces struct {
	Secret [32]byte
	Max    uint64 // the largest nonce that the table has room for, which is one less than a power of two
}

func (n Nonces) of(p *Post, round uint64) uint64 {
	var buffer [96]byte
	defer clear(buffer[:])
	b := append(append(buffer[:0], "lanternwall/v1 post nonce\x00"...), n.Secret[:]...)
	for _, word := range [...]uint64{p.ID, p.salt[0], p.salt[1], round} {
		b = binary.BigEndian.AppendUint64(b, word)
	}
	hash := sha256.Sum256(b)
	return binary.BigEndian.Uint64(hash[:]) & n.Max
}

// SettleCopy follows [Outbox.Settle]. It overwrites the post that another copy of the folder has published in
// the round, and returns its ID, or zero. The other copy may have chosen another post than this one did.
func (o *Outbox) SettleCopy(r *record.Record, e Evidence, n Nonces) (id uint64) {
	if e.Included || len(e.Digests) == 0 { // a round admits one submission of each member
		return 0
	}
	var listed [Slots]int
	for i, p := range o.slots {
		p.Nonce = n.of(&p, r.Number)
		listed[i] = lessOrEqual(1, p.ID) & hasDigest(p.Hash(e.Federation, r.Number), e.Digests)
	}
	return o.remove(listed)
}
