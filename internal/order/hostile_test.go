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
)

// alone returns a cluster of which only server 7 still runs, stuck at a height.
func alone(t *testing.T) (*cluster, *node) {
	c := started(t, all...)
	c.freeze(all...)
	c.stop(1, 2, 3, 4, 5, 6)
	return c, c.node(7)
}

// hear gives a node the votes of servers 1 to 5 on the block that it is deciding.
func (n *node) hear(e *engine, kind cmtproto.SignedMsgType, height int64, round int32, id types.BlockID) {
	for i, v := range n.prefix.validators.Validators {
		if server := n.cfg.server(v.PubKey.Bytes()); server <= quorum {
			vote := &types.Vote{Type: kind, Height: height, Round: round, BlockID: id, Timestamp: time.Now().UTC(),
				ValidatorAddress: v.Address, ValidatorIndex: int32(i)}
			vote.Signature = ed25519.Sign(testKey(server), types.VoteSignBytes(n.prefix.id, vote.ToProto()))
			e.state.AddVote(vote, p2p.ID(rune('a'+round)))
		}
	}
}

// A proposer gives one server a twin of the block that the others commit: the
// same hash, but other bytes. The engine would panic, and again at every start.
func TestTwinBlocks(t *testing.T) {
	t.Parallel()
	for name, twin := range map[string]func(*cmtproto.Block) []byte{
		"padded": func(b *cmtproto.Block) []byte { return append(must.Get(b.Marshal()), 15<<3, 1) },
		"invalid": func(b *cmtproto.Block) []byte {
			b.LastCommit.Round++
			return must.Get(b.Marshal())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, n := alone(t)
			e, height, proposer := n.currentEngine(), n.Status().Height+1, 7
			round := e.state.GetRoundState().Round
			for proposer == 7 {
				round += 2
				n.hear(e, cmtproto.PrecommitType, height, round-1, types.BlockID{})
				c.await("a fresh round", func() bool { return e.state.GetRoundState().Round == round })
				proposer = n.cfg.server(e.state.GetRoundState().Validators.GetProposer().PubKey.Bytes())
			}
			block := must.Get(e.state.GetState().MakeBlock(height, nil, n.prefix.head().commit, nil, n.prefix.validators.Validators[0].Address))
			parts := must.Get(block.MakePartSet(types.BlockPartSizeBytes))
			id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}

			other := types.NewPartSetFromData(twin(must.Get(block.ToProto())), types.BlockPartSizeBytes)
			proposal := types.NewProposal(height, round, -1, types.BlockID{Hash: id.Hash, PartSetHeader: other.Header()})
			proposal.Signature = ed25519.Sign(testKey(proposer), types.ProposalSignBytes(n.prefix.id, proposal.ToProto()))
			e.state.SetProposalAndBlock(proposal, nil, other, "liar")
			if name == "invalid" { // five prevotes are enough for this one
				n.hear(e, cmtproto.PrevoteType, height, round, id)
			}
			n.hear(e, cmtproto.PrecommitType, height, round, id)
			e.state.AddProposalBlockPart(height, round, parts.GetPart(0), "honest")
			c.await("the block", func() bool { return n.Status().Height == height || e.ctx.Err() != nil })
			if err := context.Cause(e.ctx); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestATwinIsNotTakenWhenCatchingUp(t *testing.T) {
	s := newSample(t)
	s.block.block.LastCommit.Round++
	if _, err := parseDecided(s.block.bytes()); err == nil {
		t.Error("took other bytes than those that were committed")
	}
}

// While the log is stalled, a server sends junk that the engine would write to
// disk, and connects afresh in the hope of a new allowance.
func TestJunkCannotFillTheDisk(t *testing.T) {
	t.Parallel()
	c, n := alone(t)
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
	if total := c.diskUse(7); total > 12<<20 {
		t.Errorf("a peer put %d bytes on the disk at one height", total)
	}
}

// The engine deletes the start of its log, and with it our votes, once the folder
// that holds it has a gibibyte of anything. Hostile servers can see to that.
func TestLongHeightKeepsItsVotes(t *testing.T) {
	t.Parallel()
	c, n := alone(t)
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
	size := func() int64 {
		if info, err := os.Stat(walPath(c.dir(7))); err == nil {
			return info.Size()
		}
		return 0
	}
	c.await("the junk to be written", func() bool { return size() > 10<<20 || len(rolledWALs(c.dir(7))) > 0 })
	c.await("the engine to roll its log", func() bool { return size() < 10<<20 })
	time.Sleep(2 * retryInterval)
	c.stop(7)
	if signed := must.Get(prepareWAL(c.dir(7), height)); signed.height != height+1 {
		t.Errorf("forgot its vote at height %d", height+1)
	}
}

// The lobby also drops whoever has been in it for peer.HandshakeTimeout. If the peer is gone
// after that long, the machine was too slow to show anything, and the scene is played again.
func TestAFloodSparesAPeersHandshake(t *testing.T) {
	c, n := alone(t)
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
		flood[0].SetDeadline(began.Add(patience))
		io.Copy(io.Discard, flood[0]) // until the lobby has overflowed
		_, _, err := readFrame(link)
		if err != nil && time.Since(began) < peer.HandshakeTimeout {
			t.Fatalf("the peer was pushed out: %v", err)
		}
		return err == nil
	})
}
