package order

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

const (
	prevote   = cmtproto.PrevoteType
	precommit = cmtproto.PrecommitType
)

// A singleEngine is one real engine at height 1, to which a test speaks for the other
// servers. It is in a round so late that no timeout ends while the test lasts.
// Servers 1 and 2 lie, and 1 is the proposer.
type singleEngine struct {
	*cluster
	log           *Log
	e             *engine
	links         [servers]*link
	round         int32
	doubleSigners chan int
}

func newSingleEngine(t *testing.T, self int) *singleEngine {
	s := &singleEngine{cluster: newCluster(t, 0), doubleSigners: make(chan int, 100)}
	cfg := s.configs[self-1]
	cfg.Dial = unreachable
	cfg.SignedTwice = func(server int) { s.doubleSigners <- server }
	s.log = must.Get(New(cfg, &testApp{cluster: s.cluster, applied: map[[32]byte]bool{}}))
	if err := s.log.chain.load(); err != nil {
		t.Fatal(err)
	}
	s.startEngine()
	t.Cleanup(func() { s.e.stop() })
	s.round = 300*servers + s.log.chain.validatorIndex(1)
	s.vote(prevote, s.round-1, types.BlockID{}, 1, 2, 3, 4, 5)
	s.vote(precommit, s.round-1, types.BlockID{}, 1, 2, 3, 4, 5)
	s.until("five prevotes for nothing to cut their round short", func(now *cstypes.RoundState) bool { return now.Round == s.round })
	return s
}

func (s *singleEngine) startEngine() {
	s.e = must.Get(s.log.startEngine(s.t.Context()))
	for i := range s.links {
		s.links[i] = newLink(s.e.network, i+1, nil)
		s.e.reactor.InitPeer(s.links[i])
	}
}

func (s *singleEngine) until(what string, done func(*cstypes.RoundState) bool) {
	s.t.Helper()
	s.await(what, func() bool { return done(s.e.state.GetRoundState()) })
}

func (s *singleEngine) deliver(from int, channel byte, message p2p.Wrapper) {
	if err := s.links[from-1].receive(channel, consensusFrame(p2p.Envelope{Message: message})[4:]); err != nil {
		s.t.Fatal(err)
	}
}

func (s *singleEngine) vote(kind cmtproto.SignedMsgType, round int32, id types.BlockID, from ...int) {
	for _, server := range from {
		i := s.log.chain.validatorIndex(server)
		v := (&types.Vote{Type: kind, Height: 1, Round: round, BlockID: id, Timestamp: time.Unix(2, 0).UTC(),
			ValidatorAddress: s.log.chain.validators.Validators[i].Address, ValidatorIndex: i}).ToProto()
		v.Signature = ed25519.Sign(testKey(server), types.VoteSignBytes(s.log.chain.chainID, v))
		s.deliver(server, consensus.VoteChannel, &cmtcons.Vote{Vote: v})
	}
}

// revote has the liars vote again, in every way that might make it count.
func (s *singleEngine) revote(kind cmtproto.SignedMsgType, id types.BlockID, times int) {
	s.deliver(1, consensus.StateChannel, &cmtcons.VoteSetMaj23{Height: 1, Round: s.round, Type: kind, BlockID: id.ToProto()})
	for range times {
		s.vote(kind, s.round, id, 1, 2)
	}
}

// block returns one of seven valid blocks.
func (s *singleEngine) block(n int) (types.BlockID, *types.PartSet) {
	c := s.log.chain
	block := must.Get(must.Get(newChain(c.cfg, nil)).state.MakeBlock(1, nil, &types.Commit{}, nil, c.validators.Validators[n].Address))
	parts := must.Get(block.MakePartSet(types.BlockPartSizeBytes))
	return types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}, parts
}

func (s *singleEngine) sendProposal(id types.BlockID, signer int) {
	p := types.NewProposal(1, s.round, -1, id).ToProto()
	p.Signature = ed25519.Sign(testKey(signer), types.ProposalSignBytes(s.log.chain.chainID, p))
	s.deliver(signer, consensus.DataChannel, &cmtcons.Proposal{Proposal: *p})
}

// propose returns once the engine has prevoted for the block.
func (s *singleEngine) propose(n int) types.BlockID {
	id, parts := s.block(n)
	s.sendProposal(id, 1)
	s.deliver(1, consensus.DataChannel, &cmtcons.BlockPart{Height: 1, Round: s.round, Part: *must.Get(parts.GetPart(0).ToProto())})
	s.until("a prevote", func(now *cstypes.RoundState) bool {
		return now.Votes.Prevotes(s.round).GetByIndex(s.e.network.validatorIndex) != nil
	})
	return id
}

