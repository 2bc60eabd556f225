// Package order keeps the log that seven servers agree on, two of which may
// crash or lie. It knows nothing of what the statements mean.
//
// Agreement is CometBFT's: its consensus state machine and gossip run unchanged
// (engine.go), with a few more rules that keep two liars from stalling it (locks.go). What
// surrounds them is ours, because the stock node cannot recover unaided: the mempool (pool.go), the
// links between servers (network.go), the committed blocks (chain.go), the files (disk.go, snapshots.go), the record
// of our votes (wal.go, resume.go), catching up (catchup.go, download.go, landmarks.go, trail.go,
// endorsements.go), and when a server that starts may sign (start.go, progress.go, loss.go, nonces.go, word.go).
//
// The terms here are CometBFT's. A server is a validator, and a statement is a transaction. A
// height is a block's number. A round is one attempt to decide one height, with a proposal,
// prevotes and precommits. The protocol calls that an attempt, because its own rounds are rounds of
// posts, of which this package knows nothing.
//
// Start reading at [Log.Run]. The rules are in docs/protocol/ordering.md, "Ordering". All that we rely on in
// CometBFT is listed in upgrade_test.go.
package order

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/config"
	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

const (
	servers = federation.Size
	faulty  = federation.Faulty
	quorum  = federation.Quorum

	// MaxStatement is the size of the largest statement.
	MaxStatement = 64 << 10
	// MaxStatements is the most statements in a block, whoever proposes it, for each unit of scale.
	MaxStatements = 512
	// MaxScale is the most that [App.Scale] may be.
	MaxScale = 4
	// MaxReply is the size of the largest result of [Log.HandleRequest].
	MaxReply = max(chunkSize, MaxScale*maxBlock) + 64<<10
	// MaxRequest is the size of the largest request passed to Config.Request.
	MaxRequest = 32

	maxBlock = 1 << 20 // for each unit of scale
)

// A Block is a batch of statements that five servers have committed. It may be
// empty, and a hostile proposer may fill it with garbage or old statements.
type Block struct {
	Height int64
	// Time is the median of the servers' clocks when they voted for the previous block, so the
	// first block after a stall has a time from before the stall. Time always grows. Block 1 has no
	// statements, and its time means nothing.
	Time       time.Time
	Statements [][]byte
}

// An App is the state machine that the log drives. It lives in memory and
// starts empty. Check is called at any time. The others are called one at a time, from Run
// on, with heights that only grow. All may call the Log.
type App interface {
	// Check returns an error if the statement is invalid or would have no effect now. Urgent
	// statements overtake the others. Room in the pool is charged to the server that sent a
	// statement, not to its signer, so a server that replays others' statements spends only its own
	// room.
	Check(statement []byte) (urgent bool, err error)
	Apply(Block)
	// DeferSnapshot quickly returns what writes the present state. That may run at any later time, and more
	// than once. It must write the same bytes on every server at the same height.
	DeferSnapshot() func(io.Writer) error
	Restore([]byte) error
	// Size returns roughly how many bytes a snapshot has. Scale returns by how much to multiply the
	// size of blocks and the rates of links, from 1 to MaxScale. Both must follow from the state alone.
	Size() int
	Scale() int
}

// Config describes one server's place in the log.
type Config struct {
	Dir    string   // a folder for this Log alone
	ID     [32]byte // names the log; every signature is bound to it
	Self   int      // 1 to 7
	Key    ed25519.PrivateKey
	Keys   [servers]ed25519.PublicKey // that sign votes and proposals
	Logger *slog.Logger               // default: slog.Default
	Now    func() time.Time           // for votes' timestamps; default: time.Now

	// Earlier are the IDs of the logs that Dir has held before this one. A segment of such a log counts as damage.
	// With the Mark of any other log, which may be a later one, the Log writes and signs nothing.
	Earlier [][32]byte

	// Permit is a file that is there only if this server has never signed in this log. Without it,
	// an empty Dir counts as lost. The Log removes it once Dir has a log.
	Permit string
	// Permits, if set, reports whether the contents of that file are meant for this key and this log.
	Permits func(file []byte) bool
	// Mark, if set, is a file in which the Log keeps the height that it has saved, and the step at
	// which it last signed. It should be where a loss or an old copy of Dir does not reach.
	// A second copy of its votes is beside it: see [VotesCopy]. It signs nothing that it cannot save to both.
	Mark string
	// Warm says that this process took part in an earlier log. So it has forgotten no vote in this one,
	// and need not wait for missing servers.
	Warm bool
	// Gather is how long an urgent statement waits for those of five servers, before it begins a block. Most are
	// votes, and a block with fewer than five only delays the one that decides.
	Gather time.Duration
	// Behind, if set, reports whether there is proof that the log has gone further than the App has.
	// The Log then stops signing until it has caught up.
	Behind func() bool
	// Contradicts, if set, reports whether no blocks can lead from the App's state to that snapshot of an App.
	Contradicts func(snapshot []byte) bool

	// Request carries a request to that peer's [Log.HandleRequest], over an authenticated
	// channel. It is called concurrently, and must return when ctx ends.
	Request func(ctx context.Context, peer int, request []byte) ([]byte, error)

	// Dial opens an authenticated link to that peer's [Log.Serve]. It must return when ctx ends.
	Dial func(ctx context.Context, peer int) (net.Conn, error)

	// Lied, if set, is called for each reply that no honest server would give.
	Lied func(peer int)
	// SignedTwice, if set, is called with a server that signed two different votes or proposals at
	// one step, once for each height. An honest server can do so too, if its whole machine was rolled
	// back, or it has lost its votes and goes on by its operator's word.
	SignedTwice func(server int)
	// Damaged, if set, is called as Run starts, for each corruption in Dir that no crash can have
	// caused. The Log repairs its files by catching up.
	Damaged func(what string)
	// Wrap, if set, is applied to each link, to record or alter its frames.
	Wrap func(peer int, conn net.Conn) net.Conn

	// tune, if set, changes the engine's settings. Only tests can set it.
	tune func(*config.ConsensusConfig)
	// SnapshotEvery is the number of blocks between snapshots, the same on all
	// servers; default 200. Between three and four times as many are kept.
	SnapshotEvery int64
}

