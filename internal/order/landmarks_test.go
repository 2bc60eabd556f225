package order

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// loadedLog returns a log that has read a folder, with a snapshot every three blocks. It does not run.
func loadedLog(t testing.TB, dir string) *Log {
	l := sampleLog(t, dir)
	l.cfg.SnapshotEvery, l.chain.cfg.SnapshotEvery = 3, 3
	must.Get(0, l.chain.load())
	must.Get(0, l.chain.flush())
	return l
}

// handMadeLog returns a log whose blocks are decided a second apart. From the block forkAt on they
// have a statement, and are decided an hour later. Every history pauses for a minute at block 3.
func handMadeLog(t testing.TB, height, forkAt int64) *Log {
	l := loadedLog(t, t.TempDir())
	must.Get(0, l.applyFetched(&fetchedLog{blocks: handMadeBlocks(l.chain, height, forkAt)}))
	return loadedLog(t, l.cfg.Dir) // as after a restart
}

func handMadeBlocks(c *chain, height, forkAt int64) (blocks []*decidedBlock) {
	last := &types.Commit{}
	for state := c.state; state.LastBlockHeight < height; {
		h := state.LastBlockHeight + 1
		now, statements := time.Unix(1+h+60*min(h/3, 1), 0).UTC(), types.Txs(nil)
		if h >= forkAt {
			now, statements = now.Add(time.Hour), types.Txs{[]byte("second")}
		}
		block := must.Get(state.MakeBlock(h, statements, last, nil, c.validators.GetProposer().Address))
		parts := must.Get(block.MakePartSet(types.BlockPartSizeBytes))
		last = &types.Commit{Height: h, BlockID: types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()},
			Signatures: slices.Repeat([]types.CommitSig{types.NewCommitSigAbsent()}, servers)}
		for i, v := range c.validators.Validators[:quorum] {
			vote := &types.Vote{Type: cmtproto.PrecommitType, Height: h, BlockID: last.BlockID, Timestamp: now, ValidatorAddress: v.Address}
			vote.Signature = ed25519.Sign(testKey(c.serverAt(int32(i))), types.VoteSignBytes(c.chainID, vote.ToProto()))
			last.Signatures[i] = vote.CommitSig()
		}
		blocks = append(blocks, &decidedBlock{block, last, parts})
		state = must.Get(execute(state, blocks[h-1]))
	}
	return blocks
}

const noFork = 1000

// catchUpFrom lets l catch up once, from peers that all hold one log. It returns why l has stopped, if it has.
func catchUpFrom(l, from *Log, peers []int, alter func(peer int, r request, honest []byte) ([]byte, error)) (stopped error) {
	l.halt = func(err error) { stopped = err }
	l.cfg.Request = func(_ context.Context, peer int, raw []byte) ([]byte, error) {
		reply, err := from.HandleRequest(l.cfg.Self, raw)
		if err != nil || alter == nil {
			return reply, err
		}
		return alter(peer, must.Get(parseRequest(raw)), reply)
	}
	for _, peer := range peers {
		r := must.Get(parseReport(must.Get(from.HandleRequest(l.cfg.Self, request{}.bytes()))))
		l.reports[peer-1] = peerReport{r, peer, time.Now().Add(time.Hour)} // fresh on the slowest machine
	}
	l.catchUp(context.Background())
	return stopped
}

func filesOf(l *Log) map[string]string {
	files := map[string]string{}
	for _, path := range must.Get(filepath.Glob(filepath.Join(l.cfg.Dir, "*"))) {
		b, _ := os.ReadFile(path)
		files[path] = string(b)
	}
	return files
}

func TestNoSnapshotOfASecondHistoryIsTaken(t *testing.T) {
	t.Parallel()
	const own, near, far = 7, 13, 22 // at far, block 8 is pruned
	for _, test := range []struct{ forkAt, ahead int64 }{
		{5, near}, {own, near}, {own + 1, near}, {5, far}, {own - 1, far}, {own, far}, {own + 1, far}, {noFork, far},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			l, others := handMadeLog(t, own, noFork), handMadeLog(t, test.ahead, test.forkAt)
			must.Get(0, os.Remove(filepath.Join(others.cfg.Dir, trailFile))) // landmarks must do alone
			if test.ahead == near {
				others.chain.landmarks.kept = nil
			}
			before := filesOf(l)
			stopped, height := catchUpFrom(l, others, all[:5], nil), l.chain.head().height
			if test.forkAt > own {
				for test.ahead == far && l.Resume(HeldForTrails) == nil { // blocks need no word
					stopped, height = catchUpFrom(l, others, all[:5], nil), l.chain.head().height
				}
				if stopped != nil || height != test.ahead {
					t.Errorf("a server that only lags is at block %d: %v", height, stopped)
				}
			} else if !errors.Is(stopped, ErrForked) || height != own || !maps.Equal(filesOf(l), before) {
				t.Errorf("the server with the true log is at block %d: %v", height, stopped)
			}
		})
	}
}

