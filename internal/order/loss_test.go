package order

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/types"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

func TestWhenALostServerRemembersEnough(t *testing.T) {
	voted, voting := step{9, 0, precommit}, step{10, 1, precommit}
	for name, test := range map[string]struct {
		loss
		height, tip int64
		want        bool
	}{
		"no mark":                      {loss{}, 9, 9, false},
		"no mark, and no block yet":    {loss{}, 0, 0, false},
		"a copy, and no mark":          {loss{copied: voting}, 9, 9, false},
		"it has not voted since":       {loss{signed: voted}, 9, 9, true},
		"it has its last vote":         {loss{signed: voting, copied: voting, since: 9}, 9, 9, true},
		"and one that never left":      {loss{signed: voting, copied: step{10, 2, prevote}}, 9, 9, true},
		"it lacks its last vote":       {loss{signed: voting, copied: step{10, 1, prevote}}, 9, 9, false},
		"the peers lack its block":     {loss{signed: voting, copied: voting, since: 8}, 8, 8, true},
		"and it lacks its votes on it": {loss{signed: voting, copied: voting, since: 9}, 8, 8, false},
		"that vote's block is decided": {loss{signed: voting}, 10, 10, true},
		"or decided, and withheld":     {loss{signed: voting, copied: voting}, 9, 10, true},
		"it hears of a later block":    {loss{signed: voted}, 9, 10, false},
	} {
		if test.remembers(test.height, test.tip) != test.want {
			t.Errorf("%s: want %v", name, test.want)
		}
	}
}

// loseHome takes all of a server's files but its key, as a restore from the guide's backup does.
func (c *cluster) loseHome(servers ...int) {
	for _, s := range servers {
		c.wipe(s)
		os.Remove(c.configs[s-1].Mark)
		os.Remove(VotesCopy(c.configs[s-1].Mark))
	}
}

// forbidSigningTwice holds for the servers that start after it.
func (c *cluster) forbidSigningTwice() {
	for i := range c.configs {
		c.configs[i].SignedTwice = func(server int) { c.t.Errorf("server %d has signed twice", server) }
	}
}

// firstPrevote waits for a server's prevote in round 0 of its present height.
func (c *cluster) firstPrevote(server int) (v *types.Vote) {
	c.t.Helper()
	c.await("a prevote", func() bool {
		if n := c.node(server); n.currentEngine() != nil {
			v = n.currentEngine().state.GetRoundState().Votes.Prevotes(0).GetByIndex(n.chain.validatorIndex(server))
		}
		return v != nil
	})
	return v
}

// No peer has received the vote, and with two servers dead the log cannot go on without its server.
func TestANeededServerSignsNoStepAgain(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := markedCluster(t)
	c.freeze(all...)
	first := c.firstPrevote(7)
	c.stop(5, 6)
	for range 2 { // the second loss comes before it has recovered
		c.wipe(7)
		c.start(7)
		if second := c.firstPrevote(7); !slices.Equal(second.Signature, first.Signature) {
			t.Fatalf("server 7 has signed two prevotes at one step: %v and %v", first, second)
		}
	}
	c.unlinked.Store(false)
	c.commit(7, 1, 2, 3, 4)
}

// The losses come at any moment of a running log, and the peers hold the lost votes.
func TestThreeWipedServersGoOnWithTheirOwnVotes(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := newCluster(t, 20*time.Millisecond)
	c.forbidSigningTwice()
	for i := range c.configs {
		c.configs[i].Mark = c.dir(i+1) + ".mark"
	}
	c.start(all...)
	for turn, lost := range [][]int{{1, 2, 3}, {3, 4, 5}, {1, 6, 7}} {
		c.commit(all...)
		c.node(1).Submit(c.newStatement("!", 0))
		time.Sleep(time.Duration(turn) * c.roundTrip)
		c.stop(lost...)
		for _, s := range lost {
			c.wipe(s)
		}
		c.start(lost...)
	}
	c.commit(all...)
}

// Two liars hold the log's true end back, and two honest servers lag. The liars then serve one old block.
func TestAnOldBlockReleasesNoLostServer(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := markedCluster(t)
	old := c.freeze(all...)
	oldReport := must.Get(c.node(3).HandleRequest(7, request{kind: reportRequest}.bytes()))
	c.unlinked.Store(false)
	c.commit(all...)
	c.commit(all...)
	height := c.freeze(all...)
	c.firstPrevote(7)
	c.stop(5, 6)
	c.loseHome(7)
	c.setLie(func(_ int, r request, honest []byte) []byte {
		if r.kind == reportRequest {
			return oldReport
		}
		return honest
	})
	c.start(7)
	c.await("the later blocks", func() bool { return c.node(7).Status().Height == height && height > old })
	c.wantNoVote(7)
}

