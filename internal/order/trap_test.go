package order

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func (c *cluster) setLie(lie func(peer int, r request, honest []byte) []byte) { c.lie.Store(&lie) }

// Two liars offer a snapshot with a true commit and a false state, newer than any
// honest one. Then they offer the true one, and are the first to serve it, changed.
func TestTrapForgedSnapshot(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := startedCluster(t, all...)
	c.commitUntilPruned(0, all...)
	height := c.freeze(all...)
	liar := c.node(1)
	rejoin := func() {
		c.wipe(7)
		c.start(7)
		c.await("server 7 to catch up", func() bool { return c.node(7).Status().Height == height })
		if !bytes.Equal(c.node(7).app.Snapshot(), liar.app.Snapshot()) {
			t.Fatal("restored a forged snapshot")
		}
	}

	forged := snapshot{state: liar.currentEngine().state.GetState(), app: liar.app.Snapshot()}
	forged.app[len(forged.app)-1] ^= 1
	commit := liar.chain.head().commit
	offered, reply := offer(height, forged.body(), commitBytes(commit))
	c.setLie(func(peer int, r request, honest []byte) []byte {
		if peer > 2 {
			return honest
		} else if r.kind == reportRequest {
			return (&report{voting: true, commit: commit, snapshots: []snapshotInfo{offered}}).bytes()
		}
		return reply
	})
	rejoin()

	var served atomic.Bool
	c.setLie(func(peer int, r request, honest []byte) []byte {
		if r.kind == snapshotRequest && peer <= 2 && len(honest) > 0 {
			honest[len(honest)-1] ^= 1
			time.AfterFunc(idleInterval, func() { served.Store(true) })
		}
		for r.kind == snapshotRequest && peer > 2 && !served.Load() && wait.Sleep(t.Context(), pollInterval) {
		}
		return honest
	})
	rejoin()
	c.unlinked.Store(false)
	c.commit(7, 3, 4, 5, 6)
}

func TestTrapBehindPruning(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := startedCluster(t, all...)
	c.stop(6)
	rollBack := c.backUp(6)
	c.start(6)
	c.commit(all...)
	c.stop(6)
	c.cut[7-1].Store(true) // as good as paused
	c.commitUntilPruned(c.node(1).Status().Height+recentBlocks, 1, 2, 3, 4, 5)

	// Each of the two comes back as the fifth server.
	c.stop(1)
	c.cut[7-1].Store(false)
	c.commit(7, 2, 3, 4, 5)
	c.stop(2)
	rollBack()
	c.start(6)
	c.commit(6, 3, 4, 5, 7)
}

// With a snapshot at every height, every start is from a snapshot with no block
// after it.
func TestTrapStartFromBareSnapshot(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := newCluster(t, 0)
	for i := range c.configs {
		c.configs[i].SnapshotEvery = 1
	}
	for range 2 {
		c.start(1, 2, 3, 4, 5)
		c.commit(1, 2, 3, 4, 5)
		c.stop(all...)
	}
}

// A wiped server may have voted on the block that the others are deciding. It
// leaves that block to them, until its operator says otherwise.
func TestTrapLostVotes(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := startedCluster(t, all...)
	height := c.freeze(all...)
	c.wipe(7)
	c.start(7)
	c.wantNoVote(7)
	c.await("the hold", func() bool { return c.node(7).Status().Hold == HeldForVotes }) // it is another while reports are late
	if s := c.node(7).Status(); s.Height != height {
		t.Errorf("with the others at height %d: %+v", height, s)
	}
	c.resume(7)
	c.await("server 7 to vote", func() bool { return c.node(7).currentEngine() != nil })
}

// ownVotes returns the steps that a server's write-ahead log has it signing.
func ownVotes(dir string) (steps []step) {
	raw, _ := os.ReadFile(walPath(dir))
	for decoder := consensus.NewWALDecoder(bytes.NewReader(raw)); ; {
		m, err := decoder.Decode()
		if err != nil {
			return steps
		}
		if s := ownStep(m.Msg); s != (step{}) {
			steps = append(steps, s)
		}
	}
}

// ownStep returns the step of a proposal or vote of ours, or the zero step.
func ownStep(m consensus.WALMessage) step {
	pb, err := consensus.WALToProto(m)
	if info := pb.GetMsgInfo(); err == nil && info != nil && info.PeerID == "" {
		if v := info.Msg.GetVote().GetVote(); v != nil {
			return voteStep(v)
		} else if p := info.Msg.GetProposal(); p != nil {
			return step{p.Proposal.Height, p.Proposal.Round, 0}
		}
	}
	return step{}
}

func TestTrapSignsOnceAcrossRestarts(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := startedCluster(t, all...)
	height := c.freeze(all...)
	c.await("a vote on the next block", func() bool {
		steps := ownVotes(c.dir(7))
		return len(steps) > 0 && steps[len(steps)-1].height > height && steps[len(steps)-1].kind > 0
	})
	c.stop(5, 6, 7)
	c.start(7)
	c.await("server 7 to vote", func() bool { return c.node(7).currentEngine() != nil })
	time.Sleep(2 * idleInterval)
	c.stop(7)
	var last step
	for _, s := range ownVotes(c.dir(7)) {
		if !last.before(s) {
			t.Errorf("signed at %v after %v", s, last)
		}
		last = s
	}
	if last.height != height+1 {
		t.Errorf("forgot its vote at height %d", height+1)
	}
}

