package client_test

import (
	"crypto/ed25519"
	"sync/atomic"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A roomyConn counts the messages for which a reader makes more room than usual.
type roomyConn struct {
	wire.Conn
	times *atomic.Int32
}

func (c roomyConn) Receive(limit int) (wire.Message, error) {
	if limit > update.Limit(true) {
		c.times.Add(1)
	}
	return c.Conn.Receive(limit)
}

func TestAReplayedHeraldGetsNoRoom(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	reading.simulate(t, period, 1, func(w *testFederation) {
		var times atomic.Int32
		w.hooks.Conn = func(_ int, _ ed25519.PrivateKey, c wire.Conn) wire.Conn { return roomyConn{c, &times} }
		w.run()
		w.until(2, 0.9)
		w.addOtherPosts(record.MaxUnprovenPosts + 1)
		w.until(3, 0.1)
		w.addOtherPosts(0)
		w.until(5, 0.5)
		if n := times.Swap(0); n != 1 {
			t.Errorf("one large round made room for %d messages", n)
		}
		var replays serverBehaviour
		w.do(func() { replays.floods = w.sources[2].Herald(wire.Posts) })
		w.set(replays, everyone...) // on that link, and then on new ones
		w.until(6, 0.5)
		if times.Load() > 0 {
			t.Errorf("its herald made room %d more times", times.Load())
		}
	})
}
