package order

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// reload reads a stopped server's folder, as a new process does.
func (c *cluster) reload(cfg Config) *Log {
	l := must.Get(New(cfg, &testApp{cluster: c, applied: map[[32]byte]bool{}}))
	if err := l.chain.load(); err != nil {
		c.t.Fatal(err)
	}
	return l
}

// restart stops the engine, lets harm change its folder, and starts another from the disk.
func (s *singleEngine) restart(harm func()) {
	s.e.stop()
	harm()
	s.log = s.reload(s.log.cfg)
	s.startEngine()
}

func (s *singleEngine) wantLock(id types.BlockID) {
	s.t.Helper()
	now := s.e.state.GetRoundState()
	if !now.LockedBlock.HashesTo(id.Hash) || now.LockedRound != s.round || !now.ValidBlock.HashesTo(id.Hash) {
		s.t.Errorf("precommitted a block in round %d, and is locked in round %d", s.round, now.LockedRound)
	}
	if majority, _ := now.Votes.Prevotes(s.round).TwoThirdsMajority(); !majority.Equals(id) {
		s.t.Error("cannot show the others the prevotes that its lock rests on")
	}
	if now.Round != s.round || now.Step != cstypes.RoundStepPrecommit {
		s.t.Errorf("is at round %d, %v", now.Round, now.Step)
	}
}

func signedVote(c *chain, server int, at step, id types.BlockID) *types.Vote {
	return must.Get(types.VoteFromProto(new(replayWorld).vote(c, server, at, id).Vote))
}

func TestFalseVotesInTheFileAreIgnored(t *testing.T) {
	s := newSingleEngine(t, 7)
	id, c := s.lock(), s.log.chain
	forged := signedVote(c, 3, step{1, s.round, prevote}, types.BlockID{})
	forged.Signature[0] ^= 1
	foreign := signedVote(c, 7, step{1, s.round + 1, prevote}, types.BlockID{})
	foreign.Signature[0] ^= 1
	s.restart(func() {
		saved := must.Get(os.ReadFile(walPath(s.dir(7))))
		must.Get(0, os.WriteFile(walPath(s.dir(7)), slices.Concat(saved, voteRecord(forged, "1"), voteRecord(foreign, ownID)), 0o600))
	})
	s.wantLock(id)
}

// The engine recovers from a panic, and stops. The next has the lock, and not what caused the panic.
func TestAPanicIsNotRepeated(t *testing.T) {
	t.Parallel()
	s := newSingleEngine(t, 7)
	id := s.lock()
	s.e.expireEarly(timeout{0, 1, s.round, cstypes.RoundStepCommit}) // there is no such timeout
	s.await("the panic", func() bool { return s.e.ctx.Err() != nil })
	if err := s.e.stop(); err == nil || !strings.Contains(err.Error(), "consensus failed") {
		t.Fatalf("it stopped with %v", err)
	}
	s.restart(func() {})
	s.wantLock(id)
	s.vote(precommit, s.round, id, 1, 2, 3, 4)
	s.until("the block", func(now *cstypes.RoundState) bool { return now.Height == 2 })
}

// Whatever the engine asks for, the signer keeps to what is on the disk.
func TestTheSignerDoesNotRelyOnTheEngine(t *testing.T) {
	t.Parallel()
	s := newSingleEngine(t, 7)
	id := s.lock()
	other, _ := s.block(1)
	s.e.stop()
	c := s.reload(s.log.cfg).chain
	forgetful := &engine{ctx: t.Context(), network: new(network), state: new(consensus.State)}
	votes := cstypes.NewHeightVoteSet(c.chainID, 1, c.validators.Copy())
	votes.SetRound(s.round + 5)
	forgetful.state.Votes = votes
	signer := &signer{engine: forgetful, wal: c.wal, key: testKey(7), now: c.cfg.Now}
	majority := func(round int32, id types.BlockID) {
		for _, server := range all[:quorum] {
			must.Get(votes.AddVote(signedVote(c, server, step{1, round, prevote}, id), ownID, false))
		}
	}
	try := func(what string, round int32, kind cmtproto.SignedMsgType, id types.BlockID, want bool) {
		if err := signer.SignVote(c.chainID, signedVote(c, 7, step{1, round, kind}, id).ToProto()); (err == nil) != want {
			t.Errorf("%s: %v", what, err)
		}
	}
	try("a second precommit", s.round, precommit, types.BlockID{}, false)
	try("an earlier prevote", s.round, prevote, id, false)
	if signer.SignProposal(c.chainID, types.NewProposal(1, s.round, -1, id).ToProto()) == nil {
		t.Error("signed an earlier proposal")
	}
	majority(s.round-1, other)
	majority(s.round+1, id)
	majority(s.round+3, other)
	try("a prevote for another block", s.round+2, prevote, other, false)
	try("a prevote for nothing", s.round+2, prevote, types.BlockID{}, false)
	try("a prevote for its block", s.round+2, prevote, id, true)
	try("a precommit for nothing", s.round+2, precommit, types.BlockID{}, true)
	try("a prevote after a later majority", s.round+4, prevote, other, true)
	for round := range int32(2) {
		if err := signer.SignVote(c.chainID, signedVote(c, 7, step{2, round, prevote}, other).ToProto()); err != nil {
			t.Errorf("a prevote at a height with no lock: %v", err)
		}
	}
}

