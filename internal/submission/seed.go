package submission

import (
	"crypto/sha256"
	"encoding/binary"
)

// A Seed is a client's secret for one round and one pair of servers. The five
// servers outside the pair know it (docs/protocol/submissions.md, "Seeds").
type Seed [32]byte

// Seeds are the seeds that one server knows, in the order of PairsOf.
type Seeds [heldPairs]Seed

// Held is what one server has of a claim, for a table's arithmetic.
type Held struct {
	Header *Header
	Seeds  *Seeds
}

// seeds sets some pairs' seeds for this header, from their roots at the header's round.
func (h *Header) seeds(pairs []Pair, roots []Root, seeds []Seed) {
	hashPairs(h, labelSeed, h.Salt[:], pairs, roots, seeds)
}

// hashPairs sets each pair's hash to that of B(label, pair) ‖ salt ‖ the pair's secret.
func hashPairs[Secret, Hash ~[32]byte](h *Header, label string, salt []byte, pairs []Pair, secrets []Secret, hashes []Hash) {
	var row hashRow
	var buffer [96]byte
	prefix := append(h.Bind(buffer[:0], label, 0), salt...)
	for i, pair := range pairs {
		row.add(prefix, new(Root(secrets[i])))
		row.messages[i][len(prefix)-len(salt)-1] = byte(pair) // where Bind puts it
	}
	row.hash()
	for i := range pairs {
		hashes[i] = *row.tail(i)
	}
}

// Seeds sets a server's seeds for a header. The roots are those of the header's dealing and round.
func (r *ServerRoots) Seeds(h *Header, server int, seeds *Seeds) {
	h.seeds(pairsOf[server-1][:], r[:], seeds[:])
}

// Derive hashes a seed for one purpose. Because the result is bound to the
// client, nobody can take part with another client's seeds.
func (h *Header) Derive(label string, pair Pair, seed *Seed) [32]byte {
	var buffer [128]byte
	defer clear(buffer[:])
	return sha256.Sum256(append(h.Bind(buffer[:0], label, int(pair)), seed[:]...))
}

// Derive sets hashes to [Header.Derive] of each of a server's seeds. The label has at most 42 bytes.
func (h Held) Derive(label string, server int, hashes *[heldPairs][32]byte) {
	hashPairs(h.Header, label, nil, pairsOf[server-1][:], h.Seeds[:], hashes[:])
}

// Bind appends a label and what it applies to: this submission, and a server or
// a pair.
func (h *Header) Bind(b []byte, label string, index int) []byte {
	b = append(b, label...)
	b = append(b, h.Federation[:]...)
	b = binary.BigEndian.AppendUint64(b, h.Round)
	b = binary.BigEndian.AppendUint32(b, h.Client)
	return append(b, byte(index))
}