// Two servers vote, and say nothing to the lost one. It rejoins with a block that has its nonce.
func TestALostServerRejoinsWhileTwoHideTheirReports(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := markedCluster(t)
	c.loseHome(7)
	c.setLie(func(peer int, _ request, honest []byte) []byte {
		if peer <= 2 {
			return nil
		}
		return honest
	})
	c.start(7)
	c.commit(all...)
	c.await("its nonce to be withdrawn", func() bool { return len(c.node(3).chain.nonces.wanted()) == 0 })
}

// Blocks come, and none has its nonce. So it is when two liars pass only their own proposals.
func TestALostServerThatIsKeptOutOfARunningLogAsksForTheWord(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := markedCluster(t)
	c.loseHome(7)
	c.configs[7-1].Request = func(ctx context.Context, peer int, raw []byte) ([]byte, error) {
		if must.Get(parseRequest(raw)).kind == reportRequest {
			raw = request{kind: reportRequest}.bytes()
		}
		return c.request(ctx, 7, peer, raw)
	}
	c.start(7)
	c.wantNoVote(7)
	height := c.node(1).Status().Height
	c.await("it to wait while blocks come", func() bool { s := c.node(7).Status(); return s.Height > height && s.Hold == HeldForVotes })
	c.resume(7)
	c.commit(all...)
}

// lockedAndMarked returns a server's folder, after it has locked on a block and prevoted in the next round.
func lockedAndMarked(t *testing.T) (c *cluster, cfg Config, lock *types.Vote, last step) {
	c = newCluster(t, 0)
	cfg, last = c.configs[7-1], step{1, 1, prevote}
	cfg.Mark = cfg.Dir + ".mark"
	chain := c.reload(cfg).chain
	parts := types.NewPartSetFromData([]byte("block"), types.BlockPartSizeBytes)
	id := types.BlockID{Hash: parts.Hash(), PartSetHeader: parts.Header()}
	lock = signedVote(chain, 7, step{1, 0, precommit}, id)
	must.Get(0, errors.Join(chain.flush(), chain.wal.rewrite(0), chain.wal.saveVote(lock, parts, nil),
		chain.wal.saveVote(signedVote(chain, 7, last, id), nil, nil)))
	return c, cfg, lock, last
}

// The folder is gone, and the copy is cut or changed at every byte. It counts only with the lock and the last vote.
func TestOnlyAWholeCopyOfTheVotesCounts(t *testing.T) {
	t.Parallel()
	c, cfg, lock, last := lockedAndMarked(t)
	c.wipe(7)
	file := must.Get(os.OpenFile(VotesCopy(cfg.Mark), os.O_RDWR, 0))
	defer file.Close()
	whole := must.Get(os.ReadFile(file.Name()))
	counts := func(copied []byte) bool {
		must.Get(file.WriteAt(copied, 0))
		must.Get(0, file.Truncate(int64(len(copied))))
		chain := c.reload(cfg).chain
		remembers := chain.loss.remembers(0, 0)
		if b := chain.wal.ballots[1]; remembers && (b.last != last || !bytes.Equal(b.lock.Signature, lock.Signature) || !b.parts.IsComplete()) {
			t.Fatalf("it would sign with %+v", b)
		}
		return remembers
	}
	for i := range whole {
		changed := slices.Clone(whole)
		changed[i] ^= 1 << (i % 8)
		counts(changed)
		counts(whole[:i])
	}
	if !counts(whole) {
		t.Error("the whole copy does not count")
	}
	version := func(v string) []byte { return walRecord(types.EventDataRoundState{Step: v}) }
	if counts(bytes.Replace(whole, version(walVersion), version("lanternwall votes 2"), 1)) {
		t.Error("a copy of an unknown version counts")
	}
}

