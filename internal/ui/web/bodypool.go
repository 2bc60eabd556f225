package web

import (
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
)

// A bodyPool holds the bodies that a route group is sending. A reader can keep a body in memory by not
// reading. Readers of the same bytes share one copy, so a crowd that follows the newest round
// counts once. The zero value holds none.
type bodyPool struct {
	mu           sync.Mutex
	small, large bodyList
}

type bodyList struct {
	list []*sharedBody // oldest first
	size int
}

type sharedBody struct {
	sum     [sha256.Size]byte
	bytes   []byte
	readers int
	dropped context.Context // ends when its readers must be hung up on
	drop    context.CancelFunc
}

// acquire returns the shared copy of content, which counts until release is called.
//
// A large body is refused if there is no room, because the large bodies that are being sent may
// need minutes. A small body takes a moment, so the oldest small bodies are dropped to make room.
func (s *bodyPool) acquire(content []byte) (b *sharedBody, release func(), err error) {
	sum := sha256.Sum256(content)
	s.mu.Lock()
	defer s.mu.Unlock()
	held := &s.small
	if cap(content) > smallReply {
		held = &s.large
	}
	if i := slices.IndexFunc(held.list, func(b *sharedBody) bool { return b.sum == sum }); i >= 0 {
		b = held.list[i]
	} else {
		// The largest round is more than the limit by itself.
		if held == &s.large && held.size > 0 && held.size+cap(content) > maxSendingLarge {
			return nil, nil, errBusy
		}
		b = &sharedBody{sum: sum, bytes: content}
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
		b.readers--
		if b.readers == 0 {
			held.remove(b)
		}
	}, nil
}

func (held *bodyList) remove(b *sharedBody) {
	if i := slices.Index(held.list, b); i >= 0 {
		held.list, held.size = slices.Delete(held.list, i, i+1), held.size-cap(b.bytes)
		b.drop()
	}
}
