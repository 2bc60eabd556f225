package order

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// logOfSize is loadedLog for an App that claims a size.
func logOfSize(t *testing.T, dir string, size int) (*Log, *testApp) {
	l := sampleLog(t, dir)
	app := l.chain.app.(*testApp)
	l.chain.cfg.SnapshotEvery, app.cluster.size = 3, size
	must.Get(0, l.chain.load())
	must.Get(0, l.chain.flush())
	return l, app
}

func snapshotHeights(l *Log) (heights []int64) {
	for _, o := range l.chain.disk.snapshots() {
		heights = append(heights, o.height)
	}
	return heights
}

func TestALargerAppHasFewerSnapshotsAtHeightsThatNoRestartMoves(t *testing.T) {
	t.Parallel()
	const size = 7 * appPerWeight * minBlockWeight
	l, _ := logOfSize(t, t.TempDir(), size)
	for blocks := range slices.Chunk(handMadeBlocks(l.chain, 20, noFork), 5) {
		must.Get(0, l.applyFetched(&fetchedLog{blocks: blocks}))
		l, _ = logOfSize(t, l.cfg.Dir, size)
	}
	if got := snapshotHeights(l); !slices.Equal(got, []int64{0, 9, 18}) {
		t.Errorf("the snapshots are at %v", got)
	}
}

func TestTrapNoBlockIsLostWhileALargeSnapshotIsWritten(t *testing.T) {
	t.Parallel()
	const size, due = largeApp + 1, 33
	for _, failure := range []error{nil, errors.New("no room")} {
		l, app := logOfSize(t, t.TempDir(), size)
		blocks, release := handMadeBlocks(l.chain, due+4, noFork), make(chan error, 1)
		app.beforeWrite = func() error { return <-release }
		wantAfterACrash := func(height, restored int64) {
			t.Helper()
			if _, found := logOfSize(t, l.cfg.Dir, size); found.height != height || found.restored != restored || found.digest != app.digest {
				t.Errorf("%v: a start reaches block %d from the snapshot at %d", failure, found.height, found.restored)
			}
		}
		must.Get(0, l.applyFetched(&fetchedLog{blocks: blocks[:due+1]}))
		must.Get(0, l.applyFetched(&fetchedLog{blocks: blocks[:due+2]}))
		wantAfterACrash(due+2, 0)

		release <- failure
		close(release)
		l.chain.disk.draft.writing.Wait()
		if err := l.applyFetched(&fetchedLog{blocks: blocks[:due+3]}); !errors.Is(err, failure) {
			t.Errorf("the log reports %v, want %v", err, failure)
		}
		must.Get(0, l.applyFetched(&fetchedLog{blocks: blocks}))
		wantAfterACrash(due+4, due)
	}
}

func TestASnapshotWaitsForTheOneBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, app := logOfSize(t, t.TempDir(), largeApp+1)
		app.beforeWrite = func() error { time.Sleep(time.Minute); return nil }
		must.Get(0, l.applyFetched(&fetchedLog{blocks: handMadeBlocks(l.chain, 67, noFork)}))
		must.Get(0, l.chain.disk.finishDraft())
		if l, app = logOfSize(t, l.cfg.Dir, largeApp+1); app.height != 67 || !slices.Equal(snapshotHeights(l), []int64{0, 33, 66}) {
			t.Errorf("it reaches block %d, with snapshots at %v", app.height, snapshotHeights(l))
		}
	})
}