// Liars can have a server lock on another full block in every round, and decide none.
func TestOldLocksLeaveTheDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	l := c.reload(c.configs[7-1])
	must.Get(0, l.chain.wal.rewrite(0))
	for round := range int32(8) {
		parts := types.NewPartSetFromData(bytes.Repeat([]byte{byte(round)}, maxBlock*3/4), types.BlockPartSizeBytes)
		id := types.BlockID{Hash: parts.Hash(), PartSetHeader: parts.Header()}
		must.Get(0, l.chain.wal.saveVote(signedVote(l.chain, 7, step{1, round, precommit}, id), parts, nil))
		if total := c.diskUse(7); total > walLimit+maxBlock {
			t.Fatalf("the folder holds %d bytes in round %d", total, round)
		}
		if b := c.reload(l.cfg).chain.wal.ballots[1]; !b.lock.BlockID.Equals(id) || !b.parts.IsComplete() {
			t.Fatalf("lost the lock of round %d", round)
		}
	}
}

func TestVotesOutliveTheDeletionOfTheirFile(t *testing.T) {
	t.Parallel()
	s := newSingleEngine(t, 7)
	must.Get(0, os.RemoveAll(filepath.Dir(walPath(s.dir(7)))))
	id := s.lock()
	s.restart(func() {})
	s.wantLock(id)
	if !s.e.state.GetRoundState().Votes.Precommits(s.round - 1).HasTwoThirdsAny() {
		t.Error("lost the precommits that a lagging server needs")
	}
}

func TestNoVoteLeavesUnsaved(t *testing.T) {
	t.Parallel()
	s := newSingleEngine(t, 7)
	folder := filepath.Dir(walPath(s.dir(7)))
	must.Get(0, os.RemoveAll(folder))
	must.Get(0, os.WriteFile(folder, nil, 0o600))
	s.e.expireEarly(timeout{0, 1, s.round, cstypes.RoundStepPropose})
	s.await("the engine to fail", func() bool { return s.e.ctx.Err() != nil })
	time.Sleep(idleInterval)
	if err := s.e.stop(); err == nil || !strings.Contains(err.Error(), "cannot write") {
		t.Errorf("it stopped with %v", err)
	}
	if s.e.state.GetRoundState().Votes.Prevotes(s.round).GetByIndex(s.e.network.validatorIndex) != nil {
		t.Error("the engine has a vote that is not on the disk")
	}
}

// Damage has taken a block that the server had saved. It had already voted at the next height.
func TestVotesAfterALostBlockAreKept(t *testing.T) {
	t.Parallel()
	s := newSingleEngine(t, 7)
	id := s.lock()
	later := signedVote(s.log.chain, 7, step{2, 9, precommit}, types.BlockID{})
	s.restart(func() { must.Get(0, s.log.chain.wal.saveVote(later, nil, nil)) })
	s.vote(precommit, s.round, id, 1, 2, 3, 4)
	s.until("the block", func(now *cstypes.RoundState) bool { return now.Height == 2 })
	if s.e.ctx.Err() == nil {
		t.Error("the engine goes on, without the votes of its new height")
	}
	if err := s.e.stop(); err != nil {
		t.Fatal(err)
	}
	s.restart(func() {})
	if now := s.e.state.GetRoundState(); now.Height != 2 || now.Round != 9 {
		t.Errorf("is at height %d, round %d", now.Height, now.Round)
	}
}