// The server has saved a block, and lost it before its precommit reached a peer. They need that precommit.
func TestVotesOnABlockThatNoPeerHasAreRecalled(t *testing.T) {
	t.Parallel()
	for _, rewritten := range []bool{false, true} {
		c, cfg, _, last := lockedAndMarked(t)
		chain := c.reload(cfg).chain
		must.Get(0, errors.Join(chain.wal.rewrite(0), chain.progress.raise(mark{height: 1}), chain.wal.endHeight(1),
			chain.wal.saveVote(signedVote(chain, 7, step{2, 0, prevote}, types.BlockID{}), nil, nil)))
		if rewritten {
			must.Get(0, chain.wal.rewrite(1))
		}
		c.wipe(7)
		chain = c.reload(cfg).chain
		if remembers := chain.loss.remembers(0, 0); remembers == rewritten || remembers && chain.wal.ballots[1].last != last {
			t.Errorf("rewritten: %v; remembers: %v; has %v", rewritten, remembers, chain.wal.ballots)
		}
	}
}

// An earlier program kept no copy.
func TestAMissingCopyLosesNothing(t *testing.T) {
	t.Parallel()
	c, cfg, _, last := lockedAndMarked(t)
	must.Get(0, os.Remove(VotesCopy(cfg.Mark)))
	chain := c.reload(cfg).chain
	if chain.progress.lost.Load() {
		t.Error("it counts as lost")
	}
	must.Get(0, chain.wal.rewrite(0))
	if c.wipe(7); c.reload(cfg).chain.wal.lastSigned() != last {
		t.Error("the next engine has not made the copy")
	}
}

func TestAnOlderCopyReplacesNoVotes(t *testing.T) {
	t.Parallel()
	c, cfg, lock, last := lockedAndMarked(t)
	copied := must.Get(os.ReadFile(VotesCopy(cfg.Mark)))
	must.Get(0, os.Truncate(VotesCopy(cfg.Mark), int64(bytes.Index(copied, lock.Signature))))
	chain := c.reload(cfg).chain
	if must.Get(0, chain.recallVotes()); chain.wal.lastSigned() != last {
		t.Errorf("its last vote is at %v", chain.wal.lastSigned())
	}
}

// A mark that stayed behind would later pass for all that the server has signed.
func TestNoVoteLeavesUnmarkedOrUncopied(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{"", VotesCopy("")} {
		c, cfg, _, _ := lockedAndMarked(t)
		chain := c.reload(cfg).chain
		must.Get(0, chain.wal.rewrite(0))
		must.Get(0, errors.Join(os.Remove(cfg.Mark+suffix), os.MkdirAll(cfg.Mark+suffix+"/in the way", 0o700)))
		if chain.wal.saveVote(signedVote(chain, 7, step{1, 1, precommit}, types.BlockID{}), nil, nil) == nil {
			t.Errorf("a vote is saved without %s", cfg.Mark+suffix)
		}
		if chain.wal.rewrite(0) == nil {
			t.Errorf("the next engine would send it without %s", cfg.Mark+suffix)
		}
	}
}

func TestNoncesFitInAFullBlockAndReachNoApp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	l, starting := c.reload(c.configs[7-1]), newNonces()
	app := application{host: &host{chain: l.chain, pool: l.pool}, scale: 1}
	for range MaxStatements {
		raw := c.newStatement("", 0)
		l.pool.senders[0].bulk.add(&pendingStatement{raw: raw, id: [32]byte(append(raw, make([]byte, 32)...))}, l.pool.room(1))
	}
	propose := func(height int64) [][]byte {
		txs := must.Get(app.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: height, MaxTxBytes: maxBlock})).Txs
		if !must.Get(app.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Height: height, Txs: txs})).IsAccepted() {
			t.Errorf("a block of %d statements is refused at height %d", len(txs), height)
		}
		return txs
	}
	for peer := 1; peer <= 5; peer++ {
		must.Get(l.HandleRequest(peer, newNonces().reportRequest().bytes()))
	}
	if left := starting.strip(propose(2)); len(left) != MaxStatements-5 || starting.holdsNewBlock() {
		t.Errorf("with the nonces of others, %d statements are left; new: %v", len(left), starting.holdsNewBlock())
	}
	must.Get(l.HandleRequest(6, starting.reportRequest().bytes()))
	if propose(1); len(starting.strip(propose(2))) != MaxStatements-6 || !starting.holdsNewBlock() {
		t.Error("its own nonce has not come back")
	}
	l.chain.nonces.peers[0].at = time.Now().Add(-reportTimeout)
	must.Get(l.HandleRequest(2, request{kind: reportRequest}.bytes()))
	if n := len(l.chain.nonces.wanted()); n != 4 {
		t.Errorf("%d nonces are wanted after one peer fell silent and another withdrew", n)
	}
	if alike := [][]byte{[]byte(noncePrefix), make([]byte, len(nonceStatement(request{})))}; len(starting.strip(alike)) != 2 {
		t.Error("other statements are stripped")
	}
}