// Two honest sources take a second for each chunk. A liar is quicker than they are, and another is silent.
func TestTrapLiarsDoNotSlowADownload(t *testing.T) {
	t.Parallel()
	s := newSample(t)
	s.snapshot.app = slices.Concat(make([]byte, 2*chunkSize), bytes.Repeat([]byte{1}, chunkSize))
	source, commit := s.log.chain.disk, commitBytes(s.block.commit)
	source.queueSnapshot(1, s.snapshot.writeBody, commit, false)
	must.Get(0, source.flush())
	honest := func(offset uint32) []byte { return must.Get(source.snapshotFrom(1, offset)) }
	later := commitBytes(handMadeBlocks(sampleLog(t, t.TempDir()).chain, 2, noFork)[1].commit)
	for name, lie := range map[string]func(offset uint32) []byte{
		"another chunk":    func(offset uint32) []byte { return honest((offset + chunkSize) % (4 * chunkSize)) },
		"another snapshot": func(uint32) []byte { _, reply := offer(1, []byte("false"), commit); return reply },
		"another commit":   func(offset uint32) []byte { return fieldThen(later, honest(offset)[3+len(commit):]) },
		"no commit":        func(offset uint32) []byte { return fieldThen(nil, honest(offset)[3+len(commit):]) },
	} {
		synctest.Test(t, func(t *testing.T) {
			var lies atomic.Int32
			s.log.cfg.Request = func(ctx context.Context, peer int, raw []byte) ([]byte, error) {
				offset := must.Get(parseRequest(raw)).offset
				if peer == 1 {
					lies.Add(1)
					return lie(offset), nil
				} else if !wait.Sleep(ctx, map[bool]time.Duration{true: time.Hour, false: time.Second}[peer == 2]) {
					return nil, io.EOF
				}
				return honest(offset), nil
			}
			began := time.Now()
			m, err := s.log.fetchSnapshot(t.Context(), all[:4], source.snapshots()[1])
			if took := time.Since(began); err != nil || !bytes.Equal(m.snapshot.app, s.snapshot.app) || took > 3*time.Second || lies.Load() != 1 {
				t.Errorf("%s: after %v and %d lies: %v", name, took, lies.Load(), err)
			}
		})
	}

	s.log.cfg.Request = func(context.Context, int, []byte) ([]byte, error) { return honest(0), nil }
	if _, err := s.log.fetchSnapshot(t.Context(), all[:1], source.snapshots()[1]); err == nil {
		t.Error("the first chunk passed for the whole")
	}
}

func TestASourceCannotReplaceTheChunksHashes(t *testing.T) {
	s := newSample(t)
	offered, _ := offer(1, s.snapshot.body(), nil)
	s.snapshot.app = []byte("lie")
	_, reply := offer(1, s.snapshot.body(), commitBytes(s.block.commit))
	s.log.cfg.Request = func(context.Context, int, []byte) ([]byte, error) { return reply, nil }
	if _, err := s.log.fetchSnapshot(t.Context(), all[:1], offered); err == nil {
		t.Error("a forged snapshot was taken")
	}
}

// enlarge has the App take the largest scale, and waits for engines of that scale.
func (c *cluster) enlarge(servers ...int) {
	c.node(servers[0]).Submit(enlarge)
	for _, s := range servers {
		c.await("the statement", func() bool { return c.node(s).app.has(enlarge) })
	}
	c.commit(servers...)
	for _, s := range servers {
		if e := c.node(s).currentEngine(); e != nil && e.network.scale != MaxScale {
			c.t.Fatalf("server %d goes on at scale %d", s, e.network.scale)
		}
	}
}

func TestBlocksGrowWithTheApp(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	live := all[:5]
	c := newCluster(t, 0)
	for i := range c.configs {
		c.configs[i].SnapshotEvery = 0
	}
	c.start(live...)
	c.enlarge(live...)
	height := c.freeze(live...)
	const count = 3 * maxBlock / MaxStatement
	var last []byte
	for range count {
		last = c.newStatement("", MaxStatement)
		for _, s := range live {
			c.node(s).Submit(last)
		}
	}
	for _, s := range live {
		c.await("the checks", func() bool { return c.node(s).Status().Queued > count*MaxStatement })
	}
	c.unlinked.Store(false)
	c.await("the statements", func() bool { return c.node(1).app.has(last) })
	c.commit(live...)
	fetched := must.Get(c.node(2).fetchBlocks(t.Context(), 1, height, testTimeout))
	if !slices.ContainsFunc(fetched.blocks, func(d *decidedBlock) bool { return d.parts.ByteSize() > maxBlock }) {
		t.Error("no block is larger than before")
	}
	c.stop(5)
	c.start(6) // the log now needs the vote of one that has only replayed the change
	c.commit(6, 1, 2, 3, 4)
}

func TestThePoolGrowsWithTheApp(t *testing.T) {
	withPool(t, acceptAll, func(t *testing.T, p *pool) {
		p.setScale(MaxScale)
		fill(p, 2, "!", 3*MaxScale*sendWindow/MaxStatement, MaxStatement)
		if held := p.senders[1].urgent.cost; held < MaxScale*sendWindow || held > MaxScale*2*sendWindow {
			t.Errorf("a peer has %d bytes pending", held)
		}
		fill(p, 3, "bulk", MaxScale*MaxStatements, 0)
		block := &abci.RequestProcessProposal{Height: 2, Txs: p.propose(MaxScale * maxBlock)}
		if len(block.Txs) <= MaxStatements || !must.Get(application{scale: MaxScale}.ProcessProposal(t.Context(), block)).IsAccepted() {
			t.Errorf("a block of %d statements is small, or is refused", len(block.Txs))
		}
	})
}
