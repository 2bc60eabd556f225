package order

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"strconv"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"golang.org/x/crypto/cryptobyte"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
)

// A frame is a channel byte, a length in three bytes, and a payload. Channels
// 0x20 to 0x23 are the engine's.
const (
	pingChannel      = 0x00
	statementChannel = 0x01
	maxPayload       = MaxStatement + 4096 // also fits a block part with its proof

	linkQueue    = 512 // frames waiting to be sent, of each kind
	pingInterval = time.Second
	linkTimeout  = 5 * time.Second

	// Each way, a peer's links together carry no more than linkRate. Whatever costs
	// more than its bytes is counted as more bytes.
	linkRate     = 4 << 20 // bytes a second
	linkBurst    = 8 << 20
	minFrameCost = 2 << 10   // for the system calls
	signedCost   = 12 << 10  // a vote or proposal that is received, for checking its signature
	newLinkCost  = 512 << 10 // for all that is sent again on a new link

	// The engine writes every vote and block part to disk, valid or not, and keeps
	// them until the height is decided. A peer may send attemptBytes of them in each
	// attempt, and after that a trickle: dropping an honest one could hang the log.
	attemptBytes = 4 * maxBlock
	trickleRate  = 32 << 10 // bytes a second

	// relayDelay is how long a peer has to get a large block from its proposer
	// and commit it, before we send it our copy too.
	relayDelay = 400 * time.Millisecond
	largePart  = 8 << 10
)

func newFrame(channel byte, payload ...[]byte) []byte {
	frame := make([]byte, 4)
	for _, p := range payload {
		frame = append(frame, p...)
	}
	binary.BigEndian.PutUint32(frame, uint32(channel)<<24|uint32(len(frame)-4))
	return frame
}

func statementFrame(height int64, statement []byte) []byte {
	return newFrame(statementChannel, binary.BigEndian.AppendUint64(nil, uint64(height)), statement)
}

func consensusFrame(e p2p.Envelope) []byte {
	return newFrame(e.ChannelID, must.Get(e.Message.(p2p.Wrapper).Wrap().(*cmtcons.Message).Marshal()))
}

// A lazyFrame is encoded only when its turn comes to be sent. So a peer that asks for
// one block many times fills its queue with references, and not with copies.
type lazyFrame func() []byte

func lazy(e p2p.Envelope) lazyFrame { return func() []byte { return consensusFrame(e) } }

func readFrame(r io.Reader) (channel byte, payload []byte, err error) {
	var header [4]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, nil, err
	}
	size := binary.BigEndian.Uint32(header[:]) & (1<<24 - 1)
	if size > maxPayload {
		return 0, nil, errMalformed
	}
	payload = make([]byte, size)
	_, err = io.ReadFull(r, payload)
	return header[0], payload, err
}

// A link is one connection to a peer, and the part of p2p.Peer that consensus
// uses (see host.go).
type link struct {
	p2p.Peer
	network    *network
	server     int
	conn       net.Conn
	ctx        context.Context
	close      context.CancelFunc
	fast, slow chan lazyFrame       // frames to send; slow is for bulk statements
	state      *consensus.PeerState // set before the link is shared
	told       told                 // belongs to remind
}

func newLink(n *network, server int, conn net.Conn) *link {
	l := &link{network: n, server: server, conn: conn,
		fast: make(chan lazyFrame, linkQueue), slow: make(chan lazyFrame, linkQueue)}
	l.ctx, l.close = context.WithCancel(n.ctx)
	return l
}

// offer queues a frame if there is room.
func (l *link) offer(frame lazyFrame, fast bool) bool {
	queue := l.slow
	if fast {
		queue = l.fast
	}
	select {
	case queue <- frame:
		return true
	default:
		return false
	}
}

func (l *link) write() {
	defer l.close()
	w := bufio.NewWriterSize(l.conn, 16<<10)
	ping := time.NewTicker(pingInterval)
	defer ping.Stop()
	for {
		var next lazyFrame
		select {
		case next = <-l.fast:
		default:
			select {
			case next = <-l.fast:
			case next = <-l.slow:
			case <-ping.C:
				next = func() []byte { return newFrame(pingChannel) }
			case <-l.ctx.Done():
				return
			}
		}
		frame := next()
		if wait.Tokens(l.ctx, l.network.sending[l.server-1], max(len(frame), minFrameCost)) != nil {
			return
		}
		l.conn.SetWriteDeadline(time.Now().Add(linkTimeout))
		if _, err := w.Write(frame); err != nil || len(l.fast)+len(l.slow) == 0 && w.Flush() != nil {
			return
		}
	}
}

