package obstruct

import (
	"slices"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A Strategy is what the colluders do in every round of one height.
type Strategy struct {
	Name string
	run  func(*roundAttack)
}

// The strategies, each described at its function.
var (
	SplitLock  = Strategy{"split-lock", splitLock}
	LateLock   = Strategy{"late-lock", func(p *roundAttack) { lateLock(p, p.timeout(200, 50)) }}
	LastLock   = Strategy{"last-lock", func(p *roundAttack) { lateLock(p, p.timeout(400, 100)) }}
	LoneCommit = Strategy{"lone-commit", loneCommit}
	Dawdle     = Strategy{"dawdle", dawdle}
	Random     = Strategy{"random", random}
	Medley     = Strategy{"medley", medley}

	All = []Strategy{SplitLock, LateLock, LastLock, LoneCommit, Dawdle, Random, Medley}
)

// large is the size of a block that honest servers are slow to pass on.
const large = 60 << 10

// splitLock could stop the log for good when the log waited 100 + 50r ms for prevotes and 20 + 50r
// ms for precommits in round r, and used only CometBFT's own gossip.
//
// In each of their turns the colluders lock one honest server, at the last instant, on a block that
// the other servers never learn has a majority. Honest proposals then get four prevotes. The victim
// is the server whose turn is furthest off. Before that turn comes, the other colluder locks a
// second victim on a newer block.
func splitLock(p *roundAttack) {
	if !p.isProposer {
		return
	}
	a, others, victim := p.block("a", 0), p.honest[:4], p.honest[4]
	p.prevote(nilBlock, p.honest...) // so that nobody passes on their second prevotes
	if p.round == 0 {
		p.propose(p.block("b", 0), -1, p.honest[0])
		p.propose(a, -1, p.honest[1:]...)
		time.Sleep(p.RTT/2 + 70*time.Millisecond)
	} else {
		p.propose(a, p.round-1, victim) // cites a round with no majority, so the victim waits
		p.propose(a, -1, others...)
		p.await(cstypes.RoundStepPrecommit, others...)
		time.Sleep(20 * time.Millisecond)
		p.precommit(junkBlock, p.honest...)
		time.Sleep(p.timeout(20, 50) - 15*time.Millisecond)
	}
	p.revote(cmtproto.PrevoteType, a.id, victim)
}

// lateLock is splitLock against the log's present rules. The victim is kept from precommitting. It
// is shown the majority just under last after its fifth precommit: when it can last lock, or when
// the round ends. The next proposer lacks the block.
func lateLock(p *roundAttack, last time.Duration) {
	if !p.isProposer {
		return
	}
	a, others, victim := p.block("a", p.random.IntN(2)*large), p.honest[:4], p.honest[4]
	p.announce(junkBlock, -1, victim) // a block that never comes
	p.propose(p.block("b", 0), -1, p.honest[0])
	p.propose(a, -1, p.honest[1:4]...)
	p.prevote(nilBlock, p.honest...)
	p.await(cstypes.RoundStepPrevoteWait, others...)
	time.Sleep(p.timeout(200, 50) - p.RTT/2) // to arrive with the others' precommits
	p.precommit(junkBlock, p.honest...)
	time.Sleep(last - 10*time.Millisecond - p.randomUpTo(30*time.Millisecond))
	p.revote(cmtproto.PrevoteType, a.id, victim)
	p.deliver(a, victim)
}

// rushHonestRound tries to make an honest proposer's round fail. Three servers are helped to
// precommit early, and the other two have their timeouts started early.
func rushHonestRound(p *roundAttack) {
	p.precommit(junkBlock, p.honest...)
	shuffled := slices.Clone(p.honest)
	p.random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	p.prevote(nilBlock, shuffled[3:]...)
	p.prevote(p.proposed(), shuffled[:3]...)
}

// loneCommit has three servers precommit a block, and later shows the five precommits to one server
// alone, which may not have the block. Unless that server passes them on, the other four can decide
// nothing.
func loneCommit(p *roundAttack) {
	if !p.isProposer {
		return
	}
	a := p.block("a", p.random.IntN(2)*large)
	p.precommit(junkBlock, p.honest...)
	p.prevote(nilBlock, p.honest[:2]...)
	p.prevote(a.id, p.honest[2:]...)
	p.propose(p.block("b", 0), -1, p.honest[:2]...)
	p.propose(a, -1, p.honest[2:]...)
	p.await(cstypes.RoundStepPrecommit, p.honest[2:]...)
	time.Sleep(p.randomUpTo(p.timeout(800, 200)))
	p.revote(cmtproto.PrecommitType, a.id, p.honest[p.random.IntN(len(p.honest))])
}

// dawdle makes every timeout of the colluders' rounds run its full length. Two proposals at the
// last moment split the prevotes, and the colluders cast no vote that would help.
func dawdle(p *roundAttack) {
	if !p.isProposer {
		rushHonestRound(p)
		return
	}
	time.Sleep(time.Until(p.began.Add(p.timeout(500, 200) - p.RTT - 40*time.Millisecond)))
	p.propose(p.block("a", 0), -1, p.honest[:3]...)
	p.propose(p.block("b", 0), -1, p.honest[3:]...)
}

// medley plays a random strategy in each round, under a flood of second votes whose signatures
// every honest server has to check.
func medley(p *roundAttack) {
	go func() {
		for n := byte(0); p.current(); n++ {
			id := junkBlock
			id.Hash = slices.Repeat([]byte{n}, 32)
			p.vote(cmtproto.PrevoteType, max(0, p.round-1), id, p.honest...)
			time.Sleep(2 * time.Millisecond)
		}
	}()
	strategies := []Strategy{SplitLock, LateLock, LastLock, LoneCommit, Dawdle, Dawdle, Random}
	strategies[p.random.IntN(len(strategies))].run(p)
}

// random sends each honest server its own few messages, each at a random time or
// step: any of two proposals, votes for anything, and votes and news of rounds
// that have not begun.
func random(p *roundAttack) {
	var blocks []proposal
	ids := []types.BlockID{nilBlock, junkBlock}
	if p.isProposer {
		blocks = []proposal{p.block("a", 0), p.block("b", p.random.IntN(2)*large)}
		ids = append(ids, blocks[0].id, blocks[0].id, blocks[0].id, blocks[1].id)
	} else {
		id := p.proposed()
		ids = append(ids, id, id)
	}
	for _, to := range p.honest {
		if p.isProposer {
			b, cites := blocks[p.random.IntN(4)/3], max(-1, p.random.Int32N(2*p.round+2)-p.round-2)
			p.scheduleMoves(to, func() { p.announce(b.id, cites, to) }, func() { p.deliver(b, to) })
		}
		for range 2 + p.random.IntN(5) {
			id := ids[p.random.IntN(len(ids))]
			kind := []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType}[p.random.IntN(2)]
			future := p.round + []int32{1, 2, 7, 1000}[p.random.IntN(4)]
			switch move := p.random.IntN(12); {
			case move < 5:
				p.scheduleMoves(to, func() { p.vote(kind, p.round, id, to) })
			case move < 9:
				p.scheduleMoves(to, func() { p.revote(kind, id, to) })
			case move < 11:
				p.scheduleMoves(to, func() { p.vote(kind, future, id, to) })
			default:
				p.scheduleMoves(to, func() {
					news := &cmtcons.NewRoundStep{
						Height: p.height, Round: future, Step: uint32(cstypes.RoundStepPropose),
					}
					p.send(consensus.StateChannel, news, []int{to})
				})
			}
		}
	}
}

// scheduleMoves makes moves in order, starting when a server reaches a random step.
// Before each there may be a random wait.
func (p *roundAttack) scheduleMoves(server int, moves ...func()) {
	steps := []cstypes.RoundStepType{cstypes.RoundStepPropose, cstypes.RoundStepPropose, cstypes.RoundStepPropose,
		cstypes.RoundStepPrevote, cstypes.RoundStepPrecommit}
	step := steps[p.random.IntN(len(steps))]
	var waits []time.Duration
	for range moves {
		waits = append(waits, time.Duration(p.random.IntN(2))*p.randomUpTo(p.timeout(500, 200)))
	}
	go func() {
		p.await(step, server)
		for i, move := range moves {
			time.Sleep(waits[i])
			move()
		}
	}()
}