// The four others hold the wiped fifth server's old prevote, for a block that
// is lost, and wait for its precommit. It is the proposer, so it hears from them
// before it votes.
func TestTrapOwnOldPrevote(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := startedCluster(t, all...)
	height := c.freeze(all...)
	// The test needs a block on which nobody has yet heard another's vote.
	for slices.ContainsFunc(all, func(s int) bool {
		now := c.node(s).currentEngine().state.GetRoundState()
		return now.Round > 0 || strings.Count(now.Votes.Prevotes(0).BitArray().String(), "x") > 1 || now.Proposal != nil && c.node(s).currentEngine().network.lastProposedHeight.Load() != now.Height
	}) {
		c.unlinked.Store(false)
		c.commit(all...)
		height = c.freeze(all...)
	}
	validators := c.node(1).currentEngine().state.GetState().Validators
	wiped := c.configs[0].serverWithKey(validators.GetProposer().PubKey.Bytes())
	others := without(all, wiped)[:4]
	c.stop(without(all, others...)...)
	c.wipe(wiped)
	c.unlinked.Store(false)

	old := &types.Vote{Type: cmtproto.PrevoteType, Height: height + 1, Timestamp: time.Now().UTC(), ValidatorAddress: validators.GetProposer().Address}
	old.BlockID = types.BlockID{Hash: make([]byte, 32), PartSetHeader: types.PartSetHeader{Total: 1, Hash: make([]byte, 32)}}
	old.ValidatorIndex, _ = validators.GetByAddress(old.ValidatorAddress)
	old.Signature = ed25519.Sign(testKey(wiped), types.VoteSignBytes(c.node(others[0]).chain.chainID, old.ToProto()))
	for _, s := range others {
		c.node(s).currentEngine().state.AddVote(old.Copy(), "old")
	}
	c.await("the four to wait for a fifth precommit", func() bool {
		return !slices.ContainsFunc(others, func(s int) bool {
			return c.node(s).currentEngine().state.GetRoundState().Step != cstypes.RoundStepPrecommit
		})
	})
	c.start(wiped)
	c.resume(wiped)
	c.await("the next block", func() bool { return c.node(wiped).Status().Height > height })
	c.commit(append(others, wiped)...)
}

func TestTrapLiesAboutHeightsAndBlocks(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	lies := map[string]func(r request, honest []byte) []byte{
		"far ahead": func(r request, honest []byte) []byte {
			if r.kind != reportRequest {
				return nil
			}
			report := must.Get(parseReport(honest))
			report.commit.Height += 1e6
			return report.bytes()
		},
		"at the beginning": func(r request, honest []byte) []byte { return (&report{}).bytes() },
		"silent but for reports": func(r request, honest []byte) []byte {
			if r.kind != reportRequest {
				return nil
			}
			return honest
		},
		"other entries": func(r request, honest []byte) []byte {
			var record []byte
			if s := cryptobyte.String(honest); r.kind != blocksRequest || !readField(&s, &record) {
				return honest
			}
			d := must.Get(parseDecidedBlock(record))
			d.block.Data = types.Data{Txs: types.Txs{[]byte("forged")}}
			d.block.DataHash = d.block.Data.Hash()
			d.commit.BlockID.Hash = d.block.Header.Hash()
			var b cryptobyte.Builder
			addField(&b, d.bytes())
			return b.BytesOrPanic()
		},
	}
	c := newCluster(t, 0)
	for i := range c.configs {
		c.configs[i].SnapshotEvery = 1000
	}
	c.start(all...)
	c.commit(all...)
	for name, lie := range lies {
		t.Log(name)
		c.wipe(7)
		c.setLie(func(peer int, r request, honest []byte) []byte {
			if peer <= 2 {
				return lie(r, honest)
			} else if r.kind == blocksRequest && name == "other entries" {
				time.Sleep(5 * hedgeDelay) // so that the liars answer first
			}
			return honest
		})
		c.start(7)
		c.commit(7, 3, 4, 5, 6)
	}
	if c.lies.Load() == 0 {
		t.Error("no liar was named")
	}
}

func (n *node) hasPending(from int, statement []byte) bool {
	n.pool.mu.Lock()
	defer n.pool.mu.Unlock()
	return n.pool.senders[from-1].urgent.ids[sha256.Sum256(statement)]
}

