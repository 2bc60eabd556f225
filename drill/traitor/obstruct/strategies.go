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
	play func(*play)
}

// The strategies, each described at its function.
var (
	SplitLock  = Strategy{"split-lock", splitLock}
	LateLock   = Strategy{"late-lock", func(p *play) { lateLock(p, p.timeout(200, 50)) }}
	LastLock   = Strategy{"last-lock", func(p *play) { lateLock(p, p.timeout(400, 100)) }}
	LoneCommit = Strategy{"lone-commit", loneCommit}
	Dawdle     = Strategy{"dawdle", dawdle}
	Random     = Strategy{"random", random}
	Medley     = Strategy{"medley", medley}

	All = []Strategy{SplitLock, LateLock, LastLock, LoneCommit, Dawdle, Random, Medley}
)

// large is the size of a block that honest servers are slow to pass on.
const large = 60 << 10

// splitLock stopped the log for good when it waited 100 + 50r ms for prevotes and
// 20 + 50r for precommits, and kept to CometBFT's own gossip.
//
// In each of their turns the colluders lock one honest server, at the last
// instant, on a block that the others never learn has a majority. Honest
// proposals then get four prevotes. The victim is the one whose turn is furthest
// off, and before it comes the other colluder locks another on a newer block.
func splitLock(p *play) {
	if !p.ours {
		return
	}
	a, others, victim := p.block("a", 0), p.honest[:4], p.honest[4]
	p.prevote(nothing, p.honest...) // so that nobody passes on their second prevotes
	if p.round == 0 {
		p.propose(p.block("b", 0), -1, p.honest[0])
		p.propose(a, -1, p.honest[1:]...)
		time.Sleep(p.RTT/2 + 70*time.Millisecond)
	} else {
		p.propose(a, p.round-1, victim) // cites a round with no majority, so the victim waits
		p.propose(a, -1, others...)
		p.await(cstypes.RoundStepPrecommit, others...)
		time.Sleep(20 * time.Millisecond)
		p.precommit(junk, p.honest...)
		time.Sleep(p.timeout(20, 50) - 15*time.Millisecond)
	}
	p.revote(cmtproto.PrevoteType, a.id, victim)
}

// lateLock is splitLock against the rules as they are. The victim is kept from
// precommitting, and is shown the majority almost that long after its fifth
// precommit: when it can last lock, or when the round ends. The next to propose
// lacks the block.
func lateLock(p *play, last time.Duration) {
	if !p.ours {
		return
	}
	a, others, victim := p.block("a", p.random.IntN(2)*large), p.honest[:4], p.honest[4]
	p.announce(junk, -1, victim) // a block that never comes
	p.propose(p.block("b", 0), -1, p.honest[0])
	p.propose(a, -1, p.honest[1:4]...)
	p.prevote(nothing, p.honest...)
	p.await(cstypes.RoundStepPrevoteWait, others...)
	time.Sleep(p.timeout(200, 50) - p.RTT/2) // to arrive with the others' precommits
	p.precommit(junk, p.honest...)
	time.Sleep(last - 10*time.Millisecond - p.upTo(30*time.Millisecond))
	p.revote(cmtproto.PrevoteType, a.id, victim)
	p.deliver(a, victim)
}

// hurry tries to spoil an honest proposer's round. Three servers are helped to
// precommit early, and the other two have their timeouts started early.
func hurry(p *play) {
	p.precommit(junk, p.honest...)
	shuffled := slices.Clone(p.honest)
	p.random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	p.prevote(nothing, shuffled[3:]...)
	p.prevote(p.proposed(), shuffled[:3]...)
}

