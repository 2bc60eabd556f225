package order

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// allocated returns how many bytes f allocates. The test must not be parallel.
func allocated(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// bareNetwork is server 7's, without an engine.
func bareNetwork(ctx context.Context, l *Log) *network {
	return newNetwork(ctx, l.cfg, l.chain, l.pool, nil, nil)
}

// A liar asks for one block again and again, reads nothing, and does the same on a new link.
func TestALinksQueueHoldsNoCopies(t *testing.T) {
	l := newLink(bareNetwork(t.Context(), sampleLog(t, t.TempDir())), 1, nil)
	block := types.NewPartSetFromData(make([]byte, types.BlockPartSizeBytes), types.BlockPartSizeBytes)
	part := must.Get(block.GetPart(0).ToProto())
	if size := allocated(func() {
		for range linkQueueSize {
			l.Send(p2p.Envelope{ChannelID: consensus.DataChannel, Message: &cmtcons.BlockPart{Part: *part}})
		}
	}); len(l.priority) != linkQueueSize || size > 4<<20 {
		t.Errorf("%d parts are queued, in %d MB", len(l.priority), size>>20)
	}
}

// A slower machine only makes the bound easier to keep.
func TestAPeerGetsFewNewLinks(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c, n := loneServer(t)
	began := time.Now()
	const links = 32
	for range links {
		if _, _, err := readFrame(c.dialAs(testKey(1), n.cfg.ID, 7)); err != nil {
			t.Fatal(err)
		}
	}
	if took := time.Since(began); links > 16+8*took.Seconds() {
		t.Errorf("%d links were served in %v", links, took)
	}
}

func TestVotesAreReadSlowlyOnAnyNumberOfLinks(t *testing.T) {
	s := newSample(t)
	s.vote.Type, s.vote.ValidatorIndex = cmtproto.PrevoteType, s.log.chain.validatorIndex(7) // so that it needs no engine
	synctest.Test(t, func(t *testing.T) {
		n := bareNetwork(t.Context(), s.log)
		read := func(server int) (votes int) {
			ours, theirs := net.Pipe()
			go func() { newLink(n, server, ours).read(); ours.Close() }()
			theirs.SetDeadline(time.Now().Add(time.Second))
			for ; votes < 100_000; votes++ {
				if _, err := theirs.Write(s.voteFrame()); err != nil {
					break
				}
			}
			theirs.Close()
			return votes
		}
		first, second, other := read(1), read(1), read(2)
		if first > 1100 || second > 400 || other < 1000 {
			t.Errorf("it read %d votes of a peer, %d on its next link, and %d of another", first, second, other)
		}
		time.Sleep(linkTimeout)
	})
}

func TestAPeersStatementsAreCheckedSlowly(t *testing.T) {
	for _, test := range []struct{ size, most int }{{20, 600}, {MaxStatement, 80}} {
		var checked [1 + servers]atomic.Int64
		count := func(statement []byte) (bool, error) { checked[statement[0]].Add(1); return false, errMalformed }
		withPool(t, count, func(t *testing.T, p *pool) {
			send := func(server, n int) {
				statement := make([]byte, test.size)
				copy(statement, fmt.Append([]byte{byte(server)}, n))
				p.receive(server, 0, statement)
			}
			for n := range 1000 {
				send(1, n)
				send(2, n)
				time.Sleep(time.Millisecond)
			}
			send(3, 0)
			synctest.Wait()
			own, liar, other := checked[1].Load(), checked[2].Load(), checked[3].Load()
			if own != 1000 || liar > int64(test.most) || other != 1 {
				t.Errorf("%d bytes: it checked %d of its own, %d of a liar, %d of another", test.size, own, liar, other)
			}
		})
	}
}

func TestALongCommitIsRefusedUnparsed(t *testing.T) {
	emptySignatures := bytes.Repeat([]byte{4<<3 | 2, 0}, MaxReply/4)
	if size := allocated(func() { parseCommit(emptySignatures) }); size > 1<<20 {
		t.Errorf("refusing it took %d MB", size>>20)
	}
}

func TestTheLongestReportFitsItsLimit(t *testing.T) {
	commit := newSample(t).block.commit
	commit.Height, commit.Round, commit.BlockID.PartSetHeader.Total = 1<<62-1, 1<<31-1, 17
	for i := range commit.Signatures {
		commit.Signatures[i] = commit.Signatures[0]
		commit.Signatures[i].Timestamp = time.Unix(-1, 999_999_999) // the longest encoding
	}
	longest := report{commit: commit, snapshots: []snapshotInfo{{height: 1}, {height: 2}, {height: 3}, {height: 4}}}
	limit := ReplyLimit(request{kind: reportRequest}.bytes())
	if _, err := parseReport(longest.bytes()); err != nil || len(longest.bytes()) > limit || limit > 4<<10 {
		t.Errorf("a report of %d bytes has a limit of %d: %v", len(longest.bytes()), limit, err)
	}
	if ReplyLimit(request{kind: blocksRequest}.bytes()) != MaxReply {
		t.Error("blocks have the limit of a report")
	}
}

func TestJunkInBlocksPutsOffBlocksForBulk(t *testing.T) {
	for name, test := range map[string]struct {
		sent bool   // the block's statements came ahead of it
		next string // the statement that waits afterwards
		soon bool
	}{
		"after an honest block": {true, "bulk", true},
		"after junk":            {false, "bulk", false},
		"urgent, after junk":    {false, "!", true},
	} {
		withPool(t, acceptAll, func(t *testing.T, p *pool) {
			var block [][]byte
			for n := range MaxStatements {
				if block = append(block, fmt.Append(nil, n)); test.sent {
					p.receive(2, 0, block[n])
				}
			}
			time.Sleep(time.Minute)
			p.committed(1, block)
			p.committed(2, block[:0])
			p.receive(3, 0, []byte(test.next))
			if time.Sleep(idleInterval); len(p.available) > 0 != test.soon {
				t.Errorf("%s: the engine is woken: %v", name, !test.soon)
			}
			if time.Sleep(maxBulkPause); len(p.available) == 0 {
				t.Errorf("%s: the engine is never woken", name)
			}
		})
	}
}