// The block of its proposal is lost in the restart. It must neither propose again nor wait.
func TestAProposerResumesWithAPrevote(t *testing.T) {
	t.Parallel()
	s := newSingleEngine(t, 7)
	id, _ := s.block(0)
	s.round += servers + s.e.network.validatorIndex - s.round%servers
	p := types.NewProposal(1, s.round, -1, id).ToProto()
	p.Signature = ed25519.Sign(testKey(7), types.ProposalSignBytes(s.log.chain.chainID, p))
	s.restart(func() { must.Get(0, s.log.chain.wal.saveProposal(p, nil)) })
	s.until("a prevote", func(now *cstypes.RoundState) bool {
		return now.Votes.Prevotes(s.round).GetByIndex(s.e.network.validatorIndex) != nil
	})
	now := s.e.state.GetRoundState()
	if now.Proposal != nil || s.log.cfg.serverWithKey(now.Validators.GetProposer().PubKey.Bytes()) != 7 {
		t.Errorf("has the proposal %v, and takes %v for the proposer", now.Proposal, now.Validators.GetProposer())
	}
}

// A read at the start of /proc/self/mem gives EIO, as a bad sector does.
func TestABadSectorInTheVotesIsNamedAndReplaced(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc/self/mem")
	}
	s := newSingleEngine(t, 7)
	var reports []string
	s.log.cfg.Damaged = func(what string) { reports = append(reports, what) }
	s.restart(func() {
		must.Get(0, os.Remove(walPath(s.dir(7))))
		must.Get(0, os.Symlink("/proc/self/mem", walPath(s.dir(7))))
	})
	s.restart(func() {})
	if len(reports) != 1 || !strings.Contains(reports[0], "engine/wal") {
		t.Errorf("two starts reported %q", reports)
	}
}

// A server that takes damage for a torn end would sign again, and not know that it has lost votes.
func TestNoChangedBitLosesAVoteUnnoticed(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 0)
	cfg, reported := cluster.configs[7-1], false
	cfg.Damaged = func(string) { reported = true }
	c := cluster.reload(cfg).chain
	must.Get(0, c.wal.rewrite(0))
	last := step{1, 0, precommit}
	for _, at := range []step{{1, 0, prevote}, last} {
		must.Get(0, c.wal.saveVote(signedVote(c, 7, at, types.BlockID{}), nil, nil))
	}
	appended := must.Get(os.ReadFile(walPath(cfg.Dir)))
	must.Get(0, c.wal.rewrite(0))
	for _, sound := range [][]byte{appended, must.Get(os.ReadFile(walPath(cfg.Dir)))} {
		file, unnoticed := must.Get(os.OpenFile(walPath(cfg.Dir), os.O_WRONLY|os.O_TRUNC, 0)), 0
		defer file.Close()
		for i := range sound {
			changed := slices.Clone(sound)
			changed[i] ^= 1 << (i % 8)
			must.Get(file.WriteAt(changed, 0))
			reported = false
			must.Get(0, c.loadWAL())
			if b := c.wal.ballots[1]; !reported && (b == nil || b.last != last) {
				unnoticed++
			}
		}
		if unnoticed > 0 {
			t.Errorf("%d of %d changes lose a vote, and are not reported", unnoticed, len(sound))
		}
		for size := len(sound) - 1; size >= 0; size-- {
			must.Get(file.WriteAt(sound[:size], 0))
			must.Get(0, file.Truncate(int64(size)))
			reported = false
			if must.Get(0, c.loadWAL()); reported {
				t.Fatalf("takes an append that is torn at byte %d for damage", size)
			}
		}
	}
}

