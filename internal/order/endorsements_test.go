package order

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

func endorsedBy(o snapshotInfo, signers ...int) (es endorsements) {
	for _, s := range signers {
		es = append(es, (&Config{Self: s, Key: testKey(s)}).endorse(o))
	}
	return es
}

func TestOnlyThreeEndorsementsVouchForASnapshot(t *testing.T) {
	t.Parallel()
	holder := handMadeLog(t, 22, noFork)
	held := holder.chain.disk.snapshots()
	o := held[len(held)-1]
	twoAnd := func(change func(*endorsement)) endorsements {
		es := endorsedBy(o, 1, 2, 3)
		change(&es[2])
		return es
	}
	for name, test := range map[string]struct {
		endorsements
		taken bool
	}{
		"three":                  {endorsedBy(o, 1, 2, 3), true},
		"three for an older one": {append(endorsedBy(held[1], 1, 2, 3), endorsedBy(o, 1, 2)...), true},
		"two":                    {endorsedBy(o, 1, 2), false},
		"one twice":              {endorsedBy(o, 1, 2, 2), false},
		"one for another":        {append(endorsedBy(o, 1, 2), endorsedBy(held[1], 3)...), false},
		"another's name":         {twoAnd(func(e *endorsement) { e.server = 4 }), false},
		"server 0":               {twoAnd(func(e *endorsement) { e.server = 0 }), false},
		"server 8":               {twoAnd(func(e *endorsement) { e.server = 8 }), false},
		"another log's":          {twoAnd(func(e *endorsement) { *e = (&Config{ID: [32]byte{1}, Self: 3, Key: testKey(3)}).endorse(o) }), false},
		"too many":               {append(slices.Repeat(endorsedBy(o, 1, 2), 6), endorsedBy(o, 3)...), false},
	} {
		l := loadedLog(t, t.TempDir())
		catchUpFrom(l, holder, []int{1, 2}, func(_ int, r request, honest []byte) ([]byte, error) {
			if r.kind == endorsementsRequest {
				return test.bytes(), nil
			}
			return honest, nil
		})
		if height := l.chain.head().height; height != map[bool]int64{true: 22}[test.taken] {
			t.Errorf("%s: the server is at block %d", name, height)
		}
	}
}

func TestAnEndorsedSnapshotTakesNoServerBackOrAside(t *testing.T) {
	t.Parallel()
	holder := handMadeLog(t, 22, 5)
	o := holder.chain.disk.snapshots()[0]
	holder.chain.keepEndorsements(endorsedBy(o, 1, 2))
	l := handMadeLog(t, 7, noFork)
	if stopped := catchUpFrom(l, loadedLog(t, holder.cfg.Dir), []int{1}, nil); !errors.Is(stopped, ErrForked) || l.chain.head().height != 7 {
		t.Errorf("offered a second history, the server is at block %d: %v", l.chain.head().height, stopped)
	}
	for after, want := range map[int64]error{o.height - 1: nil, o.height: errNotStored} {
		if _, err := l.fetchEndorsed(t.Context(), 1, after); err != want {
			t.Errorf("after block %d: %v", after, err)
		}
	}
}

func (c *cluster) awaitEndorsements(server int) {
	c.await("endorsements", func() bool {
		chain := c.node(server).chain
		return slices.ContainsFunc(chain.disk.snapshots(), chain.endorsements.get().suffice)
	})
}

// prunedCluster returns a stopped cluster whose servers mark their progress, and have pruned the first block.
// Server 7 stopped at the given height, before that.
func prunedCluster(t *testing.T) (c *cluster, early int64) {
	c = newCluster(t, 0)
	for i := range c.configs {
		c.configs[i].Mark, c.configs[i].SnapshotEvery = c.dir(i+1)+".mark", 2
	}
	c.start(all...)
	c.commit(all...)
	c.commitUntilPruned(0, all...)
	early = c.freeze(all...)
	c.awaitEndorsements(7)
	c.stop(7)
	c.unlinked.Store(false)
	c.commitUntilPruned(early+2, all[:6]...)
	c.freeze(all[:6]...)
	c.awaitEndorsements(1)
	c.stop(all...)
	c.unlinked.Store(false)
	return c, early
}

func TestTheLogComesBackFromOneDisk(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c, _ := prunedCluster(t)
	for s := 2; s <= 6; s++ {
		c.wipe(s)
	}
	c.start(all...)
	c.commit(all[:6]...)
	c.resume(7) // only server 1 remembers its last block
	c.commit(all...)
}

func TestAnOldHolderReleasesNoMarkedServer(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c, early := prunedCluster(t)
	for _, s := range all[:6] {
		c.wipe(s)
	}
	c.start(all...)
	c.await("the old log", func() bool { return c.node(1).Status().Height == early })
	c.wantNoVote(all[:6]...)
}

// Servers 1 and 2 were away. The other five went on, and have lost their disks and their marks. All seven
// then hold the same bytes as if none had been away. Only their operators can tell. A restart must not end the wait.
func TestFiveHomesFromBackupsFollowNoOldLog(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c, restored := markedCluster(t), without(all, 1, 2)
	c.stop(1, 2)
	for range 4 {
		c.commit(restored...)
	}
	c.stop(all...)
	for _, s := range restored {
		c.wipe(s)
		os.Remove(c.configs[s-1].Mark)
	}
	c.start(all...)
	for range 2 {
		for _, s := range restored {
			c.await("the old log", func() bool { return c.node(s).Status().Height > 0 && c.node(s).Status().Hold == HeldForSound })
		}
		c.wantNoVote(restored...)
		c.stop(restored...)
		c.start(restored...)
	}
}
