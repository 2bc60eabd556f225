package order

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// withTrails has the first peers give these answers about their trails, and the others the true one.
func withTrails(answers ...[]byte) func(int, request, []byte) ([]byte, error) {
	return func(peer int, r request, honest []byte) ([]byte, error) {
		if r.kind == trailRequest && peer <= len(answers) {
			return answers[peer-1], nil
		}
		return honest, nil
	}
}

func TestTwoLiarsForgeNoTrail(t *testing.T) {
	t.Parallel()
	l, lie := handMadeLog(t, 7, noFork), make([]byte, trailHash)
	stopped := catchUpFrom(l, handMadeLog(t, 22, noFork), all[:5], withTrails(lie, lie))
	if stopped != nil || l.chain.head().height != 22 {
		t.Errorf("the server is at block %d: %v", l.chain.head().height, stopped)
	}
	if _, err := os.Stat(filepath.Join(l.cfg.Dir, asideDir)); err == nil {
		t.Error("a ledger that led to the snapshot was set aside")
	}
}

// Every honest server that saw the second history begin has since lost its disk. Two liars say that there is none.
func TestALedgerThatNobodyRemembersIsSetAside(t *testing.T) {
	t.Parallel()
	l, others := handMadeLog(t, 7, noFork), handMadeLog(t, 22, 5)
	others.chain.landmarks.kept = nil
	lie, ledger, aside := l.chain.trailAt(7), l.chain.app.(*testApp).Snapshot(), filepath.Join(l.cfg.Dir, asideDir)
	forgetful := withTrails(lie, lie, nil, nil, nil)

	must.Get(0, os.WriteFile(aside, nil, 0o600)) // so that the folder cannot be made
	catchUpFrom(l, others, all[:5], forgetful)
	must.Get(0, l.Resume(HeldForTrails))
	if err := l.catchUp(t.Context()); !errors.Is(err, ErrDisk) || l.chain.head().height != 7 {
		t.Fatalf("a server that cannot save its ledger is at block %d: %v", l.chain.head().height, err)
	}
	must.Get(0, os.Remove(aside))
	if stopped := catchUpFrom(l, others, all[:5], forgetful); stopped != nil || l.chain.head().height != 22 {
		t.Fatalf("the server is at block %d: %v", l.chain.head().height, stopped)
	}
	if l.chain.trailAt(7) != nil {
		t.Error("the server would tell a peer that block 7 leads to the snapshot")
	}
	if l.word.given(HeldForTrails) {
		t.Error("the word would count for the next snapshot too")
	}
	if kept := loadedLog(t, aside).chain; kept.head().height != 7 || !bytes.Equal(kept.app.(*testApp).Snapshot(), ledger) {
		t.Errorf("what was set aside is at block %d", kept.head().height)
	}
}

// The same, but the second history lacks something that the server's own ledger has for good.
func TestASnapshotThatContradictsTheLedgerIsNotTaken(t *testing.T) {
	t.Parallel()
	for forkAt, want := range map[int64]int64{5: 7, noFork: 22} {
		l, others := handMadeLog(t, 7, noFork), handMadeLog(t, 22, forkAt)
		others.chain.landmarks.kept = nil
		l.cfg.Contradicts = func(snapshot []byte) bool { return len(snapshot) > 0 && forkAt != noFork }
		lie, before := l.chain.trailAt(7), filesOf(l)
		stopped := catchUpFrom(l, others, all[:5], withTrails(lie, lie, nil, nil, nil))
		if l.Resume(HeldForTrails) == nil {
			stopped = catchUpFrom(l, others, all[:5], withTrails(lie, lie, nil, nil, nil))
		}
		if l.chain.head().height != want || want == 7 && (!errors.Is(stopped, ErrForked) || !maps.Equal(filesOf(l), before)) {
			t.Errorf("with a fork at %d, the server is at block %d: %v", forkAt, l.chain.head().height, stopped)
		}
	}
}

