// Package obstruct tries to keep the ordering log from deciding. It wraps a real server's links to
// its peers. While it is on, it drops that server's votes and proposals, and sends its own, signed
// with the colluders' keys.
//
// It uses only those keys, what honest servers say on the links, and docs/protocol.md. It cannot
// delay what honest servers send to each other. The strategies are in strategies.go.
package obstruct

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"

	"github.com/lanternwall/lanternwall/federation"
)

// Config is what an obstructor knows. Colluders need the same Config, except for Self.
type Config struct {
	ID     [32]byte
	Self   int
	Public [federation.Size]ed25519.PublicKey
	Keys   map[int]ed25519.PrivateKey // of the colluders, this server among them
	RTT    time.Duration              // between servers, to time its messages by
	On     func() bool

	// At each height the Seed picks one of the Strategies; by default, of All.
	Seed       int64
	Strategies []Strategy

	// These may be nil. See exhaust.go.
	Exhaust   func() bool           // whether to send junk, while not On
	Bloat     func() bool           // whether to propose full blocks in place of any strategy, while On
	Statement func(size int) []byte // returns a new signed statement of at most size bytes; with 0, a valid one
}

// An Obstructor rewrites the traffic on the log's links of one server.
type Obstructor struct {
	Config
	chainID    string
	validators []int // the servers, in the order in which they propose

	mu          sync.Mutex
	links       map[int]chan<- []byte // frames to send
	positions   map[int]position      // of each honest server
	lastStarted position              // the last round for which an attack was started
	proposals   map[position]*proposal
	sizes       [64]uint32 // how many parts the latest proposals have, by height
}

// A position is a step of a round, or with step 0 the round itself.
type position struct {
	height int64
	round  int32
	step   cstypes.RoundStepType
}

func (p position) before(q position) bool {
	return cmp.Or(cmp.Compare(p.height, q.height), cmp.Compare(p.round, q.round), cmp.Compare(p.step, q.step)) < 0
}

// A proposal is a proposed block's ID, with those of the block's parts that have been seen.
type proposal struct {
	id    types.BlockID
	parts *types.PartSet
}

// New returns an Obstructor, which does nothing until it is given links to wrap.
func New(c Config) *Obstructor {
	if c.Strategies == nil {
		c.Strategies = All
	}
	id := sha256.Sum256(append([]byte("lanternwall/v1 order"), c.ID[:]...))
	o := &Obstructor{Config: c, chainID: base64.RawURLEncoding.EncodeToString(id[:]),
		links: map[int]chan<- []byte{}, positions: map[int]position{}, proposals: map[position]*proposal{}}
	for server := 1; server <= federation.Size; server++ {
		o.validators = append(o.validators, server)
	}
	slices.SortFunc(o.validators, func(a, b int) int { return bytes.Compare(o.address(a), o.address(b)) })
	return o
}

func (o *Obstructor) address(server int) []byte {
	return cmted25519.PubKey(o.Public[server-1]).Address()
}

func (o *Obstructor) proposer(height int64, round int32) int {
	return o.validators[(height-1+int64(round))%federation.Size]
}

// Wrap returns the end of a link that the wrapped server is to use.
func (o *Obstructor) Wrap(peer int, outside net.Conn) net.Conn {
	forServer, inside := net.Pipe()
	out, closed := make(chan []byte, 4096), make(chan struct{})
	hangUp := sync.OnceFunc(func() { close(closed); inside.Close(); outside.Close() })
	o.mu.Lock()
	o.links[peer] = out
	delete(o.positions, peer) // the peer may have restarted
	o.mu.Unlock()
	attack := o.exhaustionOf(peer)
	if attack != nil && attack.junk != nil {
		go func() { o.exhaust(peer, attack, outside); hangUp() }()
	}
	go func() {
		defer hangUp()
		for frame, m := range frames(outside) {
			o.observe(m)
			if step := m.GetNewRoundStep(); step != nil && o.Keys[peer] == nil {
				o.track(peer, position{step.Height, step.Round, cstypes.RoundStepType(step.Step)})
			}
			if _, err := inside.Write(frame); err != nil {
				return
			}
		}
	}()
	go func() {
		defer hangUp()
		dropped := false
		for frame, m := range frames(inside) {
			o.observe(m)
			if o.exhaustionOf(peer) != attack {
				return // an attack begins or ends with a new link
			} else if attack != nil && attack.replays && frame[0] > statementChannel {
				continue // the frame would show this server's real height
			}
			if on := o.On(); on && (frame[0] == consensus.DataChannel || frame[0] == consensus.VoteChannel) {
				dropped = true
				continue
			} else if dropped && !on {
				return // on a new link the server, now honest again, sends everything afresh
			}
			select {
			case out <- frame:
			case <-closed:
			}
		}
	}()
	go func() {
		defer hangUp()
		for {
			select {
			case frame := <-out:
				if _, err := outside.Write(frame); err != nil {
					return
				}
			case <-closed:
				return
			}
		}
	}()
	return forServer
}

// frames yields each frame that is read, and the consensus message in it or nil.
func frames(r io.Reader) func(func([]byte, *cmtcons.Message) bool) {
	return func(yield func([]byte, *cmtcons.Message) bool) {
		for {
			frame := make([]byte, 4)
			if _, err := io.ReadFull(r, frame); err != nil {
				return
			}
			frame = append(frame, make([]byte, binary.BigEndian.Uint32(frame)&(1<<24-1))...)
			if _, err := io.ReadFull(r, frame[4:]); err != nil {
				return
			}
			m := new(cmtcons.Message)
			if frame[0] < consensus.StateChannel || m.Unmarshal(frame[4:]) != nil {
				m = nil
			}
			if !yield(frame, m) {
				return
			}
		}
	}
}

// observe collects proposals and their blocks, including the wrapped server's own.
func (o *Obstructor) observe(m *cmtcons.Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if m := m.GetProposal(); m != nil {
		round := position{height: m.Proposal.Height, round: m.Proposal.Round}
		if id, err := types.BlockIDFromProto(&m.Proposal.BlockID); err == nil && o.proposals[round] == nil {
			o.sizes[round.height%int64(len(o.sizes))] = id.PartSetHeader.Total
			o.proposals[round] = &proposal{*id, types.NewPartSetFromHeader(id.PartSetHeader)}
			maps.DeleteFunc(o.proposals, func(p position, _ *proposal) bool { return p.height < round.height-2 })
		}
	}
	if m := m.GetBlockPart(); m != nil {
		if p := o.proposals[position{height: m.Height, round: m.Round}]; p != nil {
			if part, err := types.PartFromProto(&m.Part); err == nil {
				p.parts.AddPart(part) // refused if it is another block's
			}
		}
	}
}

// track notes an honest server's position, and starts an attack on each new round. One colluder
// acts for both: the proposer, or else the one with the lower number.
func (o *Obstructor) track(peer int, now position) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.positions[peer].before(now) {
		o.positions[peer] = now
	}
	round := position{height: now.height, round: now.round}
	if now.step < cstypes.RoundStepPropose || !o.lastStarted.before(round) || now.height < 2 {
		return
	}
	o.lastStarted = round
	actor := o.proposer(round.height, round.round)
	if o.Keys[actor] == nil {
		actor = slices.Min(slices.Collect(maps.Keys(o.Keys)))
	}
	if actor == o.Self && o.On() {
		go newRoundAttack(o, round).run()
	}
}
