package order

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"sync"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/lanternwall/lanternwall/internal/sys/durable"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// recentBlocks are kept in memory, for the engine's gossip to send to peers that are a little
// behind. Peers that are further behind send a request, and are served from disk. recentBlocks must
// cover the blocks made while one such reply travels, or a server on a slow link never closes the
// gap.
const recentBlocks = 64

// A chain is the committed part of the log. The copy in memory is authoritative while the process
// lives; the disk follows it at each flush.
//
// A chain has one writer at a time: the engine while there is one, and Run otherwise.
type chain struct {
	cfg        Config
	app        App
	chainID    string
	validators *types.ValidatorSet // never changes; copied for each use
	disk       *disk
	wal        *wal // belongs to the writer; nil until the disk has been read
	progress   progress
	landmarks  landmarks
	state      sm.State // belongs to the writer
	weight     int      // of the blocks since a snapshot was last due; belongs to the writer

	endorsements keptEndorsements // any goroutine may change them
	nonces       *nonces
	loss         loss // empty unless the server is lost; belongs to Run

	advanced wait.Signal // is broadcast at each new head

	mu     sync.Mutex
	latest head
	recent []*decidedBlock // consecutive, ending at latest.height
}

// A head describes the newest block of a chain.
type head struct {
	loaded    bool // false until the disk has been read
	height    int64
	commit    *types.Commit // nil at height 0
	time      time.Time     // the block's
	appliedAt time.Time     // by the real clock, not Config.Now
	appSize   int

	// applying is the next block's commit, while the App is given that block. A report must
	// name it, since the App may act on the block before it is the head.
	applying *types.Commit
}

func chainID(logID [32]byte) string {
	id := sha256.Sum256(append([]byte("lanternwall/v1 order"), logID[:]...))
	return base64.RawURLEncoding.EncodeToString(id[:])
}

func newChain(cfg Config, app App) (*chain, error) {
	genesis := &types.GenesisDoc{
		ChainID:         chainID(cfg.ID),
		GenesisTime:     time.Unix(1, 0).UTC(),
		ConsensusParams: types.DefaultConsensusParams(),
	}
	genesis.ConsensusParams.Block.MaxBytes = maxBlock
	genesis.ConsensusParams.Evidence.MaxBytes = 0 // no server is ever ejected
	seen := map[string]bool{}
	for _, key := range cfg.Keys {
		if seen[string(key)] {
			return nil, errors.New("two servers have the same ordering key")
		}
		seen[string(key)] = true
		// With a voting power of 1, an older rule for the median time, which the engine still
		// accepts, would let two servers set the time.
		validator := types.GenesisValidator{PubKey: cmted25519.PubKey(key), Power: 10}
		genesis.Validators = append(genesis.Validators, validator)
	}
	state, err := sm.MakeGenesisState(genesis)
	if err != nil {
		return nil, err
	}
	return &chain{cfg: cfg, app: app, chainID: state.ChainID, validators: state.Validators.Copy(),
		disk: &disk{dir: cfg.Dir, earlier: cfg.Earlier}, progress: progress{cfg: &cfg}, state: state,
		nonces: newNonces()}, nil
}

func (c *chain) head() head {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.latest
}

// validatorIndex returns a server's place among the engine's validators.
func (c *chain) validatorIndex(server int) int32 {
	index, _ := c.validators.GetByAddress(cmted25519.PubKey(c.cfg.Keys[server-1]).Address())
	return index
}

// serverAt is the inverse of validatorIndex.
func (c *chain) serverAt(index int32) int {
	return c.cfg.serverWithKey(c.validators.Validators[index].PubKey.Bytes())
}

// verify checks that five servers signed a commit. It checks every signature and address, because
// the engine panics on a stored commit in which any is wrong.
func (c *chain) verify(commit *types.Commit) error {
	validators := c.validators.Copy()
	if err := validators.VerifyCommit(c.chainID, commit.BlockID, commit.Height, commit); err != nil {
		return err
	}
	for i, s := range commit.Signatures {
		if s.BlockIDFlag != types.BlockIDFlagAbsent &&
			!bytes.Equal(s.ValidatorAddress, validators.Validators[i].Address) {
			return errors.New("a signature in the commit has the wrong address")
		}
	}
	return nil
}

