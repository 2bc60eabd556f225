package traitor

import (
	"cmp"
	"context"
	"net"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// route returns where this server dials a peer.
func (t *traitor) route(peer int) string {
	address := t.fed.Server(peer).PeerAddress
	for _, route := range t.config.Settings.Routes {
		if route.Server == peer {
			address = cmp.Or(route.Peer, address)
		}
	}
	return address
}

// withPeer connects to a peer as this server, and runs f until it returns or ctx ends.
func (t *traitor) withPeer(ctx context.Context, peer int, dial wire.DialFunc, f func(wire.Conn)) {
	address, identity := t.route(peer), t.fed.Server(peer).Identity
	conn, err := wire.PeerProtocol(t.fed.Era()).Dial(ctx, dial, address, t.config.Key.Identity, identity)
	if err == nil {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		f(t.config.WrapPeer(peer, conn))
	}
}

// call sends a request, and reads the replies to their end.
func call(conn wire.Conn, request wire.Message) bool {
	for err := conn.Send(request); err == nil; {
		var reply wire.Message
		reply, err = conn.Receive(4 * record.MaxRound)
		if _, done := reply.(*wire.Done); done {
			return true
		}
	}
	return false
}

// pry asks a peer all that can be asked, at every stage of every round: for its shares before they
// are due, for the sum before the verdict, and for the claims and roots of every client, admitted or not. It
// also sends shares of its own, in case the peer replies with the matching share.
func (t *traitor) pry(ctx context.Context, peer int) {
	ctx, cancel := context.WithTimeout(ctx, t.fed.Period/2)
	defer cancel()
	var calls sync.WaitGroup
	for _, round := range t.liveRounds() {
		calls.Go(func() {
			t.withPeer(ctx, peer, nil, func(conn wire.Conn) { call(conn, &wire.Subscribe{Round: round}) })
		})
		calls.Go(func() {
			t.withPeer(ctx, peer, nil, func(conn wire.Conn) { call(conn, &wire.WantProducts{Round: round, Count: 1 << 20}) })
		})
		calls.Go(func() {
			t.withPeer(ctx, peer, nil, func(conn wire.Conn) {
				ok := call(conn, &wire.WantSum{Round: round}) && call(conn, &wire.WantRounds{From: round})
				for bucket := uint32(0); ok && bucket < 4; bucket++ {
					ok = call(conn, &wire.WantBucket{Round: round, Bucket: bucket})
				}
				for _, request := range t.batches.requests(round) {
					ok = ok && call(conn, request)
				}
			})
		})
	}
	t.withPeer(ctx, peer, nil, func(conn wire.Conn) {
		_, texts := t.tables.steps()
		call(conn, &wire.Share{Step: uint32(texts), Bytes: make([]byte, 168)})
	})
	calls.Wait()
	<-ctx.Done()
}

// floodConnections is how many connections a flooder keeps trying to hold to
// each honest server.
const floodConnections = 160

// flood holds connections to a peer for a period, and abuses each in one way.
func (t *traitor) flood(ctx context.Context, peer int) {
	ctx, cancel := context.WithTimeout(ctx, t.fed.Period)
	defer cancel()
	again := func(conn wire.Conn, m wire.Message) {
		for conn.Send(m) == nil {
		}
	}
	var abuse sync.WaitGroup
	defer abuse.Wait()
	for i := range floodConnections {
		abuse.Go(func() {
			var dial wire.DialFunc
			if i%4 == 3 {
				dial = dialSlowly
			}
			t.withPeer(ctx, peer, dial, func(conn wire.Conn) {
				switch {
				case i == 0:
					conn.Send(&wire.Batch{Body: make([]byte, 8<<20)})
				case dial != nil:
					again(conn, &wire.WantBatches{Hashes: make([][32]byte, wire.MaxWanted)})
				case i <= 5:
					requests := t.batches.requests(t.liveRounds()[1])
					again(conn, requests[i%len(requests)])
				case i%4 == 0: // large replies that nobody reads
					again(conn, &wire.WantRounds{})
				}
				<-ctx.Done()
			})
		})
	}
}

// repeatMessage repeats a part of the feed for as long as the peer listens.
func (c *peerConn) repeatMessage(m wire.Message) (err error) {
	switch m.(type) {
	case *wire.Share, *wire.Receipts:
		for until := time.Now().Add(c.t.fed.Period); err == nil && c.t.On(Flood) && time.Now().Before(until); {
			err = c.Conn.Send(m)
		}
	}
	return err
}

// dialSlowly makes a connection that carries a handshake and the start of a
// message, and then a byte at a time.
func dialSlowly(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	return &slowConn{conn, 24 << 10}, err
}

type slowConn struct {
	net.Conn
	fastBytes int // how many more bytes go at full speed
}

func (c *slowConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		if c.fastBytes == 0 {
			time.Sleep(slowPace)
			c.fastBytes++
		}
		var n int
		n, err = c.Conn.Write(p[written:min(len(p), written+c.fastBytes)])
		written, c.fastBytes = written+n, c.fastBytes-n
	}
	return written, err
}