// lock has the engine lock on a majority that needs the liars' second prevotes.
func (s *singleEngine) lock() types.BlockID {
	id := s.propose(0)
	s.vote(prevote, s.round, types.BlockID{}, 1, 2)
	s.vote(prevote, s.round, id, 3, 4)
	s.revote(prevote, id, 2)
	s.until("a precommit for the block", func(now *cstypes.RoundState) bool {
		own := now.Votes.Precommits(s.round).GetByIndex(s.e.network.validatorIndex)
		return own != nil && own.BlockID.Equals(id)
	})
	return id
}

// gossipTo passes to another engine what gossipMajorities sends. CometBFT's own gossip does not run
// between the two, and nothing comes back.
func (s *singleEngine) gossipTo(other *singleEngine) {
	to := other.log.cfg.Self
	s.deliver(to, consensus.StateChannel, &cmtcons.NewRoundStep{Height: 1, Round: s.round, Step: uint32(cstypes.RoundStepPrevote), LastCommitRound: -1})
	out, in := s.links[to-1], other.links[s.log.cfg.Self-1]
	s.e.network.mu.Lock()
	s.e.network.links[to-1] = out
	s.e.network.mu.Unlock()
	go func() {
		for {
			select {
			case next := <-out.priority:
				frame := next()
				in.receive(frame[0], frame[4:])
			case <-out.ctx.Done():
				return
			}
		}
	}()
}

// A server that forgot its lock could help two liars to decide a second block.
func TestALockOutlivesARestart(t *testing.T) {
	t.Parallel()
	s := newSingleEngine(t, 7)
	id := s.lock()
	s.restart(func() {})
	s.wantLock(id)
	if !s.e.state.GetRoundState().LockedBlock.HashesTo(id.Hash) {
		t.Error("precommitted a block, and is not locked on it after a restart")
	}
}

func TestALockIsGossipedWithItsBlock(t *testing.T) {
	t.Parallel()
	victim, decoy := newSingleEngine(t, 7), newSingleEngine(t, 6)
	decoy.propose(1)
	decoy.vote(prevote, decoy.round, types.BlockID{}, 1, 2)
	id := victim.lock()
	victim.vote(precommit, victim.round, types.BlockID{}, 1, 2, 3, 4)
	victim.gossipTo(decoy)
	decoy.until("the other to take the block for its next proposal", func(now *cstypes.RoundState) bool { return now.ValidBlock.HashesTo(id.Hash) })
}

func TestACommitIsGossiped(t *testing.T) {
	t.Parallel()
	for name, block := range map[string]int{"by one that has applied it": 0, "by one that lacks the block": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lone, other := newSingleEngine(t, 7), newSingleEngine(t, 6)
			id := other.propose(0)
			other.vote(precommit, other.round, types.BlockID{}, 1, 2)
			lone.propose(block)
			lone.vote(precommit, lone.round, id, 1, 2, 3, 4, 5)
			lone.until("the commit", func(now *cstypes.RoundState) bool {
				return now.Height == 2 || now.Step == cstypes.RoundStepCommit && block == 1
			})
			lone.gossipTo(other)
			other.until("the other to decide", func(now *cstypes.RoundState) bool { return now.Height == 2 })
		})
	}
}

func TestMajoritiesFromOtherRoundsCount(t *testing.T) {
	t.Parallel()
	s := newSingleEngine(t, 7)
	id := s.lock()
	// In these rounds the engine must not propose, or its own prevote would make it look again.
	skip := func(id, fifth types.BlockID) *cstypes.RoundState {
		if s.round++; s.round%servers == s.e.network.validatorIndex {
			s.round++
		}
		s.vote(prevote, s.round, id, 1, 2, 3, 4)
		s.vote(prevote, s.round, fifth, 5)
		s.until("the next round", func(now *cstypes.RoundState) bool { return now.Round == s.round })
		return s.e.state.GetRoundState()
	}
	skip(id, id)
	relocked := s.round
	s.vote(precommit, relocked, types.BlockID{}, 1, 2, 3, 4, 5)
	if now := skip(types.BlockID{}, id); now.LockedRound != relocked || now.ValidRound != relocked {
		t.Errorf("locked in round %d, and would cite round %d; want %d for both", now.LockedRound, now.ValidRound, relocked)
	}
	if skip(types.BlockID{}, types.BlockID{}).LockedBlock != nil {
		t.Error("is still locked after five prevotes for nothing in a later round")
	}
}