// A rewritten file has only the newest lock's block. Damage that hides that lock uncovers an older one.
// The engine cannot prevote for a block that it lacks, so the signer must not insist on it.
func TestDamageBetweenTwoLocksDoesNotSilenceAServer(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	cfg := c.configs[7-1]
	chain := c.reload(cfg).chain
	must.Get(0, errors.Join(chain.flush(), chain.wal.rewrite(0)))
	var lock *types.Vote
	for round := range int32(2) {
		parts := types.NewPartSetFromData([]byte{byte(round)}, types.BlockPartSizeBytes)
		lock = signedVote(chain, 7, step{1, round, precommit}, types.BlockID{Hash: parts.Hash(), PartSetHeader: parts.Header()})
		must.Get(0, chain.wal.saveVote(lock, parts, nil))
	}
	must.Get(0, chain.wal.rewrite(0))
	b := must.Get(os.ReadFile(walPath(cfg.Dir)))
	b[bytes.Index(b, lock.Signature)] ^= 1
	must.Get(0, os.WriteFile(walPath(cfg.Dir), b, 0o600))

	for range 2 { // the second start finds the file sound again
		chain = c.reload(cfg).chain
		e := &engine{state: new(consensus.State)}
		e.state.Votes = cstypes.NewHeightVoteSet(chain.chainID, 1, chain.validators.Copy())
		next := signedVote(chain, 7, step{1, 2, prevote}, types.BlockID{}).ToProto()
		if refuses := (&signer{engine: e, wal: chain.wal}).breaksLock(next); refuses || !chain.progress.lost.Load() {
			t.Errorf("refuses to prevote: %v; knows of its loss: %v", refuses, chain.progress.lost.Load())
		}
		must.Get(0, errors.Join(chain.flush(), chain.wal.rewrite(0)))
	}
}

// The file loses a synced vote, with all that follows it. No power cut does that, but one leaves the same bytes.
func TestVotesThatAreCutShortAreMissed(t *testing.T) {
	c := newCluster(t, 0)
	cfg := c.configs[7-1]
	cfg.Mark = cfg.Dir + ".mark"
	chain := c.reload(cfg).chain
	must.Get(0, errors.Join(chain.flush(), chain.wal.rewrite(0)))
	size := chain.wal.size
	must.Get(0, chain.wal.saveVote(signedVote(chain, 7, step{1, 0, prevote}, types.BlockID{}), nil, nil))
	must.Get(0, os.Truncate(walPath(cfg.Dir), size))
	if chain = c.reload(cfg).chain; chain.wal.ballots[1] == nil && !chain.progress.lost.Load() {
		t.Error("the server has lost a vote, and does not know")
	}
}

// The file is cut at every byte. That is a loss exactly if a signature that may have left is gone.
func TestOnlyACutBeforeAMarkedSignatureIsALoss(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	cfg, reported := c.configs[7-1], false
	cfg.Mark, cfg.Damaged = cfg.Dir+".mark", func(string) { reported = true }
	chain := c.reload(cfg).chain
	must.Get(0, errors.Join(chain.flush(), chain.wal.rewrite(0)))
	must.Get(0, chain.wal.saveVote(signedVote(chain, 7, step{1, 0, prevote}, types.BlockID{}), nil, nil))
	needed, olderMark := chain.wal.size-int64(len(endOfHeight(0))), must.Get(os.ReadFile(cfg.Mark))
	must.Get(0, chain.wal.saveVote(signedVote(chain, 7, step{1, 0, precommit}, types.BlockID{}), nil, nil))
	whole := must.Get(os.ReadFile(walPath(cfg.Dir)))
	lostAt := func(size int64) bool {
		must.Get(0, os.Truncate(walPath(cfg.Dir), size))
		reported = false
		lost := c.reload(cfg).chain.progress.lost.Load()
		if lost != reported {
			t.Errorf("at byte %d, lost is %v and reported is %v", size, lost, reported)
		}
		return lost
	}

	// Power fails before the second vote is marked, and so before it leaves.
	must.Get(0, os.WriteFile(cfg.Mark, olderMark, 0o600))
	for size := int64(len(whole)); size >= 0; size-- {
		if lostAt(size) != (size < needed) {
			t.Fatalf("wrong at byte %d; the marked vote ends at %d", size, needed)
		}
	}

	// If that vote did reach the disk, the next engine sends it.
	must.Get(0, os.WriteFile(walPath(cfg.Dir), whole, 0o600))
	must.Get(0, c.reload(cfg).chain.wal.rewrite(0))
	if !lostAt(needed) {
		t.Error("a vote that was taken up again is not missed")
	}
}
