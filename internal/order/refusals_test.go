package order

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtstate "github.com/cometbft/cometbft/proto/tendermint/state"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// Each input here is right in everything but one thing.

// unknownField is a field of a protocol buffer that readers skip.
var unknownField = []byte{15 << 3, 1}

// fieldThen returns a field, and what follows it.
func fieldThen(field, rest []byte) []byte {
	var b cryptobyte.Builder
	addField(&b, field)
	return append(b.BytesOrPanic(), rest...)
}

// commitWith returns the bytes of the sample's commit after a change.
func (s sample) commitWith(change func(*cmtproto.Commit)) []byte {
	var pb cmtproto.Commit
	pb.Unmarshal(commitBytes(s.block.commit))
	change(&pb)
	return must.Get(pb.Marshal())
}

func unsigned(c *cmtproto.Commit)  { c.Signatures[0].Signature[0] ^= 1 }
func elsewhere(c *cmtproto.Commit) { c.BlockID.Hash[0] ^= 1 }
func higher(c *cmtproto.Commit)    { c.Height++ }

func TestMalformedCommits(t *testing.T) {
	s := newSample(t)
	for name, b := range map[string][]byte{
		"six places":      s.commitWith(func(c *cmtproto.Commit) { c.Signatures = c.Signatures[1:] }),
		"height zero":     s.commitWith(func(c *cmtproto.Commit) { c.Height = 0 }),
		"a round below 0": s.commitWith(func(c *cmtproto.Commit) { c.Round = -1 }),
		"a second form":   append(commitBytes(s.block.commit), unknownField...),
	} {
		if _, err := parseCommit(b); err == nil {
			t.Errorf("%s: it parses", name)
		}
	}
	if c, err := parseCommit(nil); c != nil || err != nil {
		t.Errorf("the commit of height 0 is %v, %v", c, err)
	}
}

func TestFalseBlocksAreNotTaken(t *testing.T) {
	s := newSample(t)
	commit, block := commitBytes(s.block.commit), must.Get(must.Get(s.block.block.ToProto()).Marshal())
	// named returns a block with a commit that names its bytes, but is not signed for them.
	named := func(hash, block []byte) []byte {
		parts := types.NewPartSetFromData(block, types.BlockPartSizeBytes).Header()
		return fieldThen(s.commitWith(func(c *cmtproto.Commit) { c.BlockID.Hash, c.BlockID.PartSetHeader = hash, parts.ToProto() }), block)
	}
	c := s.log.chain
	huge := types.MakeBlock(1, []types.Tx{make([]byte, MaxScale*maxBlock)}, &types.Commit{}, nil)
	huge.Header = s.block.block.Header
	huge.DataHash = huge.Data.Hash()
	for name, b := range map[string][]byte{
		"no commit":        fieldThen(nil, block),
		"no block":         fieldThen(commit, nil),
		"another's height": fieldThen(s.commitWith(higher), block),
		"another's hash":   fieldThen(s.commitWith(elsewhere), block),
		"a second form":    named(s.block.block.Hash(), slices.Concat(block, unknownField)),
		"too large":        named(huge.Hash(), must.Get(must.Get(huge.ToProto()).Marshal())),
	} {
		if _, err := parseDecidedBlock(b); err == nil {
			t.Errorf("%s: it parses", name)
		}
	}

	good := fieldThen(s.block.bytes(), nil)
	must.Get(c.verifyBlocks(good, 0))
	if _, err := c.verifyBlocks(good, 1); err == nil {
		t.Error("a block of another height was taken")
	}
	s.log.cfg.Request = func(context.Context, int, []byte) ([]byte, error) { return nil, nil }
	if _, err := s.log.fetchBlocks(t.Context(), 3, 0, time.Minute); err == nil {
		t.Error("no blocks were taken for some")
	}
	liar := 0
	s.log.cfg.Lied = func(peer int) { liar = peer }
	s.log.cfg.Request = func(context.Context, int, []byte) ([]byte, error) { return good[:len(good)-1], nil }
	if _, err := s.log.fetchBlocks(t.Context(), 3, 0, time.Minute); err == nil || liar != 3 {
		t.Errorf("for blocks that are cut short, server %d is named: %v", liar, err)
	}
	for name, change := range map[string]func(*cmtproto.Commit){
		"a false signature": unsigned,
		"a false address":   func(c *cmtproto.Commit) { c.Signatures[0].ValidatorAddress[0] ^= 1 },
	} {
		if _, err := c.verifyBlocks(fieldThen(fieldThen(s.commitWith(change), block), nil), 0); err == nil {
			t.Errorf("%s: the block was taken", name)
		}
	}
}

