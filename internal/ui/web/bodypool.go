package web

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"sync"
)

// Limits on the replies that readers have yet to take, in each route group.
const (
	smallReply      = 64 << 10
	maxSendingSmall = 2 << 20
	maxSendingLarge = 8 << 20
	minBodies       = 2 // that there is room for, however large, so that no one body keeps out the rest
)

// A bodyPool holds the bodies that a route group is sending. A reader can keep a body in memory by not
// reading. Readers of the same bytes share one copy, so a crowd that follows the newest round
// counts once. The zero value holds none.
type bodyPool struct {
	mu           sync.Mutex
	small, large bodyList
}

type bodyList struct {
	bodies map[[sha256.Size]byte]*sharedBody
	size   int
	loans  []*loan // first the one whose reader has gone longest without taking a piece
}

type sharedBody struct {
	sum     [sha256.Size]byte
	bytes   []byte
	readers int
}

// A loan is one reader's use of a body.
type loan struct {
	*sharedBody
	pool    *bodyPool
	list    *bodyList
	subnet  any
	dropped context.Context // ends when its reader must be hung up on
	drop    context.CancelFunc
}

// acquire returns the shared copy of content, which counts until it is released.
// If there is no room, it drops other loans, or else this one.
func (s *bodyPool) acquire(subnet any, content []byte) *loan {
	sum := sha256.Sum256(content)
	s.mu.Lock()
	defer s.mu.Unlock()
	held, limit := &s.small, maxSendingSmall
	if len(content) > smallReply {
		held, limit = &s.large, maxSendingLarge
	}
	if held.bodies == nil {
		held.bodies = make(map[[sha256.Size]byte]*sharedBody)
	}
	if held.bodies[sum] == nil {
		if cap(content) > len(content)+len(content)/4 {
			content = bytes.Clone(content)
		}
		held.bodies[sum] = &sharedBody{sum: sum, bytes: content}
		held.size += cap(content)
	}
	l := &loan{sharedBody: held.bodies[sum], pool: s, list: held, subnet: subnet}
	l.dropped, l.drop = context.WithCancel(context.Background())
	l.readers++
	held.loans = append(held.loans, l)
	for held.size > limit && len(held.bodies) > minBodies {
		held.remove(held.victim())
	}
	return l
}

// victim picks from the subnet that holds the most bytes, so that one address cannot crowd out
// another. A subnet with a single reader comes last, or small bodies could keep out a large one.
// It picks that subnet's idlest reader, since many readers may share an address.
func (held *bodyList) victim() *loan {
	shares, readers := make(map[any]int), make(map[any]int)
	for _, l := range held.loans {
		shares[l.subnet] += cap(l.bytes) / l.readers
		readers[l.subnet] = min(readers[l.subnet]+1, 2) // one, or several
	}
	return slices.MaxFunc(held.loans, func(a, b *loan) int {
		return cmp.Or(cmp.Compare(readers[a.subnet], readers[b.subnet]), cmp.Compare(shares[a.subnet], shares[b.subnet]))
	})
}

func (held *bodyList) remove(l *loan) {
	if i := slices.Index(held.loans, l); i >= 0 {
		held.loans = slices.Delete(held.loans, i, i+1)
		l.drop()
		if l.readers--; l.readers == 0 {
			delete(held.bodies, l.sum)
			held.size -= cap(l.bytes)
		}
	}
}

// progressed notes that the reader has taken a piece.
func (l *loan) progressed() {
	l.pool.mu.Lock()
	defer l.pool.mu.Unlock()
	if i := slices.Index(l.list.loans, l); i >= 0 {
		l.list.loans = append(slices.Delete(l.list.loans, i, i+1), l)
	}
}

func (l *loan) release() {
	l.pool.mu.Lock()
	defer l.pool.mu.Unlock()
	l.list.remove(l)
}