// The same, but the snapshot contradicts nothing in the ledger. The server should still not serve the second history.
func TestNoSecondHistoryIsFollowedWhenNobodyRemembersTheFirst(t *testing.T) {
	t.Parallel()
	l, others := handMadeLog(t, 7, noFork), handMadeLog(t, 22, 5)
	others.chain.landmarks.kept = nil
	lie := l.chain.trailAt(7)
	catchUpFrom(l, others, all[:5], withTrails(lie, lie, nil, nil, nil))
	catchUpFrom(l, others, all[:5], func(peer int, r request, honest []byte) ([]byte, error) {
		if r.kind == snapshotRequest {
			t.Error("the snapshot is fetched again")
		}
		return withTrails(lie, lie, nil, nil, nil)(peer, r, honest)
	})
	if s := l.Status(); s.Height != 7 || s.Hold != HeldForTrails {
		t.Errorf("the server has followed the second history to block %d, or is held for %q", s.Height, s.Hold)
	}
}

func TestBlocksNeedNoTrail(t *testing.T) {
	t.Parallel()
	l := handMadeLog(t, 7, noFork)
	catchUpFrom(l, handMadeLog(t, 13, noFork), all[:5], func(_ int, r request, honest []byte) ([]byte, error) {
		if r.kind == trailRequest && r.height == 7 {
			return nil, nil
		}
		return honest, nil
	})
	if s := l.Status(); s.Height != 13 || s.Hold != "" {
		t.Errorf("the server is at block %d, and held for %q", s.Height, s.Hold)
	}
}

func TestATrailNamesNoBlockThatItLacks(t *testing.T) {
	t.Parallel()
	c := handMadeLog(t, 7, noFork).chain
	if !bytes.Equal(c.trailAt(7), c.head().commit.BlockID.Hash[:trailHash]) {
		t.Error("the last block is not in the trail")
	}
	path := filepath.Join(c.cfg.Dir, trailFile)
	b := must.Get(os.ReadFile(path))
	b[trailOffset(2)]++
	must.Get(0, os.WriteFile(path, b, 0o600))
	for _, height := range []int64{0, 2, 8, 7 + trailLength} {
		if hash := c.trailAt(height); hash != nil {
			t.Errorf("block %d is %x", height, hash)
		}
	}
}

func TestASnapshotThatNobodyServesIsNotTaken(t *testing.T) {
	t.Parallel()
	l := handMadeLog(t, 7, noFork)
	catchUpFrom(l, handMadeLog(t, 22, noFork), all[:5], func(_ int, r request, honest []byte) ([]byte, error) {
		if r.kind == snapshotRequest {
			return nil, errNotStored
		}
		return honest, nil
	})
	if height := l.chain.head().height; height != 7 {
		t.Errorf("the server is at block %d", height)
	}
}

// Each era counts its blocks from 1. An old backup that is unpacked over a folder brings back an earlier era's trail.
func TestATrailOfAnotherEraNamesNoBlock(t *testing.T) {
	t.Parallel()
	c := handMadeLog(t, 7, noFork).chain
	c.chainID = chainID([32]byte{'n', 'e', 'x', 't'})
	if hash := c.trailAt(7); hash != nil {
		t.Errorf("block 7 is %x, which two liars could repeat to stop a server", hash)
	}
}

