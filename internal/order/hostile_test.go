package order

import (
	"context"
	"crypto/ed25519"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/lanternwall/lanternwall/internal/server/peer"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// loneServer returns a cluster of which only server 7 still runs, stuck at a height.
func loneServer(t *testing.T) (*cluster, *node) {
	c := startedCluster(t, all...)
	c.freeze(all...)
	c.stop(1, 2, 3, 4, 5, 6)
	return c, c.node(7)
}

// addVotes gives a node the votes of servers 1 to 5 on the block that it is deciding.
func (n *node) addVotes(e *engine, kind cmtproto.SignedMsgType, height int64, round int32, id types.BlockID) {
	for i, v := range n.chain.validators.Validators {
		if server := n.cfg.serverWithKey(v.PubKey.Bytes()); server <= quorum {
			vote := &types.Vote{Type: kind, Height: height, Round: round, BlockID: id, Timestamp: time.Now().UTC(),
				ValidatorAddress: v.Address, ValidatorIndex: int32(i)}
			vote.Signature = ed25519.Sign(testKey(server), types.VoteSignBytes(n.chain.chainID, vote.ToProto()))
			e.state.AddVote(vote, p2p.ID(rune('a'+round)))
		}
	}
}

// A proposer gives one server a non-canonical copy of the block that the others commit: the same
// hash, but other bytes. The engine would panic, and again at every start.
func TestNonCanonicalBlocks(t *testing.T) {
	t.Parallel()
	for name, encode := range map[string]func(*cmtproto.Block) []byte{
		"padded": func(b *cmtproto.Block) []byte { return append(must.Get(b.Marshal()), 15<<3, 1) },
		"invalid": func(b *cmtproto.Block) []byte {
			b.LastCommit.Round++
			return must.Get(b.Marshal())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, n := loneServer(t)
			e, height, proposer := n.currentEngine(), n.Status().Height+1, 7
			round := e.state.GetRoundState().Round
			for proposer == 7 {
				round += 2
				n.addVotes(e, cmtproto.PrecommitType, height, round-1, types.BlockID{})
				c.await("a fresh round", func() bool { return e.state.GetRoundState().Round == round })
				proposer = n.cfg.serverWithKey(e.state.GetRoundState().Validators.GetProposer().PubKey.Bytes())
			}
			block := must.Get(e.state.GetState().MakeBlock(height, nil, n.chain.head().commit, nil, n.chain.validators.Validators[0].Address))
			parts := must.Get(block.MakePartSet(types.BlockPartSizeBytes))
			id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}

			other := types.NewPartSetFromData(encode(must.Get(block.ToProto())), types.BlockPartSizeBytes)
			proposal := types.NewProposal(height, round, -1, types.BlockID{Hash: id.Hash, PartSetHeader: other.Header()})
			proposal.Signature = ed25519.Sign(testKey(proposer), types.ProposalSignBytes(n.chain.chainID, proposal.ToProto()))
			e.state.SetProposalAndBlock(proposal, nil, other, "liar")
			if name == "invalid" { // five prevotes are enough for this one
				n.addVotes(e, cmtproto.PrevoteType, height, round, id)
			}
			n.addVotes(e, cmtproto.PrecommitType, height, round, id)
			e.state.AddProposalBlockPart(height, round, parts.GetPart(0), "honest")
			c.await("the block", func() bool { return n.Status().Height == height || e.ctx.Err() != nil })
			if err := context.Cause(e.ctx); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestANonCanonicalBlockIsNotTakenWhenCatchingUp(t *testing.T) {
	s := newSample(t)
	s.block.block.LastCommit.Round++
	if _, err := parseDecidedBlock(s.block.bytes()); err == nil {
		t.Error("took other bytes than those that were committed")
	}
}

// While the log is stalled, a server sends junk that CometBFT would write to
// disk, and connects afresh in the hope of a new allowance.
func TestJunkCannotFillTheDisk(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c, n := loneServer(t)
	part := must.Get(types.NewPartSetFromData(make([]byte, types.BlockPartSizeBytes), types.BlockPartSizeBytes).GetPart(0).ToProto())
	junk := consensusFrame(p2p.Envelope{ChannelID: consensus.DataChannel, Message: &cmtcons.BlockPart{Height: 1, Part: *part}})
	for range 8 {
		conn := c.dialAs(testKey(1), n.cfg.ID, 7)
		for range 48 {
			conn.Write(junk)
		}
		conn.SetDeadline(time.Now().Add(idleInterval))
		io.Copy(io.Discard, conn)
		conn.NetConn().Close()
	}
	c.stop(7)
	if total := c.diskUse(7); total > 1<<20 {
		t.Errorf("a peer put %d bytes on the disk at one height", total)
	}
}

// CometBFT deletes the start of its own WAL, and with it our votes, once the folder that holds it has
// a gibibyte of anything. Hostile servers can see to that. Ours must stay.
func TestLongHeightKeepsItsVotes(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c, n := loneServer(t)
	height := n.Status().Height
	c.await("a vote on the next block", func() bool {
		steps := ownVotes(c.dir(7))
		return len(steps) > 0 && steps[len(steps)-1].height > height && steps[len(steps)-1].kind > 0
	})
	fullBlocks := filepath.Join(c.dir(7), "sparse")
	if os.WriteFile(fullBlocks, nil, 0o600) != nil || os.Truncate(fullBlocks, 1<<30) != nil {
		t.Fatal("cannot make a sparse file")
	}
	part := types.NewPartSetFromData(make([]byte, types.BlockPartSizeBytes), types.BlockPartSizeBytes).GetPart(0)
	for range 200 {
		n.currentEngine().state.AddProposalBlockPart(1, 0, part, "liar")
	}
	time.Sleep(7 * time.Second) // CometBFT would look at its files every 5 s
	c.stop(7)
	if c.reload(c.configs[7-1]).chain.wal.ballots[height+1] == nil {
		t.Errorf("forgot its vote at height %d", height+1)
	}
}

// The listener also drops whoever stays unauthenticated for peer.HandshakeTimeout. If the peer is
// gone after that long, the machine was too slow to show anything, and the test tries again.
func TestAFloodSparesAPeersHandshake(t *testing.T) {
	c, n := loneServer(t)
	flooder := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 251, 0, 1)}}
	c.await("a handshake that outlives a flood", func() bool {
		began := time.Now()
		link := c.dialAs(testKey(1), n.cfg.ID, 7)
		var flood []net.Conn
		for range 2 * peer.MaxHandshakes {
			conn, err := flooder.Dial("tcp", c.addresses[7-1])
			if err != nil {
				t.Skip("no second loopback address:", err)
			}
			defer conn.Close()
			flood = append(flood, conn)
		}
		flood[0].SetDeadline(began.Add(testTimeout))
		io.Copy(io.Discard, flood[0]) // until there are too many handshakes
		_, _, err := readFrame(link)
		if err != nil && time.Since(began) < peer.HandshakeTimeout {
			t.Fatalf("the peer was pushed out: %v", err)
		}
		return err == nil
	})
}
