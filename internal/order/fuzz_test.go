package order

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"flag"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// A sample is a log of one block, made by hand from fixed keys and times.
type sample struct {
	log      *Log
	block    *decidedBlock
	vote     *types.Vote
	snapshot snapshot
}

func sampleLog(t testing.TB, dir string) *Log {
	cfg := Config{Dir: dir, Self: 7, Key: testKey(7), Keys: testKeys(), Logger: slog.New(slog.DiscardHandler)}
	cfg.Dial = unreachable
	return must.Get(New(cfg, &testApp{cluster: &cluster{t: t}, applied: map[[32]byte]bool{}}))
}

func newSample(t testing.TB) sample {
	s := sample{log: sampleLog(t, t.TempDir())}
	c := s.log.chain
	block := must.Get(c.state.MakeBlock(1, nil, &types.Commit{}, nil, c.validators.GetProposer().Address))
	parts := must.Get(block.MakePartSet(types.BlockPartSizeBytes))
	id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	commit := &types.Commit{Height: 1, BlockID: id, Signatures: slices.Repeat([]types.CommitSig{types.NewCommitSigAbsent()}, servers)}
	for i, v := range c.validators.Validators[:quorum] {
		s.vote = &types.Vote{Type: cmtproto.PrecommitType, Height: 1, BlockID: id, Timestamp: time.Unix(2, 0).UTC(), ValidatorAddress: v.Address, ValidatorIndex: int32(i)}
		s.vote.Signature = ed25519.Sign(testKey(c.cfg.serverWithKey(v.PubKey.Bytes())), types.VoteSignBytes(c.chainID, s.vote.ToProto()))
		commit.Signatures[i] = s.vote.CommitSig()
	}
	s.block = &decidedBlock{block, commit, parts}
	s.snapshot = snapshot{must.Get(execute(c.state, s.block)), []byte("app"), commit}
	if err := c.load(); err != nil {
		t.Fatal(err)
	}
	c.progress.lost.Store(false) // as at a founding
	if err := s.log.applyFetched(&fetchedLog{blocks: []*decidedBlock{s.block}}); err != nil {
		t.Fatal(err)
	}
	return s
}

func (s sample) voteFrame() []byte {
	return consensusFrame(p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: s.vote.ToProto()}})
}

var update = flag.Bool("update", false, "rewrite testdata/vectors.json")

func TestVectors(t *testing.T) {
	s := newSample(t)
	vectors := map[string]string{"chain_id": s.log.chain.chainID}
	for name, b := range map[string][]byte{
		"request":     request{snapshotRequest, 200, 7}.bytes(),
		"report":      must.Get(s.log.HandleRequest(1, request{}.bytes())),
		"lost_report": (&report{lost: true}).bytes(),
		"blocks":      must.Get(s.log.HandleRequest(1, request{kind: blocksRequest}.bytes())),
		"snapshot":    s.snapshot.body(),
		"entry_frame": statementFrame(1, []byte("entry")),
		"vote_frame":  s.voteFrame(),
	} {
		vectors[name] = hex.EncodeToString(b)
	}
	got := append(must.Get(json.MarshalIndent(vectors, "", "\t")), '\n')
	if *update {
		os.WriteFile("testdata/vectors.json", got, 0o644)
	}
	if !bytes.Equal(got, must.Get(os.ReadFile("testdata/vectors.json"))) {
		t.Errorf("the encodings have changed:\n%s", got)
	}
}

func FuzzHandleRequest(f *testing.F) {
	s := newSample(f)
	for kind := range uint8(requestKinds) {
		f.Add(request{kind: kind}.bytes())
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if _, err := s.log.HandleRequest(1, b); err == nil && !bytes.Equal(must.Get(parseRequest(b)).bytes(), b) {
			t.Error("the request has two encodings")
		}
	})
}

func FuzzReport(f *testing.F) {
	s := newSample(f)
	f.Add(must.Get(s.log.HandleRequest(1, request{}.bytes())))
	f.Fuzz(func(t *testing.T, b []byte) {
		r, err := parseReport(b)
		if err != nil {
			return
		}
		if !bytes.Equal(r.bytes(), b) {
			t.Error("the report has two encodings")
		}
		if best, _ := newestTrustedSnapshot([]peerReport{{report: r, peer: 1}, {report: r, peer: 2}}); best.height > 0 {
			t.Error("two servers vouched for a snapshot")
		}
		if r.commit != nil && s.log.chain.verify(r.commit) == nil && r.height() != 1 {
			t.Error("proved a false height")
		}
	})
}

func FuzzDecided(f *testing.F) {
	s := newSample(f)
	f.Add(s.block.bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		d, err := parseDecidedBlock(b)
		if err != nil || s.log.chain.verify(d.commit) != nil {
			return
		}
		if !bytes.Equal(d.bytes(), b) || !d.block.HashesTo(s.block.block.Hash()) {
			t.Error("accepted another block")
		}
		d.commit.ToVoteSet(s.log.chain.chainID, s.log.chain.validators.Copy()) // panics if the engine would
	})
}

func FuzzLandmark(f *testing.F) {
	s := newSample(f)
	f.Add(s.log.chain.landmarkFor(0))
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := parseLandmark(b)
		if err == nil && s.log.chain.verify(m.commit) == nil && m.contradicts(s.log.chain.head()) {
			t.Error("proved a second history")
		}
	})
}