// load restores the newest intact snapshot on disk and replays the intact blocks after it. What is
// torn or corrupt is left for catching up to replace.
func (c *chain) load() error {
	if err := c.landmarks.load(&c.cfg); err != nil {
		return fmt.Errorf("cannot read the log in %s: %w", c.cfg.Dir, err)
	}
	c.endorsements.load(&c.cfg)
	var from *snapshot
	err := c.disk.load(func(body, commit []byte) (err error) {
		if from, err = parseSnapshot(body, commit); err != nil {
			return err
		}
		if from.state.ChainID != c.chainID {
			return errors.New("it belongs to another federation")
		}
		return c.restore(from)
	}, func(record []byte) bool {
		d, err := parseDecidedBlock(record)
		if err != nil {
			return false
		}
		next, err := execute(c.state, d)
		if err == nil {
			c.advance(d, next)
		}
		return err == nil
	}, c.damaged)
	if err == nil {
		err = c.loadWAL()
	}
	if err != nil {
		return fmt.Errorf("cannot read the log in %s; check the folder, "+
			"or move it away to fetch the log from the other servers: %w", c.cfg.Dir, err)
	}
	if _, found, _ := durable.Stat(walPath(c.cfg.Dir)); found != durable.Present && c.state.LastBlockHeight > 0 {
		c.progress.lost.Store(true)
	}
	if err := c.progress.load(c.state.LastBlockHeight, from == nil); err != nil {
		return fmt.Errorf("cannot read the mark of this server's progress: %w", err)
	}
	if c.progress.ofUnknown {
		c.progress.lost.Store(true)
	}
	// A file that is cut short looks like an append that never finished. Only the mark can tell.
	if signed := c.progress.newest().signed; !c.progress.lost.Load() && signed.height > c.state.LastBlockHeight &&
		c.wal.lastSigned().before(signed) {
		c.damaged("votes that this server had saved are missing from engine/wal")
	}
	if c.progress.lost.Load() {
		if err := c.recallVotes(); err != nil {
			return fmt.Errorf("cannot read the copy of this server's votes: %w", err)
		}
	}
	if h := c.state.LastBlockHeight; from == nil || h > from.state.LastBlockHeight && c.weight == 0 {
		c.takeSnapshot(c.head().commit)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest.loaded = true
	return nil
}

// damaged reports corruption that no crash can have caused. Votes may have gone with it.
func (c *chain) damaged(what string) {
	c.progress.lost.Store(true)
	c.cfg.Damaged(what)
}

// restore jumps to a snapshot.
func (c *chain) restore(s *snapshot) error {
	if s.state.LastBlockHeight == 0 {
		return nil
	}
	if err := c.app.Restore(s.app); err != nil {
		return fmt.Errorf("restoring the snapshot at height %d: %w", s.state.LastBlockHeight, err)
	}
	c.state, c.weight = s.state, 0
	size := c.app.Size()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recent = nil
	c.setHead(s.commit, size)
	return nil
}

// extend applies the next block, and queues it for the disk.
func (c *chain) extend(d *decidedBlock, next sm.State) {
	c.disk.queueBlock(d.bytes())
	c.applyQueued(d, next)
}

func (c *chain) applyQueued(d *decidedBlock, next sm.State) {
	c.advance(d, next)
	if c.weight == 0 {
		c.takeSnapshot(d.commit)
	}
}

// flush makes the chain durable, and then marks its progress.
func (c *chain) flush() error {
	if err := c.progress.saveLoss(); err != nil {
		return diskError(err)
	}
	if err := c.landmarks.save(c.cfg.Dir); err != nil {
		return diskError(err)
	}
	if err := c.disk.flush(); err != nil {
		return err
	}
	if err := c.progress.saved(c.head().height); err != nil {
		return diskError(err)
	}
	return nil
}

func (c *chain) advance(d *decidedBlock, next sm.State) {
	c.mu.Lock()
	c.latest.applying = d.commit
	c.mu.Unlock()
	c.app.Apply(Block{Height: d.block.Height, Time: d.block.Time, Statements: c.nonces.strip(d.block.Txs.ToSliceOfBytes())})
	if d.block.Time.Sub(c.state.LastBlockTime) >= minPause {
		c.landmarks.add(landmark{d.block.Header, d.commit})
	}
	c.extendTrail(d.commit)
	c.state = next
	c.state.ConsensusParams.Block.MaxBytes = int64(c.app.Scale()) * maxBlock
	c.weight += max(int(d.parts.ByteSize()), minBlockWeight)
	size := c.app.Size()
	if d.block.Height%c.cfg.SnapshotEvery == 0 && c.weight*appPerWeight >= size {
		c.weight = 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	// The parts hold the statements already.
	c.recent = append(c.recent, &decidedBlock{&types.Block{Header: d.block.Header}, d.commit, d.parts})
	if len(c.recent) > recentBlocks {
		c.recent[0] = nil
		c.recent = c.recent[1:]
	}
	c.setHead(d.commit, size)
}

func (c *chain) setHead(commit *types.Commit, appSize int) {
	c.latest = head{loaded: c.latest.loaded, height: commit.Height, commit: commit, time: c.state.LastBlockTime,
		appliedAt: time.Now(), appSize: appSize}
	c.advanced.Broadcast()
}

func (c *chain) takeSnapshot(commit *types.Commit) {
	app := writing(nil)
	if commit != nil {
		app = c.app.DeferSnapshot()
	}
	c.disk.queueSnapshot(c.state.LastBlockHeight, snapshotBody(c.state, app), commitBytes(commit), commit != nil && c.app.Size() > largeApp)
}

// scaleOf returns what [App.Scale] was after a state's last block.
func scaleOf(state sm.State) int { return int(state.ConsensusParams.Block.MaxBytes / maxBlock) }

// block returns a recent block, or nil.
func (c *chain) block(height int64) *decidedBlock {
	c.mu.Lock()
	defer c.mu.Unlock()
	if back := c.latest.height - height; 0 <= back && back < int64(len(c.recent)) {
		return c.recent[int64(len(c.recent))-1-back]
	}
	return nil
}
