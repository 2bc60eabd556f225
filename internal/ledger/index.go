package ledger

import (
	"hash/maphash"
	"math/bits"
)

// memberBits is the part of an index's slot that has a member, plus one. The rest has some bits of the hash.
const memberBits = 25

const _ = uint(1<<memberBits - 1 - MaxEnrolled)

// An index finds members by a key that each has. It keeps no keys, and so takes 6 to 9 bytes for each
// member. A map takes over 60.
type index[K comparable] struct {
	keyOf   func(*client) K
	current hashTable
	next    hashTable // a larger one, which is filled a group at a time so that no block waits for it
}

// A hashTable has the first count members, by open addressing.
type hashTable struct {
	seed  maphash.Seed // members choose their keys
	slots []uint32     // zero is free
	count uint32
}

func newHashTable(members uint32) hashTable {
	return hashTable{seed: maphash.MakeSeed(), slots: make([]uint32, 2*members)}
}

func (t *hashTable) home(hash uint64) int {
	i, _ := bits.Mul64(hash, uint64(len(t.slots)))
	return int(i)
}

// locate returns the slot that has a key, or else the free one where it belongs.
func (x *index[K]) locate(t *hashTable, clients *paged[client], key K, hash uint64) *uint32 {
	for i := t.home(hash); ; i = (i + 1) % len(t.slots) {
		slot := &t.slots[i]
		if rest := *slot ^ uint32(hash)<<memberBits; *slot == 0 || rest < 1<<memberBits && x.keyOf(clients.at(rest-1)) == key {
			return slot
		}
	}
}

func (x *index[K]) find(clients *paged[client], key K) (member uint32, found bool) {
	if x.current.count == 0 {
		return 0, false
	}
	slot := *x.locate(&x.current, clients, key, maphash.Comparable(x.current.seed, key))
	return slot%(1<<memberBits) - 1, slot != 0
}

// update adds the members that are new, and reports whether no two members have one key.
func (x *index[K]) update(clients *paged[client]) bool {
	switch members, slots := int(clients.size), len(x.current.slots); {
	case 5*members > 4*slots:
		x.current, x.next = newHashTable(clients.size), hashTable{}
	case 4*members > 3*slots:
		if x.next.count == 0 {
			x.next = newHashTable(clients.size)
		}
		if x.fill(&x.next, clients, min(x.next.count+groupSize, clients.size)); x.next.count == clients.size {
			x.current, x.next = x.next, hashTable{}
		}
	}
	return x.fill(&x.current, clients, clients.size)
}

// groupSize is how many slots are fetched from memory side by side.
const groupSize = 64

// fill adds members to t until it has so many, or meets a key twice.
func (x *index[K]) fill(t *hashTable, clients *paged[client], members uint32) bool {
	var group [groupSize]uint64
	for t.count < members {
		hashes, fetched := group[:min(members-t.count, groupSize)], uint32(0)
		for i := range hashes {
			hashes[i] = maphash.Comparable(t.seed, x.keyOf(clients.at(t.count+uint32(i))))
		}
		for _, hash := range hashes {
			fetched += t.slots[t.home(hash)]
		}
		use(fetched)
		for _, hash := range hashes {
			slot := x.locate(t, clients, x.keyOf(clients.at(t.count)), hash)
			if *slot != 0 {
				return false
			}
			t.count++
			*slot = uint32(hash)<<memberBits | t.count
		}
	}
	return true
}

// use keeps the loads that led to a value. A tight loop of loads waits for memory once for a dozen of
// them. See journal/five-million.md.
//
//go:noinline
func use(uint32) {}
