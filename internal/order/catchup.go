package order

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

const (
	// maxLag is how many blocks behind the engine's own gossip is left to mend.
	maxLag = 6

	tick          = 50 * time.Millisecond
	retryInterval = 250 * time.Millisecond
	stallAfter    = time.Second      // without a block, look for one elsewhere
	reportLife    = 3 * time.Second  // how long a report is waited for, and believed
	answerTimeout = 20 * time.Second // for up to MaxAnswer bytes
	hedgeAfter    = 500 * time.Millisecond
	holdLimit     = 2 * time.Second // see awaitTurn
)

// HandleRequest serves a peer's Config.Request. It may be called concurrently, and at any
// time, though it has no report to give until Run has read the disk.
func (l *Log) HandleRequest(from int, raw []byte) ([]byte, error) {
	r, err := parseRequest(raw)
	head := l.prefix.head()
	switch {
	case err != nil:
		return nil, fmt.Errorf("request from server %d: %w", from, err)
	case !head.loaded:
		return nil, errors.New("this server is still reading its log")
	case r.kind == askBlocks:
		return l.prefix.disk.blocksAfter(r.height)
	case r.kind == askSnapshot:
		return l.prefix.disk.snapshotFrom(r.height, r.offset)
	}
	own := report{voting: l.currentEngine() != nil, commit: head.commit, offers: l.prefix.disk.held()}
	return own.bytes(), nil
}

// ReplyLimit returns the size of the largest answer to a request that is passed to Config.Request.
func ReplyLimit(request []byte) int {
	if r, _ := parseRequest(request); r.kind == askReport {
		return 2 * maxCommit
	}
	return MaxReply
}

func (l *Log) ask(ctx context.Context, peer int, r request, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return l.cfg.Request(ctx, peer, r.bytes())
}

// A heard is a peer's report, with its height proved if it is above ours.
type heard struct {
	report
	peer int
	at   time.Time
}

// poll keeps one peer's report fresh, and more so while we have no new blocks.
func (l *Log) poll(ctx context.Context, peer int) {
	var asked time.Time
	for ; ctx.Err() == nil; wait.Sleep(ctx, 2*tick) {
		if l.currentEngine() != nil && time.Since(asked) < stallAfter {
			continue
		}
		asked = time.Now()
		raw, err := l.ask(ctx, peer, request{kind: askReport}, reportLife)
		if err != nil {
			continue
		}
		r, err := parseReport(raw)
		if err == nil && r.height() > l.prefix.head().height {
			err = l.prefix.verify(r.commit)
		}
		if err != nil {
			l.cfg.Lied(peer)
			continue
		}
		l.mu.Lock()
		l.reports[peer-1] = heard{r, peer, time.Now()}
		l.mu.Unlock()
	}
}

func (l *Log) freshReports() (fresh []heard) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range l.reports {
		if time.Since(r.at) < reportLife {
			fresh = append(fresh, r)
		}
	}
	return fresh
}

func highest(reports []heard) (tip int64) {
	for _, r := range reports {
		tip = max(tip, r.height())
	}
	return tip
}

// awaitTurn returns when it is as safe as it can be for this process to sign.
// We cannot tell whether our disk is old, so we may have voted on any block up
// to the one being decided now, and forgotten. We let the others commit that one
// too, unless they cannot without us. See "Coming back".
func (l *Log) awaitTurn(ctx context.Context) {
	for len(l.freshReports()) < quorum-1 && wait.Sleep(ctx, tick) {
	}
	// The first four may be two liars and two that lag.
	for since := time.Now(); len(l.freshReports()) < servers-1 && time.Since(since) < hedgeAfter && wait.Sleep(ctx, tick); {
	}
	tip := highest(l.freshReports())
	for since := time.Now(); ctx.Err() == nil; wait.Sleep(ctx, tick) {
		err := l.catchUp(ctx)
		height, reports := l.prefix.head().height, l.freshReports()
		// Honest servers hold the parent of any proved block, even if a liar
		// keeps the block itself from us.
		near := height+1 >= max(tip, highest(reports))
		needed := len(slices.DeleteFunc(reports, func(r heard) bool { return !r.voting })) < quorum
		if height > tip || near && (needed || time.Since(since) > holdLimit) {
			return
		}
		if err == nil && !near && time.Since(since) > answerTimeout {
			err = errors.New("cannot catch up with the log; three servers that still hold it must be running")
		}
		l.setErr(err)
	}
}

// catchUp saves what is unsaved, and fetches up to the tip as it is now, or as
// far as anyone will serve.
func (l *Log) catchUp(ctx context.Context) error {
	if err := l.prefix.disk.flush(); err != nil {
		return err
	}
	for tip := highest(l.freshReports()); l.prefix.head().height < tip; {
		m := l.fetch(ctx)
		if m == nil {
			break
		}
		if err := l.adopt(m); err != nil {
			return err
		}
	}
	return nil
}

// watch returns nil when e stops, or sooner with verified blocks that the
// running engine has missed. Nothing short of those lets a peer stop it.
func (l *Log) watch(e *engine) *missed {
	ctx, started, probed := e.ctx, time.Now(), time.Now()
	for wait.Sleep(ctx, retryInterval) {
		rescueRolledWALs(l.cfg.Dir) // a disk that cannot rename soon stops the engine
		head, tip := l.prefix.head(), highest(l.freshReports())
		stalled := min(time.Since(head.at), time.Since(started)) > 2*stallAfter
		// A stalled engine writes nothing, and would not notice a full disk.
		if stalled && time.Since(probed) > 2*stallAfter {
			probed = time.Now()
			if err := l.prefix.disk.probe(); err != nil {
				e.fail(diskError(err))
			}
		}
		if tip > head.height+maxLag || tip > head.height && stalled {
			m := l.fetch(ctx)
			if now := l.prefix.head().height; m != nil && (m.last() > now+maxLag/2 || now == head.height) {
				return m
			}
		}
	}
	return nil
}

