package factored

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// dialGrace is how long a server waits for a silent peer's reply to a request that is of no more use.
// The window can move faster than a connection is made, and each move would otherwise begin new handshakes.
const dialGrace = time.Second

var errUnwanted = errors.New("not the chunk that is wanted next")

// lacks reports whether this server wants a peer's product share of the reveal, and does not have all of it.
func (v *revealState) lacks(from int) bool {
	return v.gathering != nil && v.gathering.shares[from-1] == nil
}

// firstLacking returns the lowest reveal that lacks a peer's product share, or -1.
func (s *reveals) firstLacking(from int) int {
	return slices.IndexFunc(s.all, func(v *revealState) bool { return v.lacks(from) })
}

// pull makes one request of a peer, and reports whether the next may follow at once. It asks only for
// what it has room for, so it never stops reading, and no peer can fill its memory.
func (s *reveals) pull(from int) bool {
	r := s.r
	if r.Await(s.ctx, func() bool { return s.firstLacking(from) >= 0 }) != nil {
		return false
	}
	next := s.firstLacking(from)
	end := next + 1
	for end < len(s.all) && s.all[end].lacks(from) {
		end++
	}
	request := &wire.WantProducts{
		Round: r.Number, First: uint32(next), Count: uint32(end - next), Offset: uint32(len(s.all[next].gathering.partial[from-1])),
	}
	// The other peers may carry this server past what it has asked for, and then fall silent.
	overtaken := func() bool { return next < end && s.firstLacking(from) != next }
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	r.Go(func() { r.Await(ctx, overtaken); r.Sleep(ctx, dialGrace); cancel() })
	round.Call(ctx, r.Host, from, request, s.kind.Chunk+wire.MaxControlMessage, func(m *wire.Product) error {
		if next == end || overtaken() {
			return errUnwanted
		}
		v := s.all[next]
		g, have := v.gathering, v.gathering.partial[from-1]
		if int(m.Reveal) != next || int(m.Offset) != len(have) || len(m.Bytes) != min(s.kind.Chunk, v.Size()-len(have)) {
			return errUnwanted
		}
		r.Unlocked(func() { have = append(slices.Grow(have, v.Size()-len(have)), m.Bytes...) }) // a flood is gigabytes
		if g.partial[from-1] = have; len(have) == v.Size() {
			s.hold(g, from, have)
			next++
		}
		return nil
	})
	return next == end || overtaken()
}
