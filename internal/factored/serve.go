package factored

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/round"
	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A requester is one peer, as it asks for this server's product shares.
type requester struct {
	turn      task.Semaphore     // one request at a time, so hanging up and asking again starts no second making
	supersede context.CancelFunc // ends the newest request
	sent      map[int]int        // by reveal: how many bytes the peer has been sent at least once
	restUntil time.Time
}

// rest makes a peer wait after a repeat, so that all the liars' repeats together take half of the time at most.
// It waits for as long as the repeat took, or longer if it used another's rest. One rest for all would
// let a liar who reads slowly hold up an honest peer for as long as it liked.
func (f *Table) rest(peer *requester, began time.Time, took time.Duration, wasSent bool) {
	if slices.ContainsFunc(f.requesters[:], func(other requester) bool { return other.restUntil.After(began) }) {
		took *= 2*federation.Faulty - 1
	}
	if wasSent {
		took += round.Tick // or a short share could be had a hundred times a second
	}
	if took > 0 {
		peer.restUntil = f.r.Now().Add(took)
	}
}

// Serve is the only way that a product share leaves the server.
func (f *Table) Serve(ctx context.Context, to int, wanted wire.Message, conn round.Replier) error {
	m, ok := wanted.(*wire.WantProducts)
	if !ok {
		return nil
	}
	r, peer := f.r, &f.requesters[to-1]
	if peer.supersede != nil {
		peer.supersede()
	} else {
		peer.sent = map[int]int{}
	}
	request, cancel := context.WithCancel(r.Unended)
	defer cancel()
	peer.supersede = cancel
	replied := false
	defer func() { replied = true }()
	r.Go(func() {
		if r.Wait(ctx, request.Done(), task.Forever); !replied {
			cancel()
			r.Unlocked(func() { conn.Close() }) // a Send on a dead link would hold up the newer request
		}
	})
	if !r.Acquire(request, &peer.turn) {
		return nil
	}
	defer peer.turn.Release()
	for i, offset := uint32(0), int(m.Offset); i < m.Count; i, offset = i+1, 0 {
		n := int(m.First + i)
		if r.Await(request, func() bool { return f.reveals != nil && f.reveals.released && n < len(f.reveals.all) }) != nil {
			return nil
		}
		if rest := peer.restUntil.Sub(r.Now()); rest > 0 && !r.Sleep(request, rest) {
			return request.Err()
		}
		began, wasSent := r.Now(), offset < peer.sent[n]
		repeated, err := f.reveals.serve(request, peer, n, offset, conn)
		if f.rest(peer, began, repeated, wasSent); err != nil {
			return err
		}
	}
	return nil
}

// serve sends a peer this server's product share of reveal n, from an offset on.
// It returns the time spent on what had been made or sent before.
func (s *reveals) serve(ctx context.Context, peer *requester, n, offset int, conn wire.Sender) (time.Duration, error) {
	r := s.r
	mine, repeated := s.productShare(s.all[n])
	for offset < len(mine) && ctx.Err() == nil {
		chunk, began := mine[offset:min(offset+s.kind.Chunk, len(mine))], r.Now()
		err := r.Send(conn, &wire.Product{Reveal: uint32(n), Offset: uint32(offset), Bytes: chunk})
		if offset < peer.sent[n] && err == nil { // waiting on a dead link has cost nothing
			repeated += r.Since(began)
		}
		offset += len(chunk)
		peer.sent[n] = max(peer.sent[n], offset)
		if err != nil {
			return repeated, err
		}
	}
	return repeated, ctx.Err()
}
