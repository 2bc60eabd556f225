package web

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
)

// Limits on the replies that readers have yet to take, in each lane.
const (
	smallReply      = 64 << 10
	maxSendingSmall = 2 << 20
	maxSendingLarge = 8 << 20
)

// sending holds the bodies that a lane is sending, which a reader can keep in memory by
// not reading. Readers of the same bytes share one copy, so a crowd that follows the
// newest round counts once. The zero value holds none.
type sending struct {
	mu           sync.Mutex
	small, large bodies
}

type bodies struct {
	list []*body // oldest first
	size int
}

type body struct {
	sum     [sha256.Size]byte
	bytes   []byte
	readers int
	dropped context.Context // ends when its readers must be hung up on
	drop    context.CancelFunc
}

// hold returns the shared copy of content, which counts until release is called.
//
// A large body is refused if there is no room, because one that is being sent may need
// minutes. A small one takes a moment, so the oldest make way for it.
func (s *sending) hold(content []byte) (b *body, release func(), err error) {
	sum := sha256.Sum256(content)
	s.mu.Lock()
	defer s.mu.Unlock()
	held := &s.small
	if cap(content) > smallReply {
		held = &s.large
	}
	if i := slices.IndexFunc(held.list, func(b *body) bool { return b.sum == sum }); i >= 0 {
		b = held.list[i]
	} else {
		// The largest round is more than the limit by itself.
		if held == &s.large && held.size > 0 && held.size+cap(content) > maxSendingLarge {
			return nil, nil, errBusy
		}
		b = &body{sum: sum, bytes: content}
		b.dropped, b.drop = context.WithCancel(context.Background())
		held.list, held.size = append(held.list, b), held.size+cap(content)
	}
	b.readers++
	for s.small.size > maxSendingSmall {
		s.small.remove(s.small.list[0])
	}
	return b, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if b.readers--; b.readers == 0 {
			held.remove(b)
		}
	}, nil
}

func (held *bodies) remove(b *body) {
	if i := slices.Index(held.list, b); i >= 0 {
		held.list, held.size = slices.Delete(held.list, i, i+1), held.size-cap(b.bytes)
		b.drop()
	}
}
