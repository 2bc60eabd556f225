package traitor

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ledger"
	"github.com/lanternwall/lanternwall/internal/order"
	"github.com/lanternwall/lanternwall/internal/receipt"
	"github.com/lanternwall/lanternwall/internal/submission"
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
	forward := func(corrupt func(*submission.Header)) func(wire.Conn, uint32) bool {
		return func(conn wire.Conn, _ uint32) bool {
			m := t.unheldForward.Load()
			if m == nil {
				return false
			}
			h, packet := header(m.Header), slices.Clone(m.Packet)
			corrupt(h)
			rand.Read(packet[:32])
			return conn.Send(&wire.Forward{Header: h.Bytes(), Packet: packet, Attachment: m.Attachment}) == nil
		}
	}
	run(4, forward(func(*submission.Header) {})) // a signature check, and then a decapsulation
	run(4, forward(func(h *submission.Header) { h.Client = 1 + mathrand.Uint32N(t.maxClient.Load()+1) }))
	if t.rank(peer, 0)%2 == 0 {
		run(1, forward(func(h *submission.Header) { h.Claim = make([]byte, submission.MaxClaim) }))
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
		request := &wire.WantHeld{Round: t.liveRounds()[1+i%2]}
		for range receipt.MaxBucketSize {
			request.Clients = append(request.Clients, 1+mathrand.Uint32N(t.maxClient.Load()+1))
		}
		return call(conn, request)
	})
}

// blocksRequest returns a request for the blocks since a peer's second-newest snapshot.
func (t *traitor) blocksRequest(peer int) *wire.LogRequest {
	after := max(t.obstructor.Height(peer)/200-1, 0) * 200
	return &wire.LogRequest{Bytes: append(binary.BigEndian.AppendUint64([]byte{1, 1}, uint64(after)), 0, 0, 0, 0)}
}

// sendJunkPackets sends junk packets in place of a forward's real packet, as many as an honest
// entry server could be made to send. Peers then go on wanting the header, so one such forward of
// each round is kept for reuse.
func (c *peerConn) sendJunkPackets(m *wire.Forward) (err error) {
	junk := &wire.Forward{
		Header: slices.Clone(m.Header), Packet: slices.Clone(m.Packet), Attachment: slices.Clone(m.Attachment),
	}
	for i := 0; i < wire.MaxUploads && err == nil; i++ {
		rand.Read(junk.Packet[:32])
		err = c.Conn.Send(junk)
	}
	if old := c.t.unheldForward.Load(); old == nil || header(old.Header).Round < header(m.Header).Round {
		c.t.unheldForward.Store(junk)
	}
	return err
}

// replyWithJunk intercepts some of a peer's messages, and reports whether to close the connection.
func (c *peerConn) replyWithJunk(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Forward:
		c.gotForward.Store(true)
	case *wire.Done: // the peer must shake hands again for its next batch
		return c.gotForward.Load()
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
// that will likely pass the ledger's check: a vote that expires at once, or padded holdings.
func (t *traitor) costlyStatement(size int) []byte {
	if size == 0 && mathrand.N(8) > 0 {
		change := federation.Change{Period: t.fed.Period, MinCrowd: t.fed.MinCrowd + 1 + mathrand.N(1000)}
		vote := ledger.ChangeVote{Change: change, Expires: time.Now().Add(50 * time.Millisecond)}
		return ledger.Sign(t.fed, t.config.Key, vote)
	}
	members := make([]receipt.SubmissionID, ledger.MaxHoldings)
	if size > 0 {
		members = members[:(size-100)/36]
	}
	members[0].Client = 1 + mathrand.Uint32N(t.maxClient.Load()+1)
	rand.Read(members[1].Header[:])
	return ledger.Sign(t.fed, t.config.Key, ledger.Holdings{Round: t.newestRound.Load(), Submissions: members})
}

// keepBlocksComing submits statements steadily, so that the colluders' turns to propose come often.
func (l submitter) keepBlocksComing(ctx context.Context) {
	for wait.Sleep(ctx, 10*time.Millisecond) {
		l.submit(l.costlyStatement(0))
	}
}
