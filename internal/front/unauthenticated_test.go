package front

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A client follows only those servers that know its key, in whatever standing.
func TestAnUnknownKeyIsSentNoPostsOrDigests(t *testing.T) {
	u, _ := senderWithOldRound(t, 1)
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
		s := &session{ctx: t.Context(), conn: stuckConn{ctx: ctx, taken: taken}, standing: c.standing}
		u.sendNext(s, &update.Follower{Follow: wire.Follow{From: 1, Detail: c.detail}})
		if len(taken) != c.want {
			t.Errorf("%+v: %d updates", c, len(taken))
		}
	}
}

func TestUnauthenticatedConnectionsShareOneLimitOnMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := runFront(t, 1000), time.Now()
		const each = 100
		var senders sync.WaitGroup
		for range 12 * unauthenticatedRate / each { // the burst, and two seconds' worth
			senders.Go(func() {
				conn := s.connect(0)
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
