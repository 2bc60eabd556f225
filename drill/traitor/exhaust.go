package traitor

import (
	"bytes"
	"context"
	"encoding/binary"
	mathrand "math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/batch"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// This file uses up a peer's CPU and memory through its peer port. Unlike a flood, these attacks
// read every reply and hold few connections, so that they do not get in each other's way.

// exhaust runs every attack at once, each on connections of its own, until ctx ends.
func (t *traitor) exhaust(ctx context.Context, peer int) {
	var attacks sync.WaitGroup
	defer attacks.Wait()
	run := func(connections int, step func(conn wire.Conn, i uint32) bool) {
		for range connections {
			attacks.Go(func() {
				for wait.Sleep(ctx, pollInterval) {
					t.withPeer(ctx, peer, nil, func(conn wire.Conn) {
						for i := uint32(0); step(conn, i); i++ {
						}
					})
				}
			})
		}
	}
	run(1, func(conn wire.Conn, _ uint32) bool { return call(conn, &wire.Done{}) })
	run(1, func(conn wire.Conn, _ uint32) bool { return call(conn, &wire.WantRounds{}) })
	run(1, func(conn wire.Conn, _ uint32) bool { return call(conn, t.blocksRequest(peer)) })
	// Each of these two subscriptions ends the other, which then has the whole feed sent again.
	run(2, func(conn wire.Conn, _ uint32) bool { return call(conn, &wire.Subscribe{Round: t.liveRounds()[1]}) })
	// So does each of these, for product shares that may have to be made again.
	run(2, func(conn wire.Conn, i uint32) bool {
		return call(conn, &wire.WantProducts{Round: t.liveRounds()[1], First: i % 3, Count: 1})
	})
	run(4, func(conn wire.Conn, i uint32) bool {
		requests := t.batches.requests(t.liveRounds()[1+i%2])
		return call(conn, requests[mathrand.N(len(requests))])
	})
}

// blocksRequest returns a request for the blocks since a peer's second-newest snapshot.
func (t *traitor) blocksRequest(peer int) *wire.LogRequest {
	after := max(t.obstructor.Height(peer)/200-1, 0) * 200
	return &wire.LogRequest{Bytes: order.BlocksRequest(after)}
}

// replyWithJunk intercepts some of a peer's messages, and reports whether to close the connection.
func (c *peerConn) replyWithJunk(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.WantBatches: // the peer must hash a full batch, and then shake hands again
		if len(m.Hashes) > 0 && m.Hashes[0][0]%2 == 0 {
			c.Conn.Send(&wire.Batch{Hash: m.Hashes[0], Body: make([]byte, c.t.format(m.Round).Size(batch.MaxItems, 0))})
			return true
		}
	case *wire.WantUnlogged: // rosters that the peer must get into the log before it votes
		for client := range c.t.maxClient.Load() {
			if c.Conn.Send(&wire.Data{Bytes: ledger.Sign(c.t.fed, c.t.config.Key, emptyRoster(m.Round, client+1))}) != nil {
				break
			}
		}
	case *wire.Subscribe: // but some feeds must get through, for the lies in them
		if m.Round%2 == 0 || m.Round >= c.t.newestRound.Load() {
			c.Conn.Send(&wire.Round{Bytes: junkRounds()[mathrand.N(2)]})
			return true
		}
	case *wire.LogRequest:
		c.Conn.Send(&wire.Data{Bytes: junkReport()})
		c.Conn.Send(&wire.Done{})
		return true
	}
	return false
}

// junkRounds are two rounds that parse. One has the most posts that any round may have, and the
// other the most for 20,000 clients.
var junkRounds = sync.OnceValue(func() (rounds [2][]byte) {
	for i, posts := range []int{record.MaxPosts, 20_000} {
		verdict := record.Verdict{Outcome: record.Published, Participants: posts, Count: posts}
		r := record.Round{Record: record.Record{Verdict: verdict, Closed: time.Now()}}
		for n := range posts {
			r.Posts = append(r.Posts, record.Post{Text: strings.Repeat("a", record.MaxText), Nonce: uint64(n)})
		}
		rounds[i] = r.Bytes()
	}
	return rounds
})

// junkReport is the longest reply that the log accepts, with a commit of two million empty
// signatures.
var junkReport = sync.OnceValue(func() []byte {
	const size = order.MaxReply - 4
	return append(binary.BigEndian.AppendUint32(nil, size), bytes.Repeat([]byte{4<<3 | 2, 0}, size/2)...)
})

// costlyStatement returns a new statement of at most size bytes. With size 0 it returns a statement
// that will likely pass the ledger's check: a vote that expires at once, or a padded roster.
func (t *traitor) costlyStatement(size int) []byte {
	if size == 0 && mathrand.N(8) > 0 {
		change := federation.Change{Period: t.fed.Period, MinCrowd: t.fed.MinCrowd + 1 + mathrand.N(1000)}
		vote := ledger.ChangeVote{Change: change, Expires: time.Now().Add(50 * time.Millisecond)}
		return ledger.Sign(t.fed, t.config.Key, vote)
	}
	items := batch.MaxItems
	if size > 0 {
		items = min(items, (size-150)/(batch.RosterSize(1, 1)-batch.RosterSize(0, 0)))
	}
	return ledger.Sign(t.fed, t.config.Key, paddedRoster(t.newestRound.Load(), t.anyClient(), items))
}

// keepBlocksComing submits statements steadily, so that the colluders' turns to propose come often.
func (l submitter) keepBlocksComing(ctx context.Context) {
	for wait.Sleep(ctx, 10*time.Millisecond) {
		l.submit(l.costlyStatement(0))
	}
}