// missed is a verified piece of the log: blocks, or else a snapshot.
type missed struct {
	blocks   []*decided
	snapshot *snapshot
	body     []byte // the snapshot's
}

func (m *missed) last() int64 {
	if m.snapshot != nil {
		return m.snapshot.state.LastBlockHeight
	}
	return m.blocks[len(m.blocks)-1].block.Height
}

// adopt applies and saves whatever part of m is still new.
func (l *Log) adopt(m *missed) error {
	c := l.prefix
	if m.snapshot != nil && m.last() > c.head().height {
		if err := c.restore(m.snapshot); err != nil {
			return err
		}
		c.disk.queueSnapshot(m.last(), m.body, commitBytes(m.snapshot.commit))
		l.pool.committed(m.last(), nil)
		l.cfg.Logger.Info("restored a snapshot that three servers vouch for", "height", m.last())
	}
	for _, d := range m.blocks {
		if d.block.Height <= c.head().height {
			continue
		}
		next, err := execute(c.state, d)
		if err != nil {
			return fmt.Errorf("block %d was committed on another history; move %s away to follow it: %w", d.block.Height, l.cfg.Dir, err)
		}
		c.extend(d, next)
		l.pool.committed(d.block.Height, d.block.Txs.ToSliceOfBytes())
	}
	return c.disk.flush()
}

// fetch returns the next piece of the log, or nil if nobody serves one. It takes
// a snapshot if that saves a whole segment of blocks, or the blocks are gone.
func (l *Log) fetch(ctx context.Context) *missed {
	height, reports := l.prefix.head().height, l.freshReports()
	best, vouchers := vouched(reports)
	if best.height <= height+l.cfg.SnapshotEvery {
		// Ask everyone, since a liar's report may be the freshest. Only a single
		// missing block can be in liars' hands alone, so do not wait long for one.
		var peers []int
		for _, r := range reports {
			peers = append(peers, r.peer)
		}
		timeout := answerTimeout
		if highest(reports) <= height+1 {
			timeout = stallAfter
		}
		m := firstOf(ctx, peers, func(ctx context.Context, peer int) (*missed, error) {
			return l.fetchBlocks(ctx, peer, height, timeout)
		})
		if m != nil || best.height <= height {
			return m
		}
	}
	return firstOf(ctx, vouchers, func(ctx context.Context, peer int) (*missed, error) {
		return l.fetchSnapshot(ctx, peer, best)
	})
}

// vouched returns the newest snapshot that three peers offer, and who does.
func vouched(reports []heard) (best offer, vouchers []int) {
	by := map[offer][]int{}
	for _, r := range reports {
		for _, o := range r.offers {
			if by[o] = append(by[o], r.peer); len(by[o]) > faulty && o.height > best.height {
				best = o
			}
		}
	}
	return best, by[best]
}

// firstOf tries the peers in random order, adding another whenever one fails or
// is slow, and returns the first success.
func firstOf(ctx context.Context, peers []int, try func(context.Context, int) (*missed, error)) *missed {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan *missed, len(peers))
	order := rand.Perm(len(peers))
	for failed := 0; failed < len(peers); {
		if len(order) > 0 {
			peer := peers[order[0]]
			order = order[1:]
			go func() {
				m, _ := try(ctx, peer) // an honest peer fails too, if it has just pruned
				results <- m
			}()
		}
		select {
		case m := <-results:
			if m != nil {
				return m
			}
			failed++
		case <-time.After(hedgeAfter):
		}
	}
	return nil
}

func (l *Log) fetchBlocks(ctx context.Context, peer int, after int64, timeout time.Duration) (*missed, error) {
	raw, err := l.ask(ctx, peer, request{kind: askBlocks, height: after}, timeout)
	if err != nil || len(raw) == 0 {
		return nil, cmp.Or(err, errNotHeld)
	}
	m, err := l.prefix.verifyBlocks(raw, after)
	if err != nil {
		l.cfg.Lied(peer)
	}
	return m, err
}

func (c *prefix) verifyBlocks(raw []byte, after int64) (*missed, error) {
	m := new(missed)
	for s := cryptobyte.String(raw); !s.Empty(); {
		var record []byte
		if !readField(&s, &record) {
			return nil, errMalformed
		}
		d, err := parseDecided(record)
		if err != nil {
			return nil, err
		}
		if after++; d.block.Height != after {
			return nil, errMalformed
		}
		if err := c.verify(d.commit); err != nil {
			return nil, err
		}
		m.blocks = append(m.blocks, d)
	}
	return m, nil
}

func (l *Log) fetchSnapshot(ctx context.Context, peer int, o offer) (*missed, error) {
	var body, commit []byte
	for len(body) < int(o.size) {
		raw, err := l.ask(ctx, peer, request{askSnapshot, o.height, uint32(len(body))}, answerTimeout)
		if err != nil {
			return nil, err
		}
		chunk := cryptobyte.String(raw)
		if !readField(&chunk, &commit) || len(chunk) != min(snapshotChunk, int(o.size)-len(body)) {
			return nil, errMalformed
		}
		body = append(body, chunk...)
	}
	if sha256.Sum256(body) != o.hash {
		l.cfg.Logger.Warn("a server sent another snapshot than it offered; its disk is damaged, or it is lying", "server", peer)
		return nil, errMalformed
	}
	s, err := parseSnapshot(body, commit)
	if err != nil {
		return nil, err
	}
	if err := l.prefix.verify(s.commit); err != nil {
		return nil, err
	}
	return &missed{snapshot: s, body: body}, nil
}
