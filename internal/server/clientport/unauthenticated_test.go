package clientport

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A client follows only those servers that know its key, in whatever standing.
func TestAnUnknownKeyIsSentNoPostsOrDigests(t *testing.T) {
	u := senderWithOldRound(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, c := range []struct {
		standing federation.Standing
		detail   wire.Detail
		want     int
	}{
		{federation.Unknown, wire.Posts, 0}, {federation.Unknown, wire.Digests, 0},
		{federation.Unknown, wire.NoDetail, 1}, {federation.Expired, wire.Posts, 1},
	} {
		taken := make(chan int, 1)
		s := &session{conn: stuckConn{ctx: ctx, taken: taken}, lastStatus: &wire.Status{Standing: c.standing}}
		u.sendNext(t.Context(), s, &update.Follower{Follow: wire.Follow{From: 1, Detail: c.detail}})
		if len(taken) != c.want {
			t.Errorf("%+v: %d updates", c, len(taken))
		}
	}
}

func TestUnauthenticatedConnectionsShareOneLimitOnMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, fed := idlePort(t)
		port, key, began := connlimit.NewChanListener(), federation.NewNewsroomKey(), time.Now()
		go p.Serve(t.Context(), port, connlimit.NewChanListener(), must.Get(NewAcceptor(fed.Key(1).Identity)))
		t.Cleanup(func() { time.Sleep(time.Second) }) // for Serve to end
		dial := func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe() // has no buffer, so a message is sent when it is read
			port.Deliver(far)
			return near, nil
		}
		const each = 100
		var senders sync.WaitGroup
		for range 12 * unauthenticatedRate / each { // the burst, and two seconds' worth
			senders.Go(func() {
				conn := must.Get(wire.Dial(t.Context(), dial, "", key, fed.Server(1).Identity))
				must.Get(conn.Receive(wire.MaxControlMessage))
				for range each {
					must.Get(0, conn.Send(&wire.WantTexts{}))
				}
			})
		}
		senders.Wait()
		if time.Since(began) < time.Second {
			t.Errorf("all was read in %v of the bubble's time", time.Since(began))
		}
	})
}