// Status is a server's view of the log.
type Status struct {
	Height   int64 // the last block applied
	Tip      int64 // the highest block known to be committed
	Queued   int   // bytes of this server's own statements that wait for a block, except urgent ones
	CaughtUp bool  // taking part, and within a few blocks of the tip
	// Current is CaughtUp, with evidence that the log has not gone on elsewhere. Only then may a
	// server say that something is not in the log. See "Answering" in docs/protocol/recovery.md.
	Current bool
	Loaded  bool // the App has all that the disk held
	Joined  bool // this process has been free to sign
	Hold    Hold // the wait that the operator can end, or ""
	Peers   [servers]PeerStatus
	Err     error // why this server cannot take part; Run keeps trying. It wraps ErrDisk if the disk is the cause
}

// CurrentFor is how old the evidence for [Status.Current] can be.
const CurrentFor = reportTimeout

// PeerStatus is what a peer says of itself.
type PeerStatus struct {
	Connected bool
	Starting  bool // this server takes part, and the peer answers but does not
	Height    int64
}

// A Log is one server's replica of the log.
type Log struct {
	cfg   Config
	chain *chain
	pool  *pool
	halt  context.CancelCauseFunc // ends Run
	word  word

	trailMended atomic.Bool // since the start, and since the last snapshot that was fetched
	borrowed    bool        // all of the ledger was fetched since the start, and the server has not signed on it; belongs to Run
	refused     *fetchedLog // a snapshot that too few trails lead to, while the server is held for it; belongs to Run

	landmarkLimits [servers]*rate.Limiter // on each peer's requests

	mu      sync.Mutex
	engine  *engine // nil while not taking part
	reports [servers]peerReport
	err     error

	joined   bool
	joinedAt int64 // the tip when this process first took part
}

// New returns a Log. It touches neither the disk, the network nor the app.
func New(cfg Config, app App) (*Log, error) {
	for i, key := range cfg.Keys {
		if len(key) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("server %d has no ordering key", i+1)
		}
	}
	if cfg.Self < 1 || cfg.Self > servers || len(cfg.Key) != ed25519.PrivateKeySize ||
		!cfg.Keys[cfg.Self-1].Equal(cfg.Key.Public()) {
		return nil, fmt.Errorf("the ordering key is not that of server %d", cfg.Self)
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.Default()
	}
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	if cfg.Lied == nil {
		cfg.Lied = func(int) {}
	}
	if cfg.SignedTwice == nil {
		cfg.SignedTwice = func(int) {}
	}
	if cfg.Wrap == nil {
		cfg.Wrap = func(_ int, c net.Conn) net.Conn { return c }
	}
	if cfg.Behind == nil {
		cfg.Behind = func() bool { return false }
	}
	if cfg.Damaged == nil {
		cfg.Damaged = func(string) {}
	}
	if cfg.SnapshotEvery <= 0 {
		cfg.SnapshotEvery = 200
	}
	c, err := newChain(cfg, app)
	if err != nil {
		return nil, err
	}
	l := &Log{cfg: cfg, chain: c, pool: newPool(cfg.Self, app), halt: func(error) {}}
	l.pool.gather = cfg.Gather
	for i := range l.landmarkLimits {
		l.landmarkLimits[i] = rate.NewLimiter(4, 32)
	}
	return l, nil
}