// loneCommit has three servers precommit a block, and later shows the five
// precommits to one server alone, which may not have the block. If that one is
// left to itself, the other four can decide nothing.
func loneCommit(p *play) {
	if !p.ours {
		return
	}
	a := p.block("a", p.random.IntN(2)*large)
	p.precommit(junk, p.honest...)
	p.prevote(nothing, p.honest[:2]...)
	p.prevote(a.id, p.honest[2:]...)
	p.propose(p.block("b", 0), -1, p.honest[:2]...)
	p.propose(a, -1, p.honest[2:]...)
	p.await(cstypes.RoundStepPrecommit, p.honest[2:]...)
	time.Sleep(p.upTo(p.timeout(800, 200)))
	p.revote(cmtproto.PrecommitType, a.id, p.honest[p.random.IntN(len(p.honest))])
}

// dawdle makes every timeout of the colluders' rounds run its full length: two
// proposals at the last moment split the prevotes, and no vote of theirs helps.
func dawdle(p *play) {
	if !p.ours {
		hurry(p)
		return
	}
	time.Sleep(time.Until(p.began.Add(p.timeout(500, 200) - p.RTT - 40*time.Millisecond)))
	p.propose(p.block("a", 0), -1, p.honest[:3]...)
	p.propose(p.block("b", 0), -1, p.honest[3:]...)
}

// medley plays another strategy in each round, under a flood of second votes whose
// signatures every honest server has to check.
func medley(p *play) {
	go func() {
		for n := byte(0); p.current(); n++ {
			id := junk
			id.Hash = slices.Repeat([]byte{n}, 32)
			p.vote(cmtproto.PrevoteType, max(0, p.round-1), id, p.honest...)
			time.Sleep(2 * time.Millisecond)
		}
	}()
	strategies := []Strategy{SplitLock, LateLock, LastLock, LoneCommit, Dawdle, Dawdle, Random}
	strategies[p.random.IntN(len(strategies))].play(p)
}

// random sends each honest server its own few messages, each at a random time or
// step: any of two proposals, votes for anything, and votes and news of rounds
// that have not begun.
func random(p *play) {
	var blocks []proposal
	ids := []types.BlockID{nothing, junk}
	if p.ours {
		blocks = []proposal{p.block("a", 0), p.block("b", p.random.IntN(2)*large)}
		ids = append(ids, blocks[0].id, blocks[0].id, blocks[0].id, blocks[1].id)
	} else {
		id := p.proposed()
		ids = append(ids, id, id)
	}
	for _, to := range p.honest {
		if p.ours {
			b, cites := blocks[p.random.IntN(4)/3], max(-1, p.random.Int32N(2*p.round+2)-p.round-2)
			p.sometime(to, func() { p.announce(b.id, cites, to) }, func() { p.deliver(b, to) })
		}
		for range 2 + p.random.IntN(5) {
			id := ids[p.random.IntN(len(ids))]
			kind := []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType}[p.random.IntN(2)]
			unbegun := p.round + []int32{1, 2, 7, 1000}[p.random.IntN(4)]
			switch move := p.random.IntN(12); {
			case move < 5:
				p.sometime(to, func() { p.vote(kind, p.round, id, to) })
			case move < 9:
				p.sometime(to, func() { p.revote(kind, id, to) })
			case move < 11:
				p.sometime(to, func() { p.vote(kind, unbegun, id, to) })
			default:
				p.sometime(to, func() {
					p.send(consensus.StateChannel, &cmtcons.NewRoundStep{Height: p.height, Round: unbegun, Step: uint32(cstypes.RoundStepPropose)}, []int{to})
				})
			}
		}
	}
}

// sometime makes moves in order, starting when a server reaches a random step.
// Before each there may be a random wait.
func (p *play) sometime(server int, moves ...func()) {
	steps := []cstypes.RoundStepType{cstypes.RoundStepPropose, cstypes.RoundStepPropose, cstypes.RoundStepPropose,
		cstypes.RoundStepPrevote, cstypes.RoundStepPrecommit}
	step := steps[p.random.IntN(len(steps))]
	var waits []time.Duration
	for range moves {
		waits = append(waits, time.Duration(p.random.IntN(2))*p.upTo(p.timeout(500, 200)))
	}
	go func() {
		p.await(step, server)
		for i, move := range moves {
			time.Sleep(waits[i])
			move()
		}
	}()
}
