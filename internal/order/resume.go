package order

import (
	"fmt"
	"io"
	"reflect"
	"unsafe"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// resume puts an engine that has not started at the step where we last signed, with our lock and
// the votes that led there. It replays nothing, so no message can make it panic or take another path.
//
// The peers' votes at that very step are not kept. Each peer sends them again on its new link, and
// the engine takes its next step as they come. See docs/implementation/log.md, "The log's files".
func (e *engine) resume(b *ballot) error {
	s := &e.state.RoundState
	s.Round = b.last.round
	s.Step = map[cmtproto.SignedMsgType]cstypes.RoundStepType{0: cstypes.RoundStepPropose,
		cmtproto.PrevoteType: cstypes.RoundStepPrevote, cmtproto.PrecommitType: cstypes.RoundStepPrecommit}[b.last.kind]
	if s.Round > 0 {
		s.Validators = s.Validators.CopyIncrementProposerPriority(s.Round)
	}
	s.Votes.SetRound(s.Round + 1)
	for _, v := range b.votes {
		if _, err := s.Votes.AddVote(v, ownID, false); err != nil {
			return fmt.Errorf("restoring a vote: %w", err)
		}
	}
	// If a lock has no block, the signer still keeps to it. But see [wal.dropLocksWithoutBlocks].
	if block, err := assemble(b.parts); err == nil {
		s.LockedRound, s.LockedBlock, s.LockedBlockParts = b.lock.Round, block, b.parts
	}
	return nil
}

func assemble(parts *types.PartSet) (*types.Block, error) {
	if parts == nil || !parts.IsComplete() {
		return nil, errNotStored
	}
	raw, err := io.ReadAll(parts.GetReader())
	if err != nil {
		return nil, err
	}
	var encoded cmtproto.Block
	if err := encoded.Unmarshal(raw); err != nil {
		return nil, err
	}
	return types.BlockFromProto(&encoded)
}

// switchOffWAL gives an engine that has not started a WAL that keeps nothing; see [wal]. The engine
// opens its own only if it has none, but has no setter.
func switchOffWAL(s *consensus.State) {
	unexported(s, "wal").Set(reflect.ValueOf(noWAL{}))
}

// unexported returns a field of the engine's state, which may be used and set. It panics if there is none of that name.
func unexported(s *consensus.State, name string) reflect.Value {
	field := reflect.ValueOf(s).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Elem()
}

type noWAL struct{}

func (noWAL) Write(consensus.WALMessage) error     { return nil }
func (noWAL) WriteSync(consensus.WALMessage) error { return nil }
func (noWAL) FlushAndSync() error                  { return nil }
func (noWAL) Start() error                         { return nil }
func (noWAL) Stop() error                          { return nil }
func (noWAL) Wait()                                {}

// SearchForEndHeight finds nothing, so the engine starts without a replay.
func (noWAL) SearchForEndHeight(int64, *consensus.WALSearchOptions) (io.ReadCloser, bool, error) {
	return nil, false, nil
}