// Every vote that counts is announced to six peers, so a liar must not be able to
// have as many count as it likes.
func TestSecondVotesCountOnlyNearAMajority(t *testing.T) {
	t.Parallel()
	s := newSingleEngine(t, 7)
	id := s.propose(0)
	s.vote(prevote, s.round, types.BlockID{}, 1, 2)
	s.vote(prevote, s.round, id, 3)
	s.revote(prevote, id, majorityRepeats)
	s.vote(prevote, s.round, types.BlockID{}, 4)
	s.until("the last vote", func(now *cstypes.RoundState) bool {
		return now.Votes.Prevotes(s.round).GetByIndex(s.log.chain.validatorIndex(4)) != nil
	})
	if s.e.state.GetRoundState().Votes.Prevotes(s.round).BitArrayByBlockID(id).GetIndex(int(s.log.chain.validatorIndex(1))) {
		t.Error("counted a second prevote for a block that only two had prevoted for")
	}
	if len(s.doubleSigners) != 2 || <-s.doubleSigners != 1 || <-s.doubleSigners != 2 {
		t.Error("did not name each of the two liars once")
	}
}

func TestTwoProposalsNameTheProposer(t *testing.T) {
	t.Parallel()
	s := newSingleEngine(t, 7)
	second, _ := s.block(1)
	s.sendProposal(s.propose(0), 1)
	if s.sendProposal(second, 2); len(s.doubleSigners) > 0 {
		t.Fatal("named a server for repeating itself, or for what another signed")
	}
	if s.sendProposal(second, 1); len(s.doubleSigners) != 1 || <-s.doubleSigners != 1 {
		t.Error("did not name the proposer")
	}
}

func TestALockComesAtHalfTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ticker := newTicker[timeout](nil, nil, nil)
		began, wait := time.Now(), engineConfig().Precommit(3)
		ticker.ScheduleTimeout(timeout{wait, 1, 3, cstypes.RoundStepPrecommitWait})
		var steps []cstypes.RoundStepType
		for _, due := range []time.Duration{roundTripTimeout + 3*roundTripDelta, 2 * (roundTripTimeout + 3*roundTripDelta)} {
			if steps = append(steps, (<-ticker.Chan()).Step); time.Since(began) != due {
				t.Fatalf("timeout %d came after %v, not %v", len(steps), time.Since(began), due)
			}
		}
		if !slices.Equal(steps, []cstypes.RoundStepType{cstypes.RoundStepPrevoteWait, cstypes.RoundStepPrecommitWait}) {
			t.Errorf("the timeouts were %v", steps)
		}
	})
}

// The engine has no proposal, and would wait for one until the round ends.
func TestEnginePrecommitsAtHalfTime(t *testing.T) {
	t.Parallel()
	s := newSingleEngine(t, 7)
	s.e.expireEarly(timeout{0, 1, s.round, cstypes.RoundStepPrevoteWait})
	s.until("a precommit in the same round", func(now *cstypes.RoundState) bool {
		return now.Round == s.round && now.Votes.Precommits(s.round).GetByIndex(s.e.network.validatorIndex) != nil
	})
}

// The engine asks for these pauses by the wall clock, which has just been set back an hour.
func TestAClockThatIsSetBackDoesNotDelayTheNextHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ticker := newTicker[timeout](nil, func() bool { return false }, nil)
		for _, step := range []cstypes.RoundStepType{cstypes.RoundStepNewHeight, cstypes.RoundStepNewRound} {
			began := time.Now()
			ticker.ScheduleTimeout(timeout{time.Hour, 1, 0, step})
			if <-ticker.Chan(); time.Since(began) > idleInterval {
				t.Errorf("%v took %v", step, time.Since(began))
			}
		}
	})
}

// The ticker's lock stands for a processor that the server does not get.
func TestATimeoutLeavesOutTheTimeWithoutAProcessor(t *testing.T) {
	t.Parallel()
	const wait = 300 * time.Millisecond
	ticker := newTicker[timeout](nil, nil, nil)
	ticker.mu.Lock()
	ticker.set(timeout{wait, 1, 0, cstypes.RoundStepPrevoteWait})
	time.Sleep(wait)
	began := time.Now()
	ticker.mu.Unlock()
	if <-ticker.Chan(); time.Since(began) < wait-timerStep {
		t.Errorf("it gave the others only %v", time.Since(began))
	}
}
