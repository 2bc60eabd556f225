package order

import (
	"testing"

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