// Five servers have signed these, so the log has forked, or this server's folder is another's.
func TestABlockMustFollowOurs(t *testing.T) {
	s := newSample(t)
	for name, change := range map[string]func(*chain){
		"a gap":          func(c *chain) { c.state.LastBlockHeight = -1 },
		"another parent": func(c *chain) { c.state.LastBlockID = s.block.commit.BlockID },
	} {
		l := sampleLog(t, t.TempDir())
		change(l.chain)
		if err := l.applyFetched(&fetchedLog{blocks: []*decidedBlock{s.block}}); err == nil || !strings.Contains(err.Error(), "does not follow") {
			t.Errorf("%s: %v", name, err)
		}
		if _, err := execute(l.chain.state, s.block); err == nil {
			t.Errorf("%s: a block from the disk would be applied", name)
		}
	}
}

func TestFalseSnapshotsAreNotTaken(t *testing.T) {
	s := newSample(t)
	body, commit := s.snapshot.body(), commitBytes(s.block.commit)
	fetch := func(commit []byte, more ...byte) error {
		offered, reply := offer(1, body, commit)
		s.log.cfg.Request = func(context.Context, int, []byte) ([]byte, error) { return append(reply, more...), nil }
		_, err := s.log.fetchSnapshot(t.Context(), []int{1}, offered)
		return err
	}
	if err := fetch(commit); err != nil {
		t.Fatal(err)
	}
	if fetch(commit, 0) == nil {
		t.Error("a snapshot longer than its offer was taken")
	}
	for name, change := range map[string]func(*cmtproto.Commit){"unsigned": unsigned, "of another block": elsewhere, "of another height": higher} {
		if fetch(s.commitWith(change)) == nil {
			t.Errorf("a snapshot was taken with a commit that is %s", name)
		}
	}

	body[0]++
	if fetch(commit) == nil {
		t.Error("a snapshot of a later version was taken")
	}
	body[0]--

	withState := func(change func(*cmtstate.State), more ...byte) []byte {
		pb := must.Get(s.snapshot.state.ToProto())
		change(pb)
		return append([]byte{formatVersion}, fieldThen(append(must.Get(pb.Marshal()), more...), nil)...)
	}
	for name, test := range map[string]struct{ body, commit []byte }{
		"a later version":     {append([]byte{formatVersion + 1}, body[1:]...), commit},
		"a second form":       {withState(func(*cmtstate.State) {}, unknownField...), commit},
		"no validators":       {withState(func(s *cmtstate.State) { s.Validators = nil }), commit},
		"no block's rules":    {withState(func(s *cmtstate.State) { s.ConsensusParams.Block = nil }), commit},
		"no evidence's rules": {withState(func(s *cmtstate.State) { s.ConsensusParams.Evidence = nil }), commit},
		"no keys' rules":      {withState(func(s *cmtstate.State) { s.ConsensusParams.Validator = nil }), commit},
		"no version's rules":  {withState(func(s *cmtstate.State) { s.ConsensusParams.Version = nil }), commit},
		"no commit":           {body, nil},
		"another's commit":    {body, s.commitWith(elsewhere)},
		"junk at height zero": {(&snapshot{state: sampleLog(t, t.TempDir()).chain.state}).body(), []byte("junk")},
	} {
		if _, err := parseSnapshot(test.body, test.commit); err == nil {
			t.Errorf("%s: it parses", name)
		}
	}
}

func TestMalformedRequestsAndReports(t *testing.T) {
	s, good := newSample(t), request{}.bytes()
	for name, b := range map[string][]byte{
		"only a version":  good[:1],
		"a later version": append([]byte{formatVersion + 1}, good[1:]...),
		"an unknown kind": request{kind: requestKinds}.bytes(),
		"a huge height":   request{height: 1 << 62}.bytes(),
		"a byte more":     append(slices.Clone(good), 0),
	} {
		if _, err := s.log.HandleRequest(1, b); err == nil {
			t.Errorf("%s: the request was answered", name)
		}
	}
	if _, err := sampleLog(t, t.TempDir()).HandleRequest(1, good); err == nil {
		t.Error("a server reported height 0 before it had read its disk")
	}

	var many report
	for height := range int64(keptSegments + 1) {
		many.snapshots = append(many.snapshots, snapshotInfo{height: height})
	}
	for name, b := range map[string][]byte{
		"nothing":         {},
		"voting twice":    append([]byte{3}, new(report).bytes()[1:]...),
		"an unknown flag": append([]byte{4}, new(report).bytes()[1:]...),
		"an offer twice":  (&report{snapshots: []snapshotInfo{{height: 1}, {height: 1}}}).bytes(),
		"too many offers": many.bytes(),
	} {
		if _, err := parseReport(b); err == nil {
			t.Errorf("%s: the report parses", name)
		}
	}
}

