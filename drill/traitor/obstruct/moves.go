package obstruct

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// A roundAttack is the colluders' attack on one round of consensus. Its methods are the moves that
// a strategy can make.
type roundAttack struct {
	*Obstructor
	height     int64
	round      int32
	random     *rand.Rand
	isProposer bool      // a colluder is the proposer
	honest     []int     // in the order of their next turns to propose
	began      time.Time // when the first honest server was heard to be in this round
	template   []byte    // a valid block for this height, if isProposer
}

func newRoundAttack(o *Obstructor, round position) *roundAttack {
	p := &roundAttack{Obstructor: o, height: round.height, round: round.round, began: time.Now(),
		random:     rand.New(rand.NewPCG(uint64(o.Seed), uint64(round.height)<<20+uint64(round.round)+1)),
		isProposer: o.proposer(round.height, round.round) == o.Self}
	for later := range int32(federation.Size) {
		if server := o.proposer(p.height, p.round+1+later); o.Keys[server] == nil {
			p.honest = append(p.honest, server)
		}
	}
	return p
}

func (p *roundAttack) run() {
	if p.isProposer && !p.waitUntil(p.findTemplate) || !p.await(cstypes.RoundStepPropose, p.honest...) {
		return
	}
	if p.Bloat != nil && p.Bloat() {
		fullBlock(p)
		return
	}
	choice := rand.New(rand.NewPCG(uint64(p.Seed), uint64(p.height)<<20))
	p.Strategies[choice.IntN(len(p.Strategies))].run(p)
}

// waitUntil waits for a condition on the Obstructor's state, and reports whether it came true.
func (p *roundAttack) waitUntil(done func() bool) bool {
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		p.mu.Lock()
		ok, over := done(), p.lastStarted.height > p.height
		p.mu.Unlock()
		if ok || over {
			return ok
		}
	}
	return false
}

// current reports whether the attack should go on: no honest server has begun a later round.
func (p *roundAttack) current() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lastStarted == position{height: p.height, round: p.round} && p.On()
}

// await waits until the servers have reached or passed a step of this round.
func (p *roundAttack) await(step cstypes.RoundStepType, servers ...int) bool {
	return p.waitUntil(func() bool {
		target := position{p.height, p.round, step}
		return !slices.ContainsFunc(servers, func(s int) bool { return p.positions[s].before(target) })
	})
}

func (p *roundAttack) findTemplate() bool {
	for round, seen := range p.proposals {
		if round.height == p.height && seen.parts.IsComplete() {
			p.template = must.Get(io.ReadAll(seen.parts.GetReader()))
			return true
		}
	}
	return false
}

// proposed waits for an honest proposer's block, and returns its ID.
func (p *roundAttack) proposed() (id types.BlockID) {
	p.waitUntil(func() bool {
		seen := p.proposals[position{height: p.height, round: p.round}]
		if seen != nil {
			id = seen.id
		}
		return seen != nil
	})
	return id
}

// block returns a valid block of our own, whose one statement is junk of about that size.
func (p *roundAttack) block(name string, size int) proposal {
	return p.blockOf(types.Txs{append(fmt.Append(nil, "?", name, p.round), make([]byte, size)...)})
}

func (p *roundAttack) blockOf(statements types.Txs) proposal {
	var pb cmtproto.Block
	if err := pb.Unmarshal(p.template); err != nil {
		panic(err)
	}
	block := must.Get(types.BlockFromProto(&pb))
	block.Data = types.Data{Txs: statements}
	block.DataHash = block.Data.Hash()
	parts := must.Get(block.MakePartSet(types.BlockPartSizeBytes))
	return proposal{types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}, parts}
}

var (
	nilBlock = types.BlockID{}
	// A vote for junkBlock counts towards "five of any kind". Unlike five votes for nilBlock, it
	// never ends a wait.
	junkBlock = types.BlockID{
		Hash: make([]byte, 32), PartSetHeader: types.PartSetHeader{Total: 1, Hash: make([]byte, 32)},
	}
)

func (p *roundAttack) send(channel byte, message p2p.Wrapper, to []int) {
	frame := newFrame(channel, encode(message))
	if !p.On() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, server := range to {
		select {
		case p.links[server] <- frame:
		default:
		}
	}
}

// announce sends a proposal without its block. It cites an earlier round's
// majority of prevotes, or with -1 none.
func (p *roundAttack) announce(id types.BlockID, cites int32, to ...int) {
	signed := types.NewProposal(p.height, p.round, cites, id).ToProto()
	signed.Signature = ed25519.Sign(p.Keys[p.Self], types.ProposalSignBytes(p.chainID, signed))
	p.send(consensus.DataChannel, &cmtcons.Proposal{Proposal: *signed}, to)
}

func (p *roundAttack) deliver(b proposal, to ...int) {
	for i := range int(b.parts.Total()) {
		part := must.Get(b.parts.GetPart(i).ToProto())
		p.send(consensus.DataChannel, &cmtcons.BlockPart{Height: p.height, Round: p.round, Part: *part}, to)
	}
}

func (p *roundAttack) propose(b proposal, cites int32, to ...int) {
	p.announce(b.id, cites, to...)
	p.deliver(b, to...)
}

// vote sends every colluder's vote.
func (p *roundAttack) vote(kind cmtproto.SignedMsgType, round int32, id types.BlockID, to ...int) {
	for i, server := range p.validators {
		if key := p.Keys[server]; key != nil {
			v := (&types.Vote{Type: kind, Height: p.height, Round: round, BlockID: id, Timestamp: p.began.UTC(),
				ValidatorAddress: p.address(server), ValidatorIndex: int32(i)}).ToProto()
			v.Signature = ed25519.Sign(key, types.VoteSignBytes(p.chainID, v))
			p.send(consensus.VoteChannel, &cmtcons.Vote{Vote: v}, to)
		}
	}
}

func (p *roundAttack) prevote(id types.BlockID, to ...int) {
	p.vote(cmtproto.PrevoteType, p.round, id, to...)
}

func (p *roundAttack) precommit(id types.BlockID, to ...int) {
	p.vote(cmtproto.PrecommitType, p.round, id, to...)
}

// revote sends second votes in both of the ways that can make them count: after
// a claim of a majority, and twice.
func (p *roundAttack) revote(kind cmtproto.SignedMsgType, id types.BlockID, to ...int) {
	majority := &cmtcons.VoteSetMaj23{Height: p.height, Round: p.round, Type: kind, BlockID: id.ToProto()}
	p.send(consensus.StateChannel, majority, to)
	p.vote(kind, p.round, id, to...)
	p.vote(kind, p.round, id, to...)
}

// timeout returns the length of a timeout in this round. It is first milliseconds in round 0, and
// grows by growth in each round.
func (p *roundAttack) timeout(first, growth int) time.Duration {
	return time.Duration(first+growth*int(p.round)) * time.Millisecond
}

// randomUpTo returns a random duration below d.
func (p *roundAttack) randomUpTo(d time.Duration) time.Duration {
	return time.Duration(p.random.Int64N(int64(d)))
}
