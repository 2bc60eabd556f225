package order

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/types"
)

const (
	// idleInterval is the pause before an empty block. A statement ends it at once.
	idleInterval = 300 * time.Millisecond
	// tripAllowance is what the first attempt allows for a message and its answer.
	// Each later one allows tripGrowth more, until the network is slow no longer.
	tripAllowance  = 200 * time.Millisecond
	tripGrowth     = 50 * time.Millisecond
	gossipInterval = 10 * time.Millisecond
)

func engineConfig(dir string) *config.ConsensusConfig {
	c := config.DefaultConsensusConfig()
	c.SetWalFile(walPath(dir))
	c.TimeoutPropose, c.TimeoutProposeDelta = 500*time.Millisecond, 200*time.Millisecond
	c.TimeoutPrevote, c.TimeoutPrevoteDelta = tripAllowance, tripGrowth
	c.TimeoutPrecommit, c.TimeoutPrecommitDelta = 2*tripAllowance, 2*tripGrowth // see ticker
	c.TimeoutCommit = 10 * time.Millisecond
	c.CreateEmptyBlocksInterval = idleInterval
	c.PeerGossipSleepDuration = gossipInterval
	c.PeerQueryMaj23SleepDuration = 500 * time.Millisecond
	return c
}

// An engine is one run of CometBFT's consensus, from the prefix's head until it
// is stopped. It is cheap to replace, and every failure is handled that way.
type engine struct {
	ctx     context.Context // ends, with a cause, when the engine should stop
	fail    context.CancelCauseFunc
	state   *consensus.State
	reactor *consensus.Reactor
	events  *types.EventBus
	network *network

	hasten func(timeout)         // the ticker's
	named  [servers]atomic.Int64 // the last height at which each was seen to sign twice
}

func (l *Log) startEngine(ctx context.Context) (*engine, error) {
	signed, err := prepareWAL(l.cfg.Dir, l.prefix.head().height)
	if err != nil {
		return nil, diskError(err)
	}
	e := &engine{events: types.NewEventBus()}
	e.ctx, e.fail = context.WithCancelCause(ctx)
	logger := engineLogger{l.cfg.Logger, e.fail, e.refuseTwin}
	host := &host{prefix: l.prefix, pool: l.pool, fail: e.fail}

	settings := engineConfig(l.cfg.Dir)
	if l.cfg.Slow {
		settings.TimeoutCommit, settings.PeerGossipSleepDuration = 160*time.Millisecond, 4*gossipInterval
	}
	e.state = consensus.NewState(settings, l.prefix.state.Copy(),
		newExecutor(l.prefix.state, host, host.commit), blockStore{host: host}, host, e)
	e.reactor = consensus.NewReactor(e.state, false)
	e.network = newNetwork(e.ctx, l.cfg, l.prefix, l.pool, e.reactor, e.compare)
	ticker := newTicker(consensus.TimeoutTicker.ScheduleTimeout, e.proposerAbsent, e.settle)
	e.hasten = ticker.hasten
	e.state.SetTimeoutTicker(ticker)
	e.state.SetPrivValidator(&signer{engine: e, key: l.cfg.Key, now: l.cfg.Now, last: signed})
	e.state.SetLogger(logger)
	e.reactor.SetLogger(logger)
	e.reactor.SetEventBus(e.events)
	e.reactor.SetSwitch(switchboard{network: e.network})

	if err := errors.Join(e.events.Start(), e.reactor.Start()); err != nil {
		e.fail(err)
		e.events.Stop()
		return nil, fmt.Errorf("starting consensus: %w", err)
	}
	go func() {
		e.state.Wait()
		e.fail(errors.New("consensus stopped"))
	}()
	go e.remind()
	e.network.dialAll()
	return e, nil
}

// stop returns once the engine no longer writes, with its failure if it failed.
func (e *engine) stop() error {
	e.fail(nil)
	e.reactor.Stop()
	e.events.Stop()
	if err := context.Cause(e.ctx); err != e.ctx.Err() {
		return err
	}
	return nil
}

// proposerAbsent reports whether waiting for this attempt's proposal is pointless.
// It runs on the engine's goroutine. The answer is a guess that costs only time,
// and after one turn of all seven proposers we stop guessing.
func (e *engine) proposerAbsent() bool {
	proposer := e.network.cfg.server(e.state.Validators.GetProposer().PubKey.Bytes())
	peer := e.network.status()[proposer-1]
	return proposer != e.network.cfg.Self && e.state.Round < servers && (!peer.Connected || peer.Height < e.state.Height-4)
}

// refuseTwin makes the engine forget the block that it has just put together,
// unless no other bytes can have that block's hash. It runs on the engine's
// goroutine, before the engine has looked at the block.
//
// The engine takes blocks with one hash for the same, and panics when it holds a
// twin of the one that others vote for. But the hash covers neither the encoding
// nor the height, attempt and block that the commit inside is for.
func (e *engine) refuseTwin() {
	block, prefix := e.state.ProposalBlock, e.network.prefix
	last := block.LastCommit
	bound := last.Height == block.Height-1 && last.BlockID.Equals(block.LastBlockID) &&
		(last.Height == 0 && last.Round == 0 || last.Height > 0 && prefix.verify(last) == nil)
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	if !bound || err != nil || !e.state.ProposalBlockParts.HasHeader(parts.Header()) {
		e.state.ProposalBlock = nil
	}
}

// The two messages of the engine that we act on. See upgrade_test.go.
const (
	saysAssembled = "received complete proposal block"
	saysPanicked  = "CONSENSUS FAILURE!!!"
)

// engineLogger passes the engine's complaints to slog. Nearly all are about a
// peer's message, which a hostile peer could repeat without end, so they are
// debug output. It is also the only way that the engine tells of a failed write
// to its log, of a panic that it caught, or in time of a block that it has put
// together.
type engineLogger struct {
	logger    *slog.Logger
	fail      context.CancelCauseFunc
	assembled func()
}

func (engineLogger) Debug(string, ...any)        {}
func (l engineLogger) With(...any) cmtlog.Logger { return l }

func (l engineLogger) Info(msg string, _ ...any) {
	if msg == saysAssembled {
		l.assembled()
	}
}

func (l engineLogger) Warn(msg string, pairs ...any) { l.Error(msg, pairs...) }

func (l engineLogger) Error(msg string, pairs ...any) {
	var cause any
	for i := 0; i+1 < len(pairs); i += 2 {
		if pairs[i] == "err" {
			cause = pairs[i+1]
		}
	}
	err, _ := cause.(error)
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		l.fail(diskError(pathErr))
	} else if msg == saysPanicked {
		l.fail(fmt.Errorf("consensus failed: %.300v", cause))
	} else if !errors.Is(err, errRefused) {
		l.logger.Debug("consensus: "+msg, "err", cause)
	}
}
