// Package roots keeps the roots that clients have dealt to one server (docs/protocol/round.md, "Roots").
//
// Roots are kept only under the hash of their dealing, so a member that deals twice cannot make a
// server use other roots than its peers. They step forward as rounds are published, and cannot step back.
package roots

import (
	"sync"
	"sync/atomic"

	"github.com/lanternwall/lanternwall/internal/submission"
)

// Dealt is a server's part of a dealing.
type Dealt struct {
	Hash            [32]byte
	Round           uint64
	submission.Kept // at Round; each root has been checked against its end
}

// DealtOf returns a dealing with a copy of a server's roots at its first round.
func DealtOf(d *submission.Dealing, roots *submission.ServerRoots) *Dealt {
	return &Dealt{d.Hash(), d.First, submission.Kept{Dealing: d.Context(), Roots: *roots}}
}

// A Store is safe for concurrent use. Only the methods that take a context may block.
type Store struct {
	disk   Disk
	lag    uint64        // for how many rounds a file lasts at most
	floor  atomic.Uint64 // the oldest unpublished round
	shards [16]shard     // so that a long job is seldom in a claim's way

	mu    sync.Mutex       // for files, and for raising floor
	files map[uint64]*file // all that may exist
}

// New returns an empty store, for dealings of that life. [Store.Load] comes before any other call that
// takes a context.
func New(disk Disk, life int) *Store {
	s := &Store{disk: disk, lag: uint64(max(1, min(MaxLag, life-1))), files: map[uint64]*file{}}
	for i := range s.shards {
		s.shards[i].byKey = map[uint32]uint32{}
	}
	return s
}

func (s *Store) shardOf(dealing [32]byte) *shard { return &s.shards[int(dealing[0])%len(s.shards)] }

// lookup reports whether the dealing with that hash can give a round's roots. If so it copies it, unless found is nil.
func (s *Store) lookup(dealing [32]byte, round uint64, found *entry) bool {
	shard := s.shardOf(dealing)
	shard.RLock()
	defer shard.RUnlock()
	e := shard.find(dealing)
	if e == nil || round < max(s.floor.Load(), e.round()) || !e.Dealing.Covers(round) {
		return false
	}
	if found != nil {
		*found = *e
	}
	return true
}

// Has reports whether a dealing's roots for a round are there, and on disk.
func (s *Store) Has(dealing [32]byte, round uint64) bool { return s.lookup(dealing, round, nil) }

// Len returns the number of dealings.
func (s *Store) Len() (n int) {
	for i := range s.shards {
		n += int(s.shards[i].size())
	}
	return n
}

// Get sets roots to those of a header's dealing at its round, and reports whether they are there,
// and on disk. It allocates nothing.
func (s *Store) Get(h *submission.Header, roots *submission.ServerRoots) bool {
	var e entry
	if !s.lookup(h.Dealing, h.Round, &e) || e.Dealing.Client != h.Client {
		return false
	}
	e.stepTo(h.Round)
	*roots = e.Roots
	return true
}

// Retire notes which dealings can never stand again, so that they go once every round that has terms
// by now is published. Newest is the last such round, and stands says whether a dealing stands for it.
// Both come from one ledger, which may be behind.
func (p Part) Retire(newest uint64, stands func(client uint32, dealing [32]byte) bool) {
	p.each(func(_ uint32, e *entry) {
		// A dealing comes to stand only in its first round, which ends before the second after it gets terms.
		if e.Dealing.First+2 <= newest && newest < e.end() && !stands(e.Dealing.Client, e.hash) {
			e.need = uint8(newest + 1 - e.Dealing.First)
		}
	})
}

// StepTo says that all rounds before floor are published. It overwrites their roots in memory, and drops
// the dealings that no other round needs.
func (s *Store) StepTo(floor uint64) {
	s.mu.Lock()
	floor = max(s.floor.Load(), floor)
	s.floor.Store(floor)
	s.mu.Unlock()
	for some := range s.Parts() {
		some.each(func(place uint32, e *entry) {
			if e.end() <= floor {
				some.shard.remove(place)
			} else {
				e.stepTo(floor)
			}
		})
	}
}