func TestMalformedFrames(t *testing.T) {
	if _, _, err := readFrame(bytes.NewReader(newFrame(pingChannel, make([]byte, maxPayload+1)))); err == nil {
		t.Error("a frame that is too large was read")
	}
	s := newSample(t)
	e := must.Get(s.log.startEngine(t.Context()))
	defer e.stop()
	l := newLink(e.network, 1, nil) // the engine does not know it, and panics at any message
	defer l.close()
	for name, test := range map[string]struct {
		frame []byte
		want  string
	}{
		"a statement without a height": {newFrame(statementChannel, []byte("short")), errMalformed.Error()},
		"a statement too large":        {statementFrame(1, make([]byte, MaxStatement+1)), errMalformed.Error()},
		"a vote and then junk":         {append(s.voteFrame(), 0xff), "EOF"},
		"two messages":                 {newFrame(consensus.VoteChannel, []byte{2<<3 | 2, 0}, s.voteFrame()[4:]), errMalformed.Error()},
		"a panic":                      {s.voteFrame(), "bad consensus message"},
	} {
		if err := l.receive(test.frame[0], test.frame[4:]); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
	s.vote.Type, s.vote.ValidatorIndex = cmtproto.PrevoteType, e.network.validatorIndex
	if err := l.receive(s.voteFrame()[0], s.voteFrame()[4:]); err != nil {
		t.Errorf("the server's own prevote came back, and reached the engine: %v", err)
	}

	for _, claim := range []*cmtcons.VoteSetMaj23{
		{Height: 2, Type: cmtproto.PrevoteType, BlockID: s.block.commit.BlockID.ToProto()}, {Height: 2, Type: cmtproto.PrecommitType},
	} {
		frame := consensusFrame(p2p.Envelope{ChannelID: consensus.StateChannel, Message: claim})
		if err := l.receive(frame[0], frame[4:]); err != nil || len(l.priority) > 0 { // it would reply
			t.Errorf("the claim %v reached the engine: %v", claim, err)
		}
	}

	config := must.Get(wire.PinnedTLS(testKey(1), func(ed25519.PublicKey) bool { return true }, "test"))
	ours, theirs := net.Pipe()
	defer ours.Close()
	l.conn = tls.Server(ours, config)
	go func() {
		defer theirs.Close()
		tls.Client(theirs, config).Write(newFrame(statementChannel))
	}()
	if err := l.read(); err != errMalformed {
		t.Errorf("a link with a malformed frame ended with %v", err)
	}
}

func TestTheNewestSnapshotThatThreeOfferIsTaken(t *testing.T) {
	var reports []peerReport
	for peer := 1; peer <= 6; peer++ {
		reports = append(reports, peerReport{peer: peer, report: report{snapshots: []snapshotInfo{{height: 400 - 200*int64(peer/4)}}}})
	}
	if best, _ := newestTrustedSnapshot(reports); best.height != 400 {
		t.Errorf("got the one at height %d", best.height)
	}
}

func TestProposalsBeyondTheLimitsAreRejected(t *testing.T) {
	for name, r := range map[string]*abci.RequestProcessProposal{
		"too many statements":       {Height: 2, Txs: make([][]byte, MaxStatements+1)},
		"a statement too large":     {Height: 2, Txs: [][]byte{make([]byte, MaxStatement+1)}},
		"a statement with no clock": {Height: 1, Txs: [][]byte{{1}}},
	} {
		if must.Get(application{scale: 1}.ProcessProposal(t.Context(), r)).IsAccepted() {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestImpossibleConfigurations(t *testing.T) {
	for name, spoil := range map[string]func(*Config){
		"server 0":         func(c *Config) { c.Self = 0 },
		"server 8":         func(c *Config) { c.Self = 8 },
		"no key":           func(c *Config) { c.Key = nil },
		"a peer's no key":  func(c *Config) { c.Keys[0] = nil },
		"two with one key": func(c *Config) { c.Keys[0] = c.Keys[1] },
	} {
		cfg := sampleLog(t, t.TempDir()).cfg
		spoil(&cfg)
		if _, err := New(cfg, nil); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

// A liar could otherwise make a server believe that it is behind, and stop voting.
func TestAReportedHeightMustBeProved(t *testing.T) {
	s := newSample(t)
	for name, reply := range map[string][]byte{
		"true":      append([]byte{1}, fieldThen(commitBytes(s.block.commit), nil)...),
		"unsigned":  append([]byte{1}, fieldThen(s.commitWith(unsigned), nil)...),
		"malformed": {2},
	} {
		l := sampleLog(t, t.TempDir())
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		l.cfg.Request = func(context.Context, int, []byte) ([]byte, error) { cancel(); return reply, nil }
		if l.pollReports(ctx, 1); l.reports[0].receivedAt.IsZero() == (name == "true") {
			t.Errorf("%s: the report is %+v", name, l.reports[0])
		}
	}
}

func TestAStatementIsQueuedOnceAndOnlyIfItFits(t *testing.T) {
	l := sampleLog(t, t.TempDir())
	for _, size := range []int{1, 1, MaxStatement + 1} {
		l.Submit(make([]byte, size))
	}
	if queued := l.pool.senders[l.cfg.Self-1].unchecked.statements; len(queued) != 1 {
		t.Errorf("%d statements were queued", len(queued))
	}
}

// idleEngine returns an engine that is in the sample's first round, and does not run.
func (s sample) idleEngine(signedTwice func(int)) *engine {
	c, cfg := s.log.chain, s.log.cfg
	cfg.SignedTwice = signedTwice
	e := &engine{state: new(consensus.State), network: &network{chain: c, cfg: cfg}}
	e.state.Validators = c.validators.Copy()
	e.state.Votes = cstypes.NewHeightVoteSet(c.chainID, 1, e.state.Validators)
	return e
}

// Anyone can pass on a proposal, so nothing but two of its own may get a proposer named.
func TestAProposerIsNamedOnlyForTwoProposals(t *testing.T) {
	s := newSample(t)
	c := s.log.chain
	proposer := c.cfg.serverWithKey(c.validators.GetProposer().PubKey.Bytes())
	s.log.cfg.Self = proposer%servers + 1
	first := types.NewProposal(1, 0, -1, s.block.commit.BlockID)
	for name, test := range map[string]struct {
		held   *types.Proposal
		signer int
		change func(*cmtproto.Proposal)
	}{
		"":                {first, proposer, func(*cmtproto.Proposal) {}},
		"the first":       {nil, proposer, func(*cmtproto.Proposal) {}},
		"another's":       {first, s.log.cfg.Self, func(*cmtproto.Proposal) {}},
		"the same again":  {first, proposer, func(p *cmtproto.Proposal) { p.BlockID = first.BlockID.ToProto() }},
		"the next height": {first, proposer, func(p *cmtproto.Proposal) { p.Height++ }},
		"the next round":  {first, proposer, func(p *cmtproto.Proposal) { p.Round++ }},
		"a malformed one": {first, proposer, func(p *cmtproto.Proposal) { p.Type = 0 }},
	} {
		named := 0
		e := s.idleEngine(func(server int) { named = server })
		e.state.Proposal = test.held
		p := first.ToProto()
		p.BlockID.Hash = make([]byte, sha256.Size)
		test.change(p)
		p.Signature = ed25519.Sign(testKey(test.signer), types.ProposalSignBytes(c.chainID, p))
		if e.detectConflictingProposal(p); (named == proposer) != (name == "") {
			t.Errorf("%q: server %d is named", name, named)
		}
	}
}

// The engine keeps every vote for a block that is claimed, so a claim must rest on an honest vote.
func TestASecondVoteCountsOnlyBesideThreeOthers(t *testing.T) {
	s := newSample(t)
	c, block := s.log.chain, s.block.commit.BlockID
	prevote := func(index int32, id types.BlockID) *types.Vote {
		v := &types.Vote{Type: cmtproto.PrevoteType, Height: 1, BlockID: id, ValidatorIndex: index, ValidatorAddress: c.validators.Validators[index].Address}
		v.Signature = ed25519.Sign(testKey(c.serverAt(index)), types.VoteSignBytes(c.chainID, v.ToProto()))
		return v
	}
	for _, test := range []struct {
		others int32
		kind   cmtproto.SignedMsgType
		want   bool
	}{{3, cmtproto.PrevoteType, true}, {2, cmtproto.PrevoteType, false}, {3, cmtproto.PrecommitType, false}} {
		e := s.idleEngine(func(int) {})
		prevotes := e.state.Votes.Prevotes(0)
		for index := range test.others {
			prevotes.AddVote(prevote(index, block))
		}
		prevotes.AddVote(prevote(6, types.BlockID{}))
		reported := prevote(6, block)
		reported.Type = test.kind
		e.ReportConflictingVotes(nil, reported)
		if counted, _ := prevotes.AddVote(prevote(6, block)); counted != test.want {
			t.Errorf("%+v: counted is %v", test, counted)
		}
	}
}

func TestTheDialledServerMustNameTheLog(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	l := sampleLog(t, t.TempDir())
	go newLinks(l.cfg, func(int) string { return listener.Addr().String() }, nil).DialLog(t.Context(), 1)
	config := must.Get(wire.PinnedTLS(testKey(1), nil))
	config.VerifyConnection = nil
	conn := tls.Server(must.Get(listener.Accept()), config)
	defer conn.Close()
	if conn.Handshake() == nil {
		t.Error("a server that named no log was taken")
	}
}
