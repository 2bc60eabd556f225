package order

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// A server may have applied the block after the tip, and lost it. So the tip is not enough after a start.
func TestALogIsCurrentOnlyWithANewBlockAndFreshReports(t *testing.T) {
	slowtest.Mark(t)
	c := startedCluster(t, all...)
	c.await("server 1 to be current", func() bool { return c.node(1).Status().Current })
	c.cut[0].Store(true)
	c.await("server 1 to doubt", func() bool { return !c.node(1).Status().Current })
	c.cut[0].Store(false)
	c.commit(all...)

	c.freeze(all...)
	c.stop(1)
	c.start(1)
	c.await("server 1 to take part", func() bool { return c.node(1).Status().CaughtUp })
	if s := c.node(1).Status(); s.Current {
		t.Errorf("it is current, with no block since it started: %+v", s)
	}
	c.unlinked.Store(false)
	c.await("server 1 to be current again", func() bool { return c.node(1).Status().Current })
}

// Servers 6 and 7 are cut off, and the other five go on. Server 7 still hears server 6, and two liars
// that repeat their last reports.
func TestTwoLiarsCannotKeepACutOffLogCurrent(t *testing.T) {
	slowtest.Mark(t)
	c := newCluster(t, 0)
	var last sync.Map
	request := c.configs[6].Request
	c.configs[6].Request = func(ctx context.Context, peer int, raw []byte) ([]byte, error) {
		reply, err := request(ctx, peer, raw)
		if must.Get(parseRequest(raw)).kind != reportRequest {
			return reply, err
		}
		if err == nil {
			last.Store(peer, reply)
		} else if old, ok := last.Load(peer); ok && (peer <= 2 || peer == 6) {
			return old.([]byte), nil
		}
		return reply, err
	}
	c.start(all...)
	c.await("server 7 to hear all", func() bool { return c.node(7).Status().Current && len(c.node(7).freshReports()) == 6 })
	c.cut[5].Store(true)
	c.cut[6].Store(true)
	c.commit(1, 2, 3, 4, 5)
	c.await("three reports to be left", func() bool { return len(c.node(7).freshReports()) == 3 })
	if s := c.node(7).Status(); s.Current {
		t.Errorf("it is current at height %d, and the log is at %d", s.Height, c.node(1).Status().Height)
	}
}

// A process that wakes from a pause may find a reply before it notices that the request has timed out.
func TestAReportFromBeforeAPauseIsNotFresh(t *testing.T) {
	slowtest.Mark(t)
	c := newCluster(t, 0)
	var replies atomic.Int32
	request := c.configs[6].Request
	c.configs[6].Request = func(ctx context.Context, peer int, raw []byte) ([]byte, error) {
		reply, err := request(ctx, peer, raw)
		if err == nil {
			<-ctx.Done()
			replies.Add(1)
		}
		return reply, err
	}
	c.start(1, 7)
	c.await("two late replies", func() bool {
		if len(c.node(7).freshReports()) > 0 {
			t.Fatal("a late reply counts as fresh")
		}
		return replies.Load() >= 2
	})
}
