package server

import (
	"context"
	"crypto/ed25519"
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
	s := withOldRound(t, 1)
	ctx, hungUp := context.WithCancel(t.Context())
	hungUp()
	for _, c := range []struct {
		standing federation.Standing
		detail   wire.Detail
		want     int
	}{
		{federation.Unknown, wire.Posts, 0}, {federation.Unknown, wire.Digests, 0},
		{federation.Unknown, wire.NoDetail, 1}, {federation.Expired, wire.Posts, 1},
	} {
		taken := make(chan int, 1)
		session := &session{s: s, conn: deaf{ctx: ctx, taken: taken}, told: &wire.Status{Standing: c.standing}}
		session.sendNext(t.Context(), &update.Follower{Follow: wire.Follow{From: 1, Detail: c.detail}})
		if len(taken) != c.want {
			t.Errorf("%+v: %d updates", c, len(taken))
		}
	}
}

func TestStrangersShareOneLimitOnMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, fed := idle(t)
		s.seats, s.WrapClient = 1000, func(_ ed25519.PublicKey, c wire.Conn) wire.Conn { return c }
		port, key, began := connlimit.NewChanListener(), federation.NewNewsroomKey(), time.Now()
		go s.serveClients(t.Context(), port, connlimit.NewChanListener(), must.Get(wire.NewAcceptor(s.Key.Identity, anyKey)))
		t.Cleanup(func() { time.Sleep(time.Second) }) // for serveClients to end
		dial := func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe() // has no buffer, so a message is sent when it is read
			port.Deliver(far)
			return near, nil
		}
		const each = 100
		var strangers sync.WaitGroup
		for range 12 * strangerRate / each { // the burst, and two seconds' worth
			strangers.Go(func() {
				conn := must.Get(wire.Dial(t.Context(), dial, "", key, fed.Server(1).Identity))
				must.Get(conn.Receive(wire.Small))
				for range each {
					must.Get(0, conn.Send(&wire.WantTexts{}))
				}
			})
		}
		if strangers.Wait(); time.Since(began) < time.Second {
			t.Errorf("all was read in %v of the bubble's time", time.Since(began))
		}
	})
}