// A peer that restarts has forgotten our statements, and gets them again.
func TestTrapStatementsAreResent(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := startedCluster(t, all...)
	c.freeze(all...)
	for _, s := range []int{5, 6, 7} {
		c.node(s).currentEngine().state.SetPrivValidator(nil) // they answer, but nothing commits
	}
	c.unlinked.Store(false)
	statement := c.newStatement("!", 0)
	c.node(1).Submit(statement)
	for range 2 {
		c.await("server 2 to hold the statement", func() bool { return c.node(2).hasPending(1, statement) })
		c.stop(2)
		c.start(2)
	}
	c.stop(5)
	c.start(5)
	c.await("the entry", func() bool { return c.node(5).app.has(statement) })
}

func TestTrapRedial(t *testing.T) {
	t.Parallel()
	c := startedCluster(t, all...)
	for range 2 {
		c.freeze(all...)
		c.unlinked.Store(false)
		c.commit(all...)
	}
}

// dialAs opens a link to a server with the given key and log.
func (c *cluster) dialAs(key ed25519.PrivateKey, id [32]byte, server int) *tls.Conn {
	client := must.Get(wire.PinnedTLS(key, nil, wire.LogProtocol(id)))
	client.VerifyConnection = nil
	conn := tls.Client(must.Get(net.Dial("tcp", c.addresses[server-1])), client)
	conn.SetDeadline(time.Now().Add(testTimeout))
	c.t.Cleanup(func() { conn.Close() })
	return conn
}

func TestTrapOnlyPeersCanConnect(t *testing.T) {
	t.Parallel()
	c := startedCluster(t, 3, 4, 5, 6, 7)
	id := c.node(7).cfg.ID
	for range peer.MaxHandshakes + 10 {
		c.dialAs(testKey(8), id, 7) // and never speaks
	}
	for name, conn := range map[string]*tls.Conn{
		"an unknown key":  c.dialAs(testKey(8), id, 7),
		"its own key":     c.dialAs(testKey(7), id, 7),
		"for another log": c.dialAs(testKey(1), [32]byte{1}, 7),
	} {
		if _, _, err := readFrame(conn); err == nil {
			t.Errorf("%s got a link", name)
		}
	}
	c.start(1)
	c.await("a server to get a link", func() bool { return c.node(7).Status().Peers[0].Connected })
}

// Of five servers that commit, two have clocks a year ahead; then a year behind.
func TestTrapTwoClocksCannotSetTheTime(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := newCluster(t, 0)
	for _, skew := range []time.Duration{365 * 24 * time.Hour, -365 * 24 * time.Hour} {
		for i := range 2 {
			c.configs[i].Now = func() time.Time { return time.Now().Add(skew) }
		}
		c.start(1, 2, 3, 4, 5)
		for range 3 {
			c.commit(1, 2, 3, 4, 5)
		}
		n := c.node(3)
		c.stop(all...)
		// A hostile proposer may choose the older rule for the median.
		commit := n.chain.head().commit.Clone()
		commit.Signatures = slices.Clone(commit.Signatures)
		for _, s := range []int{1, 2} {
			i, _ := n.chain.validators.GetByAddress(cmted25519.PubKey(c.configs[0].Keys[s-1]).Address())
			commit.Signatures[i].Timestamp = time.Now().Add(skew)
		}
		for _, at := range []time.Time{n.app.time, must.Get(sm.MedianTimeLegacy(commit, n.chain.validators))} {
			if off := time.Since(at).Abs(); off > time.Hour {
				t.Errorf("the log's time is off by %v", off)
			}
		}
	}
}

func TestTrapDiskUseStaysBounded(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := startedCluster(t, 1, 2, 3, 4, 5)
	const blocks, size = 10 * keptSegments * 2, MaxStatement
	for range blocks {
		statement := c.newStatement("!", size)
		c.node(1).Submit(statement)
		c.await("the entry", func() bool { return c.node(1).app.has(statement) })
	}
	c.stop(all...)
	total := c.diskUse(2)
	if limit := keptSegments*c.configs[0].SnapshotEvery*size + 2*walLimit; total > limit {
		t.Errorf("the folder holds %d bytes, over %d", total, limit)
	}
}

// A hostile server floods a link with statements, and then with garbage.
func TestHostileLink(t *testing.T) {
	t.Parallel()
	c := startedCluster(t, 3, 4, 5, 6, 7)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, s := range []int{3, 4, 5, 6, 7} {
		conn := c.dialAs(testKey(1), c.node(s).cfg.ID, s)
		go io.Copy(io.Discard, conn)
		go func() {
			for n := 0; n < 2000 && ctx.Err() == nil; n++ {
				conn.Write(statementFrame(int64(n%2)<<40, c.newStatement([]string{"!", "?", ""}[n%3], 3000)))
			}
		}()
	}
	for range 5 {
		c.commit(3, 4, 5, 6, 7)
	}
	for _, frame := range [][]byte{
		newFrame(consensus.VoteChannel, []byte{0x32, 0}), newFrame(consensus.DataChannel, []byte("garbage")),
		newFrame(statementChannel), newFrame(statementChannel, make([]byte, maxPayload+1)),
	} {
		conn := c.dialAs(testKey(2), c.node(7).cfg.ID, 7)
		conn.Write(frame)
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the link outlived frame %.10x", frame)
		}
	}
	c.commit(7, 3, 4, 5, 6)
}