func FuzzEndorsements(f *testing.F) {
	o := snapshotInfo{height: 1}
	f.Add(endorsedBy(o, 1, 2).bytes())
	cfg := Config{Keys: testKeys()}
	f.Fuzz(func(t *testing.T, b []byte) {
		es := cfg.readEndorsements(b)
		if slices.ContainsFunc(es, func(e endorsement) bool { return e.snapshotInfo != o || es.suffice(o) }) {
			t.Error("forged an endorsement")
		}
	})
}

func FuzzSnapshot(f *testing.F) {
	s := newSample(f)
	f.Add(s.snapshot.body(), commitBytes(s.block.commit))
	f.Fuzz(func(t *testing.T, body, commit []byte) {
		if s, err := parseSnapshot(body, commit); err == nil && (!bytes.Equal(s.body(), body) || !bytes.Equal(commitBytes(s.commit), commit)) {
			t.Error("the snapshot has two encodings")
		}
	})
}

// Whatever a peer answers to a request for blocks or for a snapshot, nothing but
// the log's own is taken.
func FuzzCatchUp(f *testing.F) {
	s := newSample(f)
	body := s.snapshot.body()
	offered, chunk := offer(1, body, commitBytes(s.block.commit))
	f.Add(must.Get(s.log.HandleRequest(1, request{kind: blocksRequest}.bytes())))
	f.Add(chunk)
	f.Fuzz(func(t *testing.T, reply []byte) {
		s.log.cfg.Request = func(context.Context, int, []byte) ([]byte, error) { return reply, nil }
		if m, err := s.log.fetchBlocks(t.Context(), 1, 0, time.Minute); err == nil &&
			(len(m.blocks) != 1 || !m.blocks[0].block.HashesTo(s.block.block.Hash())) {
			t.Error("took other blocks")
		}
		if m, err := s.log.fetchSnapshot(t.Context(), []int{1}, offered); err == nil &&
			(!bytes.Equal(m.snapshot.body(), body) || !m.snapshot.commit.BlockID.Equals(s.block.commit.BlockID)) {
			t.Error("took another snapshot")
		}
	})
}

// Whatever a segment holds, loading it gives a prefix of the log or an error.
func FuzzSegment(f *testing.F) {
	s := newSample(f)
	path := s.log.chain.disk.path(0)
	f.Add(must.Get(os.ReadFile(path)))
	f.Fuzz(func(t *testing.T, b []byte) {
		os.WriteFile(path, b, 0o600)
		c := sampleLog(t, s.log.cfg.Dir).chain
		if c.load() == nil && c.head().height > 0 && !c.state.Equals(s.snapshot.state) {
			t.Error("loaded another log")
		}
	})
}

func FuzzWAL(f *testing.F) {
	s := newSample(f)
	c, id := s.log.chain, s.block.commit.BlockID
	b := &ballot{votes: map[slot]*types.Vote{}, parts: s.block.parts}
	b.addCounted([]*types.Vote{signedVote(c, 1, step{2, 0, prevote}, id)})
	b.addOwn(signedVote(c, 7, step{2, 0, precommit}, id))
	f.Add(append(endOfHeight(1), b.records(c.wal.self)...))
	must.Get(0, c.wal.rewrite(1))
	f.Fuzz(func(t *testing.T, b []byte) {
		must.Get(0, os.WriteFile(walPath(c.cfg.Dir), b, 0o600))
		var mended [2][]byte
		for i := range mended {
			must.Get(0, c.loadWAL())
			must.Get(0, c.wal.rewrite(1))
			mended[i] = must.Get(os.ReadFile(walPath(c.cfg.Dir)))
		}
		if !bytes.Equal(mended[0], mended[1]) {
			t.Error("the mended log reads differently")
		}
	})
}

// No frame from a peer stops a running engine, or the process.
func FuzzFrames(f *testing.F) {
	s := newSample(f)
	step := consensusFrame(p2p.Envelope{ChannelID: consensus.StateChannel, Message: &cmtcons.NewRoundStep{Height: 1, Step: 3, LastCommitRound: -1}})
	valid := consensusFrame(p2p.Envelope{ChannelID: consensus.StateChannel, Message: &cmtcons.NewValidBlock{Height: 1,
		BlockPartSetHeader: s.block.commit.BlockID.ToProto().PartSetHeader, BlockParts: s.block.parts.BitArray().ToProto()}})
	part := consensusFrame(p2p.Envelope{ChannelID: consensus.DataChannel, Message: &cmtcons.BlockPart{Height: 2, Part: *must.Get(s.block.parts.GetPart(0).ToProto())}})
	f.Add(slices.Concat(step, valid, part, s.voteFrame(), newFrame(pingChannel), statementFrame(1, []byte("entry"))))
	e := must.Get(s.log.startEngine(f.Context()))
	f.Cleanup(func() { e.stop() })
	f.Fuzz(func(t *testing.T, b []byte) {
		l := newLink(e.network, 1, nil)
		defer l.close()
		e.reactor.InitPeer(l)
		e.reactor.AddPeer(l)
		for r := bytes.NewReader(b); ; {
			start := len(b) - r.Len()
			channel, payload, err := readFrame(r)
			if err != nil || l.receive(channel, payload) != nil {
				break
			}
			if !bytes.HasPrefix(b[start:], newFrame(channel, payload)) {
				t.Error("the frame has two encodings")
			}
		}
		if e.ctx.Err() != nil {
			t.Fatal(e.stop())
		}
	})
}
