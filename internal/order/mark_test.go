package order

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cometbft/cometbft/types"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// The server has voted on block 2, and then goes back to block 1, which no peer has. It signs there again.
// Then it loses its folder once more, and the end of the copy.
func TestACopyThatIsCutHidesNoStepBelowTheMark(t *testing.T) {
	t.Parallel()
	for _, again := range []step{{1, 1, precommit}, {1, 2, 0}} {
		c, cfg, _, _ := lockedAndMarked(t)
		chain := c.reload(cfg).chain
		must.Get(0, errors.Join(chain.wal.rewrite(0), chain.progress.raise(mark{height: 1}), chain.wal.endHeight(1),
			chain.wal.saveVote(signedVote(chain, 7, step{2, 0, prevote}, types.BlockID{}), nil, nil)))
		c.wipe(7)
		chain = c.reload(cfg).chain
		must.Get(0, chain.wal.rewrite(0))
		if again.kind != 0 {
			must.Get(0, chain.wal.saveVote(signedVote(chain, 7, again, types.BlockID{}), nil, nil))
		} else {
			parts := types.NewPartSetFromData([]byte("block"), types.BlockPartSizeBytes)
			p := types.NewProposal(1, 2, -1, types.BlockID{Hash: parts.Hash(), PartSetHeader: parts.Header()}).ToProto()
			p.Signature = must.Get((&signer{engine: &engine{ctx: t.Context()}, wal: chain.wal, key: cfg.Key}).sign(again, types.ProposalSignBytes(chain.chainID, p)))
			must.Get(0, chain.wal.saveProposal(p, nil))
		}
		c.wipe(7)
		whole := must.Get(os.ReadFile(VotesCopy(cfg.Mark)))
		for size := len(whole); size >= 0; size -= 16 {
			must.Get(0, os.Truncate(VotesCopy(cfg.Mark), int64(size)))
			chain = c.reload(cfg).chain
			if remembers := chain.loss.remembers(0, 0); remembers && chain.wal.ballots[1].last != again || !remembers && size == len(whole) {
				t.Fatalf("with %d bytes of %d it remembers: %v; it signed at %v, and has %v", size, len(whole), remembers, again, chain.wal.ballots[1].last)
			}
		}
	}
}

// Server 7 has signed in a later log. Its folder and its federation's file then come back from before that.
func TestTheMarkOfAnUnknownLogIsKept(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := markedCluster(t)
	c.stop(7)
	later := c.configs[7-1]
	later.ID, later.Earlier = [32]byte{9}, [][32]byte{later.ID}
	must.Get(0, (&progress{cfg: &later}).raise(mark{5, step{6, 0, prevote}}))
	files := func() []byte {
		return slices.Concat(must.Get(os.ReadFile(later.Mark)), must.Get(os.ReadFile(VotesCopy(later.Mark))))
	}
	before := files()
	c.start(7)
	c.commit(without(all, 7)...)
	c.await("server 7 to say why it waits, or to vote", func() bool { s := c.node(7).Status(); return s.Err != nil || s.CaughtUp })
	if s := c.node(7).Status(); !errors.Is(s.Err, errUnknownLog) || !s.Loaded || !c.node(7).chain.progress.lost.Load() {
		t.Errorf("its status is %+v", s)
	}
	if c.stop(7); !bytes.Equal(files(), before) {
		t.Error("it has written over the later log's mark or votes")
	}
}

func TestWhenAMarkSaysThatALogIsEntered(t *testing.T) {
	t.Parallel()
	earlier, this, unknown := [32]byte{1}, [32]byte{2}, [32]byte{3}
	for name, test := range map[string]struct {
		markOf  [32]byte // or none
		damaged bool
		voted   bool
		permit  string
		entered bool
	}{
		"a change of era":               {markOf: earlier, permit: "valid", entered: true},
		"no permit":                     {markOf: earlier},
		"another key's permit":          {markOf: earlier, permit: "another's"},
		"an old home beside its votes":  {markOf: earlier, voted: true, permit: "valid"},
		"no mark":                       {permit: "valid"},
		"a damaged mark":                {markOf: earlier, damaged: true, permit: "valid"},
		"restored data":                 {markOf: this, permit: "valid"},
		"restored data, an era too old": {markOf: unknown, permit: "valid"},
	} {
		c := newCluster(t, 0)
		cfg := c.configs[7-1]
		cfg.ID, cfg.Earlier, cfg.Mark, cfg.Permit = this, [][32]byte{earlier}, cfg.Dir+".mark", cfg.Dir+".permit"
		cfg.Permits = func(file []byte) bool { return string(file) == "valid" }
		if test.permit != "" {
			must.Get(0, os.WriteFile(cfg.Permit, []byte(test.permit), 0o600))
		}
		if test.markOf != [32]byte{} {
			must.Get(0, (&progress{cfg: &Config{ID: test.markOf, Mark: cfg.Mark}}).raise(mark{signed: step{1, 0, prevote}}))
		}
		if test.voted {
			must.Get(0, errors.Join(os.MkdirAll(filepath.Dir(walPath(cfg.Dir)), 0o700), os.WriteFile(walPath(cfg.Dir), nil, 0o600)))
		}
		if test.damaged {
			must.Get(0, os.Truncate(cfg.Mark, slotSpacing))
		}
		before, _ := os.ReadFile(cfg.Mark)
		must.Get(0, MarkEntered(cfg))
		if after, _ := os.ReadFile(cfg.Mark); bytes.Equal(after, before) == test.entered {
			t.Errorf("%s: the mark is rewritten: %v", name, !test.entered)
		}
		if !test.entered {
			continue
		}
		if c.reload(cfg).chain.progress.lost.Load() {
			t.Error("with its permit, it counts as lost")
		}
		must.Get(0, os.Remove(cfg.Permit))
		chain := c.reload(cfg).chain
		if !chain.progress.lost.Load() || !chain.loss.remembers(0, 0) || chain.loss.remembers(0, 1) || chain.loss.remembers(1, 1) {
			t.Error("without its data, it must be lost, and remember its votes just until there is a block")
		}
		must.Get(0, errors.Join(chain.wal.rewrite(0), chain.wal.saveVote(signedVote(chain, 7, step{1, 0, prevote}, types.BlockID{}), nil, nil)))
		c.wipe(7)
		must.Get(0, os.Remove(VotesCopy(cfg.Mark)))
		if c.reload(cfg).chain.loss.remembers(0, 0) {
			t.Error("after a vote, it still says that it has signed nothing")
		}
	}
}

func TestNoLogIsReplayedWithoutItsKeys(t *testing.T) {
	if Replay(Config{Dir: t.TempDir()}, nil) == nil {
		t.Error("it is")
	}
}
