package submission

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lanternwall/lanternwall/internal/whole/pad"
	"github.com/lanternwall/lanternwall/internal/whole/share"
)

// A Seed is a client's secret for one round and one pair of servers. The five
// servers outside the pair know it (docs/protocol.md, "Seeds").
type Seed [32]byte

// Seeds are the seeds that one server knows, in the order of share.Held.
type Seeds [15]Seed

// SeedsSize is the length of the encoding of Seeds.
const SeedsSize = len(Seeds{}) * len(Seed{})

// Bytes returns the seeds one after another.
func (s *Seeds) Bytes() []byte {
	b := make([]byte, 0, SeedsSize)
	for i := range s {
		b = append(b, s[i][:]...)
	}
	return b
}

// SeedsFrom is the inverse of Seeds.Bytes.
func SeedsFrom(b *[SeedsSize]byte) *Seeds {
	s := new(Seeds)
	for i := range s {
		copy(s[i][:], b[i*len(Seed{}):])
	}
	return s
}

// Held is what one server keeps of a submission, beside its fragment. The seeds
// have been checked against the header.
type Held struct {
	Header *Header
	Seeds  *Seeds
}

// CheckSeed reports whether seed is the one that the header names for pair.
func (h *Header) CheckSeed(pair share.Pair, seed Seed) bool {
	return 0 <= pair && pair < share.Pairs && h.derive(labelSeedHash, pair, &seed) == h.SeedHashes[pair]
}

// KeyShare returns a server's share of the sum of the keys of up to 256 clients.
func (s Scheme) KeyShare(server int, held []Held) pad.Key {
	words := s.Shape.Words()
	sum, key := pad.NewSum(words), pad.NewKey(words)
	// The weights are the same for every client, so each is applied only once.
	for i, pair := range share.Held(server) {
		for _, c := range held {
			sum.Add(c.Header.derive(labelKey, pair, &c.Seeds[i]))
		}
		sum.AddTo(key, share.Weight(pair, server))
	}
	return key
}

// derive hashes a seed for one purpose. Because the result is bound to the
// client, nobody can take part with another's seeds, or with their hashes.
func (h *Header) derive(label string, pair share.Pair, seed *Seed) [32]byte {
	var buffer [128]byte
	defer clear(buffer[:])
	return sha256.Sum256(append(h.bind(buffer[:0], label, int(pair)), seed[:]...))
}

// bind appends a label and what it applies to: this submission, and a server or
// a pair.
func (h *Header) bind(b []byte, label string, index int) []byte {
	b = append(b, label...)
	b = append(b, h.Federation[:]...)
	b = binary.BigEndian.AppendUint64(b, h.Round)
	b = binary.BigEndian.AppendUint32(b, h.Client)
	return append(b, byte(index))
}
