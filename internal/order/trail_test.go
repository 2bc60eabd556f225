package order

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
	"github.com/lanternwall/lanternwall/internal/sys/must"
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
	lie, ledger, aside := l.chain.trailAt(7), l.chain.app.Snapshot(), filepath.Join(l.cfg.Dir, asideDir)
	forgetful := withTrails(lie, lie, nil, nil, nil)

	must.Get(0, os.WriteFile(aside, nil, 0o600)) // so that the folder cannot be made
	catchUpFrom(l, others, all[:5], forgetful)
	if err := l.catchUp(t.Context()); !errors.Is(err, ErrDisk) || l.chain.head().height != 7 {
		t.Fatalf("a server that cannot save its ledger is at block %d: %v", l.chain.head().height, err)
	}
	must.Get(0, os.Remove(aside))
	if stopped := catchUpFrom(l, others, all[:5], forgetful); stopped != nil || l.chain.head().height != 22 {
		t.Fatalf("the server is at block %d: %v", l.chain.head().height, stopped)
	}
	if kept := loadedLog(t, aside).chain; kept.head().height != 7 || !bytes.Equal(kept.app.Snapshot(), ledger) {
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
		if l.chain.head().height != want || want == 7 && (!errors.Is(stopped, ErrForked) || !maps.Equal(filesOf(l), before)) {
			t.Errorf("with a fork at %d, the server is at block %d: %v", forkAt, l.chain.head().height, stopped)
		}
	}
}

// The same, but the snapshot contradicts nothing in the ledger. The server should still not serve the second history.
func TestNoSecondHistoryIsFollowedWhenNobodyRemembersTheFirst(t *testing.T) {
	t.Parallel()
	knownbug.Mark(t, "forgotten-fork")
	l, others := handMadeLog(t, 7, noFork), handMadeLog(t, 22, 5)
	others.chain.landmarks.kept = nil
	lie := l.chain.trailAt(7)
	catchUpFrom(l, others, all[:5], withTrails(lie, lie, nil, nil, nil))
	if height := l.chain.head().height; height != 7 {
		t.Errorf("the server has followed the second history to block %d", height)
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
