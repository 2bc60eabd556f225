package order

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

func TestALargeBlockSoonGetsTimeAndLiarsGetNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for scale, waits := range map[int][]time.Duration{1: {500, 700, 900, 1100}, MaxScale: {800, 1000, 2100, 3500, 6100, 11_100, 11_300}} {
			ticker := newTicker[timeout](nil, func() bool { return false }, func() {})
			ticker.scale = scale
			for round, want := range waits {
				began := time.Now()
				ticker.ScheduleTimeout(timeout{engineConfig().Propose(int32(round)), 1, int32(round), cstypes.RoundStepPropose})
				if <-ticker.Chan(); time.Since(began) != want*time.Millisecond {
					t.Errorf("at scale %d, round %d waits %v", scale, round, time.Since(began))
				}
			}
		}
	})
}

// Server 3 has the proposal. Each event comes while a large part for it is already in the queue.
func TestOnlyAPeerThatMayNeedAPartIsSentIt(t *testing.T) {
	t.Parallel()
	s := newSingleEngine(t, 7)
	id, _ := s.block(0)
	other, _ := s.block(1)
	moveTo := func(height int64, round int32) {
		s.links[3-1].state.ApplyNewRoundStepMessage(&consensus.NewRoundStepMessage{Height: height, Round: round, Step: cstypes.RoundStepPropose})
	}
	for name, c := range map[string]struct {
		event     func()
		own, sent bool
	}{
		"nothing":                   {func() {}, false, true},
		"its vote":                  {func() { s.vote(prevote, s.round, id, 3) }, false, false},
		"and then one for nothing":  {func() { s.vote(prevote, s.round, id, 3); s.vote(precommit, s.round, types.BlockID{}, 3) }, false, false},
		"its vote, at the proposer": {func() { s.vote(prevote, s.round, id, 3) }, true, true},
		"a vote for another block":  {func() { s.vote(prevote, s.round, other, 3) }, false, true},
		"an earlier round's vote":   {func() { s.vote(prevote, s.round-2, id, 3) }, false, true},
		"the next round":            {func() { moveTo(1, s.round+1) }, true, false},
		"the next height":           {func() { moveTo(2, s.round) }, false, false},
	} {
		l := newLink(s.e.network, 3, nil)
		s.e.reactor.InitPeer(l)
		s.links[3-1] = l
		moveTo(1, s.round)
		l.state.SetHasProposal(types.NewProposal(1, s.round, -1, id))
		s.e.network.lastProposedHeight.Store(1)
		s.e.network.lastProposedRound.Store(map[bool]int32{true: s.round, false: s.round - 1}[c.own])
		began := time.Now()
		l.Send(p2p.Envelope{ChannelID: consensus.DataChannel,
			Message: &cmtcons.BlockPart{Height: 1, Round: s.round, Part: cmtproto.Part{Bytes: make([]byte, largePartSize)}}})
		frame := <-l.priority
		if !c.own && time.Since(began) < relayDelay {
			t.Errorf("%s: the part is relayed at once", name)
		}
		if c.event(); len(frame()) > 0 != c.sent {
			t.Errorf("%s: the part is sent: %v", name, !c.sent)
		}
	}
}
