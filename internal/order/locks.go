package order

import (
	"cmp"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// A server that sees five prevotes for a block locks on it, and prevotes for
// nothing else until it sees five for something else in a later round. So five
// honest servers decide only if their proposer knows of the newest lock. Left to
// itself the engine lets two liars hide one lock after another, for ever.
//
// Three things stop that:
//
//  1. A server decides whether to lock at least one round trip before it ends a
//     round (ticker.go).
//  2. It shows every majority that it knows of to all the others at once, with
//     the block if it has locked ([engine.remind]).
//  3. It counts a liar's second vote if that is part of a majority
//     ([engine.ReportConflictingVotes]), and acts on majorities that it
//     learnt of out of turn ([engine.settle]).
//
// None of them does anything while blocks are decided in their first round. The
// exact rules and the argument are in docs/protocol.md, "When a round
// of voting fails".

// showings is how often a majority's prevotes are sent, so that all five count.
// The first showing brings the three honest ones, at the second the engine makes
// room for the liars', and the third fills it.
const showings = 3

// A told is what a peer has been reminded of, on one link and at one height.
type told struct {
	height   int64
	commit   bool
	majority map[int32]bool // by round; true if the block went with it
}

// remind runs until the engine stops. It works from the engine's state and not
// from its events, so that a new link or a restart needs no case of its own.
func (e *engine) remind() {
	for wait.Sleep(e.ctx, gossipInterval) {
		now := e.state.GetRoundState()
		for _, l := range e.network.live() {
			peer := l.state.GetRoundState()
			if l.told.height != peer.Height {
				l.told = told{height: peer.Height, majority: map[int32]bool{}}
			}
			if peer.Height == now.Height && (now.Round > 0 || now.TriggeredTimeoutPrecommit) {
				l.showPrevotes(now, peer.Round)
			}
			if !l.told.commit {
				l.showCommit(cmp.Or(e.network.prefix.overdue(peer.Height), unapplied(now, peer.Height)))
			}
		}
		// After five prevotes for nothing there is no lock to wait for. This is how
		// the turn of a crashed proposer ends.
		if id, ok := now.Votes.Prevotes(now.Round).TwoThirdsMajority(); ok && id.IsZero() && now.TriggeredTimeoutPrecommit {
			e.hasten(timeout{Height: now.Height, Round: now.Round, Step: cstypes.RoundStepPrecommitWait})
		}
	}
}

// showPrevotes sends the newest majority of prevotes that the peer has not had
// from us, among the rounds for which it keeps votes.
func (l *link) showPrevotes(now *cstypes.RoundState, peerRound int32) {
	for round := min(now.Round, peerRound) + 1; round >= 0; round-- {
		prevotes := now.Votes.Prevotes(round)
		id, ok := prevotes.TwoThirdsMajority()
		withBlock := now.LockedRound == round && peerRound == round
		if hadBlock, had := l.told.majority[round]; !ok || had && (hadBlock || !withBlock) {
			continue
		}
		l.told.majority[round] = withBlock
		var votes []*types.Vote
		for i := range int32(servers) {
			if v := prevotes.GetByIndex(i); v != nil && v.BlockID.Equals(id) {
				votes = append(votes, v)
			}
		}
		for range showings {
			l.sendVotes(votes)
		}
		// At most two servers did not prevote for the block, and so may lack it.
		if withBlock && !prevotes.BitArrayByBlockID(id).GetIndex(int(l.network.prefix.index(l.server))) {
			for i := range int(now.LockedBlockParts.Total()) {
				part := must.Get(now.LockedBlockParts.GetPart(i).ToProto())
				l.send(consensus.DataChannel, &cmtcons.BlockPart{Height: now.Height, Round: round, Part: *part})
			}
		}
		return
	}
}

// showCommit sends the precommits that decided the peer's height, if there are any.
func (l *link) showCommit(commit *types.Commit) {
	if commit == nil {
		return
	}
	l.told.commit = true
	l.send(consensus.StateChannel, &cmtcons.VoteSetMaj23{Height: commit.Height, Round: commit.Round,
		Type: cmtproto.PrecommitType, BlockID: commit.BlockID.ToProto()})
	var votes []*types.Vote
	for i, s := range commit.Signatures {
		if s.BlockIDFlag == types.BlockIDFlagCommit {
			votes = append(votes, commit.GetVote(int32(i)))
		}
	}
	l.sendVotes(votes)
}

func (l *link) sendVotes(votes []*types.Vote) {
	for _, v := range votes {
		l.send(consensus.VoteChannel, &cmtcons.Vote{Vote: v.ToProto()})
	}
}

func (l *link) send(channel byte, message p2p.Wrapper) {
	l.insist(lazy(p2p.Envelope{ChannelID: channel, Message: message}))
}

// overdue returns the commit of a block that a peer should have had by now.
func (c *prefix) overdue(height int64) *types.Commit {
	head := c.head()
	if height == head.height && time.Since(head.at) > tripAllowance {
		return head.commit
	} else if d := c.block(height); d != nil && height < head.height {
		return d.commit
	}
	return nil
}

// unapplied returns a commit for which the engine still lacks the block. Those
// who have the block serve it only once they know that it is decided.
func unapplied(now *cstypes.RoundState, height int64) *types.Commit {
	for round := int32(0); round <= now.Round && height == now.Height; round++ {
		precommits := now.Votes.Precommits(round)
		if id, ok := precommits.TwoThirdsMajority(); ok && !id.IsZero() {
			return precommits.MakeExtendedCommit(types.ABCIParams{}).ToCommit()
		}
	}
	return nil
}

// ReportConflictingVotes is called on the engine's goroutine, when it has been
// sent a server's second vote of one kind in one round, with a good signature.
//
// The engine counts such a vote only for a block that a peer has claimed a
// majority for, and it keeps no claim in its write-ahead log. A lock that rested
// on one would be lost in a restart. So the links drop claims about prevotes,
// and we make our own, by a rule that gives the same result in a replay.
func (e *engine) ReportConflictingVotes(_, second *types.Vote) {
	e.signedTwice(e.network.prefix.serverAt(second.ValidatorIndex), second.Height)
	if second.Type != cmtproto.PrevoteType {
		return
	}
	prevotes, voters := e.state.Votes.Prevotes(second.Round), 0
	for i, bits := 0, prevotes.BitArrayByBlockID(second.BlockID); i < servers; i++ {
		if bits.GetIndex(i) {
			voters++
		}
	}
	if voters >= quorum-faulty {
		prevotes.SetPeerMaj23(types.P2PID("self "+second.BlockID.Key()), second.BlockID)
	}
}

// settle runs on the engine's goroutine as a round begins. The engine looks at a
// majority only when a vote is added to it, and overlooks it if it is then in an
// earlier round, or locked on a block that was not proposed again. These are its
// own two rules, applied once more.
func (e *engine) settle() {
	s := &e.state.RoundState
	for round := s.LockedRound + 1; s.LockedBlock != nil && round <= s.Round; round++ {
		if id, ok := s.Votes.Prevotes(round).TwoThirdsMajority(); ok && !s.LockedBlock.HashesTo(id.Hash) {
			s.LockedRound, s.LockedBlock, s.LockedBlockParts = -1, nil, nil
		}
	}
	if s.LockedRound > s.ValidRound {
		s.ValidRound, s.ValidBlock, s.ValidBlockParts = s.LockedRound, s.LockedBlock, s.LockedBlockParts
	}
}

// compare names the proposer if p is not the proposal that we hold for its round.
// Each server passes on the first that it gets, so two soon meet.
func (e *engine) compare(p *cmtproto.Proposal) {
	now := e.state.GetRoundState()
	other, err := types.ProposalFromProto(p)
	first := now.Proposal
	if err != nil || first == nil || first.Height != other.Height || first.Round != other.Round ||
		first.POLRound == other.POLRound && first.BlockID.Equals(other.BlockID) {
		return
	}
	if key := now.Validators.GetProposer().PubKey; key.VerifySignature(types.ProposalSignBytes(e.network.prefix.id, p), p.Signature) {
		e.signedTwice(e.network.cfg.server(key.Bytes()), p.Height)
	}
}

// signedTwice names a server, once for each height.
func (e *engine) signedTwice(server int, height int64) {
	if server != e.network.cfg.Self && e.named[server-1].Swap(height) != height {
		e.network.cfg.SignedTwice(server)
	}
}