func (l *link) read() error {
	for {
		l.conn.SetReadDeadline(time.Now().Add(linkTimeout))
		channel, payload, err := readFrame(l.conn)
		if err == nil {
			err = l.pay(max(len(payload), minFrameCost))
		}
		if err == nil && (channel == consensus.DataChannel || channel == consensus.VoteChannel) {
			err = l.network.logging[l.server-1].Load().WaitN(l.ctx, len(payload))
		}
		if err == nil {
			err = l.receive(channel, payload)
		}
		if err != nil {
			return err
		}
	}
}

// pay waits until the peer may cause that much work, counted in bytes.
func (l *link) pay(cost int) error { return wait.Tokens(l.ctx, l.network.receiving[l.server-1], cost) }

// receive passes a frame to the pool or the engine.
func (l *link) receive(channel byte, payload []byte) (err error) {
	n := l.network
	switch channel {
	case pingChannel:
		return nil
	case statementChannel:
		var height int64
		statement := cryptobyte.String(payload)
		if !readHeight(&statement, &height) || len(statement) > MaxStatement {
			return errMalformed
		}
		n.pool.receive(l.server, height, statement)
		return nil
	}
	// The engine expects its transport to catch what a bad message causes.
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("bad consensus message: %v", r)
		}
	}()
	var wrapped cmtcons.Message
	if err := wrapped.Unmarshal(payload); err != nil {
		return err
	}
	// A frame can hold thousands of messages, of which the parser builds all and keeps the last.
	if wrapped.Size() != len(payload) {
		return errMalformed
	}
	if wrapped.GetVote() != nil || wrapped.GetProposal() != nil {
		if err := l.pay(signedCost - minFrameCost); err != nil {
			return err
		}
	}
	// If we lost our disk, peers send back our old prevote. It would make the new
	// one a duplicate, which moves the engine no further, for ever.
	if v := wrapped.GetVote().GetVote(); v != nil && v.Type == cmtproto.PrevoteType && v.ValidatorIndex == n.index {
		return nil
	}
	// The only claim that we take is that a block is decided: see ReportConflictingVotes.
	if c := wrapped.GetVoteSetMaj23(); c != nil && (c.Type != cmtproto.PrecommitType || len(c.BlockID.Hash) == 0) {
		return nil
	}
	if p := wrapped.GetProposal(); p != nil {
		n.compare(&p.Proposal)
	}
	message, err := wrapped.Unwrap()
	if err == nil {
		n.reactor.Receive(p2p.Envelope{ChannelID: channel, Src: l, Message: message})
	}
	return err
}

// insist queues a frame that the peer must not miss, or else closes the link.
// The next one begins by sending all that the peer needs.
func (l *link) insist(frame lazyFrame) {
	if !l.offer(frame, true) {
		l.close()
	}
}

// Send holds back the large parts of a block that another server is proposing.
// The engine would have all six relay them, for five times the traffic and, as
// it logs every message, five times the disk writes.
func (l *link) Send(e p2p.Envelope) bool {
	if part, ok := e.Message.(*cmtcons.BlockPart); ok && len(part.Part.Bytes) >= largePart && l.network.relaying(part.Height) {
		time.AfterFunc(relayDelay, func() {
			if l.IsRunning() && l.state.GetHeight() == part.Height {
				l.insist(lazy(e))
			}
		})
		return true
	}
	select {
	case l.fast <- lazy(e):
		return true
	case <-l.ctx.Done():
		return false
	}
}

func (l *link) TrySend(e p2p.Envelope) bool { return l.offer(lazy(e), true) }
func (l *link) IsRunning() bool             { return l.ctx.Err() == nil }
func (l *link) ID() p2p.ID                  { return p2p.ID(strconv.Itoa(l.server)) }
func (l *link) String() string              { return "server " + string(l.ID()) }
func (l *link) Set(_ string, state any)     { l.state = state.(*consensus.PeerState) }
func (l *link) Get(string) any              { return l.state }
