package submission

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// A Seed is a client's secret for one round and one pair of servers. The five
// servers outside the pair know it (docs/protocol.md, "Seeds").
type Seed [32]byte

// Seeds are the seeds that one server knows, in the order of PairsOf.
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

// Held is what one server keeps of a submission, beside any attachment. The seeds
// have been checked against the header.
type Held struct {
	Header *Header
	Seeds  *Seeds
}

// CheckSeed reports whether seed is the one that the header names for pair.
func (h *Header) CheckSeed(pair Pair, seed Seed) bool {
	return 0 <= pair && pair < Pairs && h.Derive(labelSeedHash, pair, &seed) == h.SeedHashes[pair]
}

// Derive hashes a seed for one purpose. Because the result is bound to the
// client, nobody can take part with another client's seeds, or with their hashes.
func (h *Header) Derive(label string, pair Pair, seed *Seed) [32]byte {
	var buffer [128]byte
	defer clear(buffer[:])
	return sha256.Sum256(append(h.Bind(buffer[:0], label, int(pair)), seed[:]...))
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

// sharedSeeds lists which of a server's seeds the client dealt to the other server too.
func sharedSeeds(server, other int) (indices []int) {
	for i, pair := range PairsOf(server) {
		if !pair.Has(other) {
			indices = append(indices, i)
		}
	}
	return indices
}

// For returns the seeds that one server (from) may serve to another (to) for repair: only the seeds
// that the client dealt to both, so that repair teaches nobody anything.
func (s *Seeds) For(from, to int) (repairSeeds []byte) {
	for _, i := range sharedSeeds(from, to) {
		repairSeeds = append(repairSeeds, s[i][:]...)
	}
	return repairSeeds
}

// CheckRepairSeeds reports whether repairSeeds is what [Seeds.For] gives for this header.
func (h *Header) CheckRepairSeeds(repairSeeds []byte, from, to int) bool {
	pairs, indices := PairsOf(to), sharedSeeds(to, from)
	if len(repairSeeds) != len(indices)*len(Seed{}) {
		return false
	}
	for k, i := range indices {
		if !h.CheckSeed(pairs[i], Seed(repairSeeds[k*len(Seed{}):])) {
			return false
		}
	}
	return true
}

// A SeedCollector gathers a server's seeds from its peers' repair replies. Any three peers are
// enough. The zero value is empty.
type SeedCollector struct {
	seeds Seeds
	known [len(Seeds{})]bool
}

// Add takes in seeds that have passed [Header.CheckRepairSeeds].
func (c *SeedCollector) Add(repairSeeds []byte, from, to int) {
	for k, i := range sharedSeeds(to, from) {
		c.seeds[i], c.known[i] = Seed(repairSeeds[k*len(Seed{}):]), true
	}
}

// Seeds returns the server's seeds, or nil while any is missing.
func (c *SeedCollector) Seeds() *Seeds {
	if slices.Contains(c.known[:], false) {
		return nil
	}
	return new(c.seeds) // a copy, so that it does not keep the collector in memory
}
