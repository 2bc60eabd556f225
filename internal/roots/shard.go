package roots

import (
	"hash/maphash"
	"iter"
	"sync"

	"github.com/lanternwall/lanternwall/internal/submission"
)

// An entry is a dealing that is on disk. There may be millions, so it is small, and has no pointer for the collector to read.
type entry struct {
	hash [32]byte
	file uint64
	next uint32 // the place of another entry with the same key, or 0
	// Both of these count from the dealing's first round.
	steps uint8 // the round of the roots
	need  uint8 // the first round that cannot need them
	submission.Kept
}

func (e *entry) round() uint64 { return e.Dealing.First + uint64(e.steps) }
func (e *entry) end() uint64   { return e.Dealing.First + uint64(e.need) }

// stepTo steps the roots to a round, but not past the dealing's end.
func (e *entry) stepTo(round uint64) {
	if round = min(round, e.Dealing.End()); e.round() < round {
		e.Roots.Step(round - e.round())
		e.steps = uint8(round - e.Dealing.First)
	}
}

// A page fills one of the allocator's sizes exactly.
type page [32]entry

// A shard has some of the dealings, at the places from 1 to count. It grows by pages, so it leaves no copy of a root behind.
type shard struct {
	sync.RWMutex // never held while the disk is at work
	pages        []*page
	count        uint32
	byKey        map[uint32]uint32 // a place; whole hashes would take four times the room
}

// seed keeps members from choosing dealings with one key.
var seed = maphash.MakeSeed()

// keyOf is a variable so that a test can make keys collide.
var keyOf = func(hash [32]byte) uint32 { return uint32(maphash.Comparable(seed, hash)) }

func (s *shard) at(place uint32) *entry {
	const size = uint32(len(page{}))
	return &s.pages[(place-1)/size][(place-1)%size]
}

// find returns the dealing with that hash, or nil.
func (s *shard) find(hash [32]byte) *entry {
	for place := s.byKey[keyOf(hash)]; place != 0; place = s.at(place).next {
		if e := s.at(place); e.hash == hash {
			return e
		}
	}
	return nil
}

// put takes in a copy of an entry. Of two with one hash it keeps the one that serves more rounds.
func (s *shard) put(e *entry) {
	if old := s.find(e.hash); old != nil {
		if e.steps < old.steps {
			old.steps, old.Roots, old.file = e.steps, e.Roots, e.file
		}
		return
	}
	if int(s.count) == len(s.pages)*len(page{}) {
		s.pages = append(s.pages, new(page))
	}
	s.count++
	key := keyOf(e.hash)
	e.next, s.byKey[key] = s.byKey[key], s.count
	*s.at(s.count) = *e
}

// remove overwrites an entry with the last one, and the last with zeros.
func (s *shard) remove(place uint32) {
	s.redirect(place, s.at(place).next)
	if place != s.count {
		s.redirect(s.count, place)
		*s.at(place) = *s.at(s.count)
	}
	*s.at(s.count) = entry{}
	if s.count--; int(s.count)%len(page{}) == 0 {
		s.pages[len(s.pages)-1], s.pages = nil, s.pages[:len(s.pages)-1]
	}
}

// redirect makes whatever leads to one place lead to another, or to none.
func (s *shard) redirect(from, to uint32) {
	key := keyOf(s.at(from).hash)
	switch place := s.byKey[key]; {
	case place != from:
		for s.at(place).next != from {
			place = s.at(place).next
		}
		s.at(place).next = to
	case to != 0:
		s.byKey[key] = to
	default:
		delete(s.byKey, key)
	}
}

// partSize is for how many dealings a long job holds a lock at a time.
const partSize = 512

// A Part is few enough of a store's dealings for a job to hold a lock while it works on them.
type Part struct {
	shard *shard
	after uint32 // the place before its first
}

// Parts yields each dealing that is there from start to end, and may yield one twice. It goes from the
// last place to the first, because an entry only ever moves to an earlier place.
func (s *Store) Parts() iter.Seq[Part] {
	return func(yield func(Part) bool) {
		for i := range s.shards {
			shard := &s.shards[i]
			for parts := (shard.size() + partSize - 1) / partSize; parts > 0; parts-- {
				if !yield(Part{shard, (parts - 1) * partSize}) {
					return
				}
			}
		}
	}
}

func (s *shard) size() uint32 {
	s.RLock()
	defer s.RUnlock()
	return s.count
}

// each calls f with the lock. F may remove the entry.
func (p Part) each(f func(place uint32, e *entry)) {
	p.shard.Lock()
	defer p.shard.Unlock()
	for place := min(p.after+partSize, p.shard.count); place > p.after; place-- {
		f(place, p.shard.at(place))
	}
}