func TestTwoLiarsForgeNoLandmark(t *testing.T) {
	t.Parallel()
	others := handMadeLog(t, 22, noFork)
	genuine := must.Get(parseLandmark(others.chain.landmarkFor(7)))
	later := landmark{genuine.header, genuine.commit}
	later.header.Time = later.header.Time.Add(time.Hour)
	unsigned := landmark{later.header, genuine.commit.Clone()}
	unsigned.commit.BlockID.Hash = later.header.Hash()
	for name, lie := range map[string][]byte{
		"another header":  later.bytes(),
		"no signatures":   unsigned.bytes(),
		"no commit":       landmark{header: later.header}.bytes(),
		"a far landmark":  others.chain.landmarkFor(20),
		"its own block":   handMadeLog(t, 7, noFork).chain.landmarkFor(6),
		"half a landmark": genuine.bytes()[:100],
	} {
		l := handMadeLog(t, 7, noFork)
		stopped := catchUpFrom(l, others, all[:5], func(peer int, r request, honest []byte) ([]byte, error) {
			if peer <= 2 && r.kind == landmarkRequest {
				return lie, nil
			}
			return honest, nil
		})
		if stopped != nil || l.chain.head().height != 22 {
			t.Errorf("%s: the server is at block %d: %v", name, l.chain.head().height, stopped)
		}
	}
	if _, err := parseLandmark(append(genuine.bytes(), unknownField...)); err == nil {
		t.Error("a landmark has two encodings")
	}
}

func TestASnapshotComesOnlyFromAPeerThatCompared(t *testing.T) {
	t.Parallel()
	others := handMadeLog(t, 22, 5)
	for unanswered, empty := range map[uint8]uint8{landmarkRequest: trailRequest, trailRequest: landmarkRequest} {
		l := handMadeLog(t, 7, noFork)
		catchUpFrom(l, others, all[:5], func(_ int, r request, honest []byte) ([]byte, error) {
			switch r.kind {
			case unanswered:
				return nil, context.DeadlineExceeded
			case empty:
				return nil, nil
			}
			return honest, nil
		})
		if height := l.chain.head().height; height != 7 {
			t.Errorf("the server has gone on to block %d", height)
		}
	}
}

func TestDamagedLandmarksKeepNoServerDown(t *testing.T) {
	t.Parallel()
	var absent landmarks
	if err := absent.load(&Config{Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}); err != nil || absent.unsaved {
		t.Error("a file that was never written counts as damaged")
	}
	dir := handMadeLog(t, 22, 5).cfg.Dir
	path := filepath.Join(dir, landmarksFile)
	b := must.Get(os.ReadFile(path))
	for _, damaged := range [][]byte{b[:len(b)-1], append(slices.Clone(b[:len(b)-1]), ^b[len(b)-1])} {
		must.Get(0, os.WriteFile(path, damaged, 0o600))
		if kept := loadedLog(t, dir).chain.landmarks.kept; len(kept) != 1 || kept[0].header.Height != 4 {
			t.Errorf("%d landmarks are left of two", len(kept))
		}
	}
}

func TestAStoredBlockThatDoesNotParseIsNoLandmark(t *testing.T) {
	c := newSample(t).log.chain
	c.disk.queueBlock([]byte("junk"))
	must.Get(0, c.disk.flush())
	if reply := c.landmarkFor(1); reply != nil {
		t.Errorf("got %x", reply)
	}
}

func TestAPeerCannotAskForLandmarksWithoutEnd(t *testing.T) {
	l, ask := newSample(t).log, request{kind: landmarkRequest}.bytes()
	for range 1000 {
		if _, err := l.HandleRequest(1, ask); err != nil {
			must.Get(l.HandleRequest(2, ask))
			return
		}
	}
	t.Error("every request was answered")
}

// The second history has paused too often, or never did.
func TestNoSnapshotOfASecondHistoryIsTakenOnceItsLandmarkIsGone(t *testing.T) {
	t.Parallel()
	for _, forkAt := range []int64{5, 7} {
		l, others := handMadeLog(t, 7, noFork), handMadeLog(t, 22, forkAt)
		others.chain.landmarks.kept = nil
		before := filesOf(l)
		stopped := catchUpFrom(l, others, all[:5], nil)
		if l.chain.head().height != 7 || !errors.Is(stopped, ErrForked) || !maps.Equal(filesOf(l), before) {
			t.Errorf("the server with the true log is at block %d: %v", l.chain.head().height, stopped)
		}
	}
}

// A file that cannot be opened just now, as when a server has too many open, must not be replaced.
func TestLandmarksThatCannotBeOpenedAreNotTakenForDamaged(t *testing.T) {
	t.Parallel()
	l := handMadeLog(t, 22, 5)
	path := filepath.Join(l.cfg.Dir, landmarksFile)
	must.Get(0, os.Remove(path))
	must.Get(0, os.Symlink(path, path))
	if err := must.Get(New(l.cfg, l.chain.app)).chain.load(); !errors.Is(err, syscall.ELOOP) {
		t.Errorf("the log went on without its landmarks: %v", err)
	}
}

func TestAMarkThatCannotBeOpenedIsNotTakenForDamaged(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	p := &progress{cfg: &Config{Dir: dir, Mark: filepath.Join(dir, "mark"), Logger: slog.New(slog.DiscardHandler)}}
	must.Get(0, os.Symlink(p.cfg.Mark, p.cfg.Mark))
	if err := p.load(22, false); !errors.Is(err, syscall.ELOOP) || p.lost.Load() {
		t.Errorf("the log went on without its mark: %v", err)
	}
}