// Run takes part in the log until ctx ends, and then returns nil. It fails at the start if the folder
// is unreadable or belongs to another log, and later only with [ErrForked]. Whatever stops the engine
// (falling behind, a full disk) is handled by the same steps as a restart: save, catch up, start a
// new engine.
func (l *Log) Run(ctx context.Context) error {
	if err := l.chain.load(); err != nil {
		return err
	}
	if l.chain.progress.ofUnknown { // any block or vote would overwrite all that shows what it has signed there
		l.setErr(errUnknownLog)
		<-ctx.Done()
		return nil
	}
	l.pool.committed(l.chain.head().height, nil)
	defer l.chain.disk.finishDraft()

	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, l.halt = context.WithCancelCause(ctx)
	defer l.halt(nil)
	wg.Go(func() { l.pool.run(ctx) })
	wg.Go(func() { l.keepTrailWhole(ctx) })
	for peer := 1; peer <= servers; peer++ {
		if peer != l.cfg.Self {
			wg.Go(func() { l.pollReports(ctx, peer) })
			wg.Go(func() { l.collectEndorsements(ctx, peer) })
		}
	}

	l.borrowed = l.chain.head().height == 0
	l.waitUntilSafeToSign(ctx)
	l.borrowed = false
	tip := l.Status().Tip
	l.mu.Lock()
	l.joined, l.joinedAt = ctx.Err() == nil, tip
	l.mu.Unlock()
	for ctx.Err() == nil {
		if err := l.runEngine(ctx); err != nil && ctx.Err() == nil {
			l.setErr(err)
			wait.Sleep(ctx, retryInterval)
		}
		if l.cfg.Behind() {
			l.catchUpUntil(ctx, func(time.Duration) error { return nil })
		}
	}
	if err := context.Cause(ctx); errors.Is(err, ErrForked) {
		return err
	}
	return nil
}

// runEngine catches up, and then runs one engine until it fails or falls behind.
func (l *Log) runEngine(ctx context.Context) error {
	if err := l.catchUp(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	e, err := l.startEngine(ctx)
	if err != nil {
		return err
	}
	l.setEngine(e)
	l.setErr(nil)
	fetched := l.watchEngine(e)
	l.setEngine(nil)
	if err := e.stop(); err != nil || fetched == nil {
		return err
	}
	l.cfg.Logger.Info("fell behind the log; catching up", "height", l.chain.head().height)
	return l.applyFetched(fetched)
}

// Submit queues a statement, which the caller must not change afterwards. It never
// blocks or calls the app. The statement is kept in memory and resent until it is
// committed or Check refuses it. Statements may commit in any order, or twice.
func (l *Log) Submit(statement []byte) {
	if len(statement) > MaxStatement {
		l.cfg.Logger.Error("dropped a statement too large for the log", "bytes", len(statement))
		return
	}
	l.pool.receive(l.cfg.Self, 0, statement)
}

// Status never blocks for long, or calls the app.
func (l *Log) Status() Status {
	head, reports := l.chain.head(), l.freshReports()
	tip := max(head.height, highestHeight(reports))
	queued := l.pool.queued()
	l.mu.Lock()
	defer l.mu.Unlock()
	s := Status{Height: head.height, Tip: tip, Queued: queued, Loaded: head.loaded, Joined: l.joined, Hold: l.word.hold(), Err: l.err}
	if l.engine != nil {
		s.CaughtUp = tip <= head.height+maxLag
		s.Current = s.CaughtUp && len(reports) >= quorum-1 && head.height > l.joinedAt
		s.Peers = l.engine.network.status()
		for _, r := range reports {
			if p := &s.Peers[r.peer-1]; !p.Connected {
				p.Starting = !r.voting
			}
		}
	} else {
		for _, r := range reports {
			s.Peers[r.peer-1] = PeerStatus{Connected: true, Height: r.height()}
		}
	}
	s.Peers[l.cfg.Self-1] = PeerStatus{Connected: true, Height: head.height}
	return s
}

// AppSize returns what [App.Size] was after the last block.
func (l *Log) AppSize() int { return l.chain.head().appSize }

func (l *Log) currentEngine() *engine {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.engine
}

func (l *Log) setEngine(e *engine) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.engine = e
}

func (l *Log) setErr(err error) {
	l.mu.Lock()
	previous := l.err
	l.err = err
	l.mu.Unlock()
	if err != nil && previous == nil {
		l.cfg.Logger.Error("stopped taking part in the log; will keep trying", "err", err)
	} else if err == nil && previous != nil {
		l.cfg.Logger.Info("taking part in the log again")
	}
}

var errMalformed = errors.New("malformed bytes")

// notify wakes the reader of a channel with a buffer of one. It never blocks.
func notify(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