// A rebuilt server has taken the snapshot at block 21, and applied block 22.
func TestARebuiltServerFetchesTheTrail(t *testing.T) {
	t.Parallel()
	others := handMadeLog(t, 22, noFork)
	whole, second := others.chain.trailFrom(22, trailStretch), handMadeLog(t, 22, 5).chain.trailFrom(22, trailStretch)
	forged := slices.Concat(whole[:trailHash], second[trailHash:])
	for name, test := range map[string]struct {
		answers [5][]byte
		want    []byte
	}{
		"two liars":                   {[5][]byte{forged, forged, whole, whole, whole}, others.chain.trailAt(7)},
		"only two remember":           {[5][]byte{whole, whole, whole[:9], nil, make([]byte, len(whole))}, nil},
		"two liars, and another past": {[5][]byte{forged, forged, second, whole, whole}, nil},
	} {
		l := loadedLog(t, t.TempDir())
		catchUpFrom(l, others, all[:5], func(peer int, r request, honest []byte) ([]byte, error) {
			if r.kind == trailRequest && r.offset > 0 {
				return test.answers[peer-1], nil
			}
			return honest, nil
		})
		if l.mendTrail(t.Context()); !bytes.Equal(l.chain.trailAt(7), test.want) {
			t.Errorf("%s: block 7 is %x, want %x", name, l.chain.trailAt(7), test.want)
		}
	}
}

func TestATrailIsReadAcrossItsEnd(t *testing.T) {
	t.Parallel()
	c, want := loadedLog(t, t.TempDir()).chain, []byte(nil)
	for i := range int64(4) {
		hash := bytes.Repeat([]byte{byte(1 + i)}, trailHash)
		c.extendTrail(&types.Commit{Height: trailLength + 1 - i, BlockID: types.BlockID{Hash: hash}})
		want = append(want, hash...)
	}
	if got := c.trailFrom(trailLength+1, 5); !bytes.Equal(got, append(want, noHash...)) {
		t.Errorf("got %x", got)
	}
}

// Server 7 is away while four others are rebuilt in turn, so only two saw its last block.
func TestAServerThatWasAwayDuringRebuildsNeedsNoWord(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := startedCluster(t, all...)
	away := c.node(7)
	c.stop(7)
	last := away.Status().Height
	c.commitUntilPruned(last+1, all[:6]...)
	for _, s := range all[:4] {
		c.wipe(s)
		c.start(s)
		c.commit(all[:6]...)
		c.await("the trail", func() bool { return c.node(s).chain.trailAt(last) != nil })
	}
	c.start(7)
	c.commit(all...)
}

// An empty server hears first from a peer that was away, and then from the only one that has the rest.
func TestALedgerThatWasOnlyFetchedNeedsNoWord(t *testing.T) {
	t.Parallel()
	l, away, holder := sampleLog(t, t.TempDir()), handMadeLog(t, 7, noFork), handMadeLog(t, 22, noFork)
	l.cfg.Request = func(_ context.Context, _ int, raw []byte) ([]byte, error) {
		if l.chain.head().height < 7 {
			return away.HandleRequest(l.cfg.Self, raw)
		} else if kind := must.Get(parseRequest(raw)).kind; kind == trailRequest {
			return nil, nil
		}
		return holder.HandleRequest(l.cfg.Self, raw)
	}
	l.cfg.Behind = func() bool { return true } // so that it never signs
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { l.Run(ctx) })
	defer running.Wait()
	defer cancel()
	for s := l.Status(); s.Height != 22; s = l.Status() {
		if time.Sleep(pollInterval); s.Hold != "" {
			t.Fatalf("at block %d the server is held for %q", s.Height, s.Hold)
		}
	}
}

func TestWhatIsSetAsideIsNeverReplacedOrErased(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "log")
	write := func(name string) {
		must.Get(0, os.MkdirAll(filepath.Join(dir, asideDir), 0o700))
		must.Get(0, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
	}
	must.Get(0, SetAside(dir))
	write("whole")
	must.Get(0, SetAside(dir))
	write("aside/part")
	must.Get(0, Erase(dir))
	for _, name := range []string{"aside-1/whole", "aside-2/part"} {
		if _, err := os.Stat(filepath.Join(dir, "..", name)); err != nil {
			t.Error(err)
		}
	}
	if os.Symlink("log", dir) == nil && Erase(dir) == nil {
		t.Error("a log is erased, though what it has set aside cannot be seen")
	}
}
