package order

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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

// confirmerOf returns a running Confirmer for a server whose log is current.
func (c *cluster) confirmerOf(server int) *Confirmer {
	c.await("the log to be current", func() bool { return c.node(server).Status().Current })
	confirmer := NewConfirmer(c.node(server).Log)
	var wg sync.WaitGroup
	wg.Go(func() { confirmer.Run(c.t.Context()) })
	c.t.Cleanup(wg.Wait)
	return confirmer
}

// confirms reports whether a question is confirmed within that time.
func (c *Confirmer) confirms(within time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), within)
	defer cancel()
	return c.Confirm(ctx) == nil
}

// Server 7 gets no blocks, but keeps getting reports. Some of its peers give old ones.
func TestAConfirmationNeedsTheHeightsOfFourPeersThatTakePart(t *testing.T) {
	slowtest.Mark(t)
	c := newCluster(t, 0)
	var forge atomic.Pointer[func(peer int, r *report)]
	c.configs[6].Lied = func(int) {}
	c.configs[6].Request = func(ctx context.Context, peer int, raw []byte) ([]byte, error) {
		change := forge.Load()
		if change == nil {
			return c.request(ctx, 7, peer, raw)
		} else if must.Get(parseRequest(raw)).kind != reportRequest {
			return nil, errNotStored
		}
		r := must.Get(parseReport(must.Get(c.node(peer).HandleRequest(7, raw))))
		(*change)(peer, &r)
		return r.bytes(), nil
	}
	c.start(all...)
	confirmer := c.confirmerOf(7)
	c.cut[6].Store(true)
	old := c.node(7).chain.head().commit
	forge.Store(new(func(_ int, r *report) { r.commit = old }))
	c.commit(1, 2, 3, 4, 5, 6)
	c.commit(1, 2, 3, 4, 5, 6)
	// A height with no proof leaves the log current, so only the confirmation can notice it.
	ahead := c.node(1).chain.head().commit.Clone()
	ahead.Height += 1000
	for name, test := range map[string]struct {
		change func(int, *report)
		want   bool
	}{
		"two claim a false tip": {func(peer int, r *report) {
			if r.commit = old; peer <= 2 {
				r.commit = ahead
			}
		}, true},
		"three are ahead": {func(peer int, r *report) {
			if r.commit = old; peer <= 3 {
				r.commit = ahead
			}
		}, false},
		"three are starting": {func(peer int, r *report) { r.commit, r.voting = old, peer > 3 }, false},
		"three are malformed": {func(peer int, r *report) {
			if r.commit = old; peer <= 3 {
				r.snapshots = []snapshotInfo{{height: 5}, {height: 5}}
			}
		}, false},
	} {
		forge.Store(new(func(_ int, r *report) { r.commit = old }))
		if !confirmer.confirms(testTimeout) {
			t.Fatal("six reports do not confirm it")
		}
		forge.Store(&test.change)
		if confirmer.confirms(map[bool]time.Duration{true: testTimeout, false: time.Second}[test.want]) != test.want {
			t.Errorf("%s: confirmed is %v", name, !test.want)
		}
	}
}

// Server 7 is cut off, and asked before it can have noticed.
func TestAConfirmedLogHasEveryEarlierBlock(t *testing.T) {
	slowtest.Mark(t)
	c := startedCluster(t, all...)
	confirmer := c.confirmerOf(7)
	for range 3 {
		c.cut[6].Store(true)
		c.commit(1, 2, 3, 4, 5)
		statement := c.newStatement("!", 0)
		c.node(1).Submit(statement)
		for _, s := range all[:5] {
			c.await("five to apply it", func() bool { return c.node(s).app.has(statement) })
		}
		c.cut[6].Store(false)
		if !confirmer.confirms(testTimeout) || !c.node(7).app.has(statement) {
			t.Fatalf("it is at height %d, and the log at %d", c.node(7).Status().Height, c.node(1).Status().Height)
		}
	}
}

// A server may co-sign a round as soon as its App has the block.
func TestAReportNamesTheBlockThatIsBeingApplied(t *testing.T) {
	slowtest.Mark(t)
	c := newCluster(t, 0)
	for i := range c.configs {
		c.configs[i].SnapshotEvery = 1 << 20 // a snapshot would wait for the App too
	}
	c.start(all...)
	c.commit(all...)
	n := c.node(1)
	n.app.mu.Lock() // so that the next Apply does not return
	defer n.app.mu.Unlock()
	applying := n.app.height + 1
	c.await("the block to be decided", func() bool { return c.node(2).Status().Height >= applying })
	for deadline := time.Now().Add(replyTimeout); ; time.Sleep(pollInterval) {
		if r := must.Get(parseReport(must.Get(n.HandleRequest(2, request{kind: reportRequest}.bytes())))); r.height() == applying {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("it reports height %d, and is applying block %d", r.height(), applying)
		}
	}
}
