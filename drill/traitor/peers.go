package traitor

import (
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A peerConn is a connection to another server. One goroutine sends on it.
type peerConn struct {
	wire.Conn
	t    *traitor
	peer int

	round      atomic.Uint64                // the round that the peer last asked about
	prompted   atomic.Bool                  // this feed has asked for shares that its round does not yet allow
	askedRound atomic.Uint64                // the round whose shares or batches the wrapped server last asked for
	pulling    atomic.Bool                  // the wrapped server has asked for fragments to judge, and not to repair
	request    atomic.Pointer[wire.Message] // the last that the peer sent

	keptBack atomic.Pointer[[]wire.Product] // the chunks of a product share whose lie is not ready
}

func (c *peerConn) Receive(limit int) (wire.Message, error) {
	m, err := c.Conn.Receive(limit)
	if c.t.On(Exhaust) && c.t.Keys[c.peer] == nil && c.replyWithJunk(m) {
		return nil, net.ErrClosed
	}
	c.request.Store(&m)
	switch m := m.(type) {
	case *wire.Subscribe:
		c.round.Store(m.Round)
		c.prompted.Store(false)
	case *wire.Share, *wire.Product:
		c.t.tables.observe(c.askedRound.Load(), c.peer, m)
	case *wire.WantProducts:
		c.round.Store(m.Round)
		c.keptBack.Store(nil)
	case *wire.WantBucket:
		c.round.Store(m.Round)
	case *wire.WantFragments:
		c.round.Store(m.Round)
		c.serveForgedFragments(m)
	case *wire.WantBatches:
		c.round.Store(m.Round)
		c.serveForged(m)
		if c.t.anyOn(Lie, Frame) && c.peer == c.t.honest[0] {
			c.t.log.passAll(m.Round, m.Hashes)
		}
	case *wire.Batch:
		c.t.observeBatch(c.askedRound.Load(), m)
		if c.t.On(Flood) {
			wait.Sleep(c.t.ctx, slowPace) // so that replies pile up at the sender
		}
	}
	c.spoilCensored(m)
	return m, err
}

// spoilCensored keeps the wrapped server from passing a censored item that needs five passes. It would
// otherwise wait for that pass to be logged, and never vote to close.
func (c *peerConn) spoilCensored(m wire.Message) {
	switch m := m.(type) {
	case *wire.Fragment:
		if c.pulling.Load() && c.t.censored(m.Client) {
			clear(m.Bytes)
		}
	case *wire.Batch:
		b, err := c.t.format(c.askedRound.Load()).Parse(c.peer, m.Body)
		for place := 0; err == nil && place < b.Len(); place++ {
			if c.t.censored(b.Client(place)) {
				clear(b.Packet(place, m.Packets))
			}
		}
	}
}

// A rewriter returns what to send in place of a message. It must not modify the message.
type rewriter func(*peerConn, wire.Message) []wire.Message

func list(m ...wire.Message) []wire.Message { return m }

var rewriters = []struct {
	kind    string
	rewrite rewriter
}{
	{Censor, (*peerConn).censor}, {Withhold, (*peerConn).withhold}, {Frame, (*peerConn).frame},
	{Equivocate, (*peerConn).equivocate}, {Lie, (*peerConn).lie},
	{Pry, func(_ *peerConn, m wire.Message) []wire.Message { return list(m) }},
}

func (c *peerConn) Send(m wire.Message) error {
	switch m := m.(type) {
	case *wire.WantFragments:
		c.pulling.Store(!m.Repair)
	case *wire.Subscribe:
		c.askedRound.Store(m.Round)
		if m.Round > c.t.newestRound.Load() {
			c.t.newestRound.Store(m.Round)
		}
	case *wire.WantProducts:
		c.askedRound.Store(m.Round)
	case *wire.WantBatches:
		c.askedRound.Store(m.Round)
	case *wire.Share, *wire.Product:
		c.t.tables.observe(c.round.Load(), c.t.self, m)
	}
	if c.t.Keys[c.peer] != nil {
		return c.Conn.Send(m)
	}
	messages := list(m)
	for _, b := range rewriters {
		if c.t.On(b.kind) {
			var rewritten []wire.Message
			for _, m := range messages {
				instead, ok := c.t.tables.rewrite(c, b.kind, m)
				if !ok {
					instead = b.rewrite(c, m)
				}
				rewritten = append(rewritten, instead...)
			}
			messages = rewritten
		}
	}
	for _, m := range messages {
		if err := c.Conn.Send(m); err != nil {
			return err
		}
	}
	return c.repeatMessage(m)
}

// falseShare returns a false share that agrees with the given honest server's true share.
func (c *peerConn) falseShare(m *wire.Share, server int) wire.Message {
	return &wire.Share{Step: m.Step, Bytes: c.t.tables.falseShare(c.round.Load(), m, c.t.honestFrom(server))}
}

func (c *peerConn) lie(m wire.Message) []wire.Message {
	switch m := m.(type) {
	case *wire.Share:
		return list(c.falseShare(m, c.t.honest[0]))
	case *wire.Product:
		return list(c.falseChunk(m, c.t.honest[0]))
	case *wire.Receipts:
		return list(&wire.Receipts{Bucket: m.Bucket, MACs: make([]submission.MAC, len(m.MACs))})
	case *wire.Batch:
		if len(m.Packets) == 0 && m.Hash[0]%2 == 0 {
			return list(&wire.Batch{Hash: m.Hash, Body: flipLastBit(m.Body)})
		}
	case *wire.Cosignature:
		return list(c.cosignFork())
	case *wire.Roots:
		return list(falseRoots(m))
	case *wire.Data: // the sum that a verdict names, or the log's blocks and snapshots
		return list(&wire.Data{Bytes: flipLastBit(m.Bytes)})
	}
	return list(m)
}

func falseRoots(m *wire.Roots) *wire.Roots {
	wrong := &wire.Roots{Dealings: slices.Clone(m.Dealings)}
	for i := range wrong.Dealings {
		wrong.Dealings[i].Roots[len(submission.SharedRoots{})-1][0] ^= 1
	}
	return wrong
}

// cosignFork signs, validly, a record that the round does not have.
func (c *peerConn) cosignFork() wire.Message {
	body, _ := c.t.draft(c.t.abortedRecord(c.round.Load()))
	lines, _ := record.Cosign(c.t.fed, c.t.config.Key, body, time.Now())
	return &wire.Cosignature{Lines: lines}
}

// equivocate treats each of the five honest peers differently. They get, in turn: the true message,
// a lie made for that peer, both, the true message in the wrong place, and nothing.
func (c *peerConn) equivocate(m wire.Message) []wire.Message {
	var lie, misplaced wire.Message
	switch m := m.(type) {
	case *wire.Share:
		steps, _ := c.t.tables.steps()
		lie, misplaced = c.falseShare(m, c.peer), &wire.Share{Step: (m.Step + 1) % uint32(steps), Bytes: m.Bytes}
	case *wire.Product:
		lie, misplaced = c.falseChunk(m, c.peer), &wire.Product{Reveal: m.Reveal + 1, Offset: m.Offset, Bytes: m.Bytes}
	case *wire.Receipts:
		lie, misplaced = c.lie(m)[0], &wire.Receipts{Bucket: m.Bucket ^ 1, MACs: m.MACs}
	case *wire.Cosignature:
		lie, misplaced = c.cosignFork(), &wire.Round{Bytes: c.t.sign(c.t.abortedRecord(c.round.Load()), nil)}
	case *wire.Round:
		return list(&wire.Round{Bytes: c.t.forge(m.Bytes)})
	default:
		return list(m)
	}
	return [][]wire.Message{{m}, {lie}, {m, lie}, {misplaced}, nil}[c.t.rank(c.peer, c.round.Load())%5]
}

// slowPace is the pace at which a withholder helps: just often enough to seem alive.
const slowPace = 400 * time.Millisecond

// delay returns how long a withholder keeps a peer waiting for each part.
func (c *peerConn) delay() time.Duration {
	return []time.Duration{slowPace, c.t.fed.Period}[c.round.Load()%2]
}

func (c *peerConn) withhold(m wire.Message) []wire.Message {
	switch m := m.(type) {
	case *wire.Batch:
		if !c.t.favours(c.peer, c.round.Load(), uint32(m.Hash[0]), c.t.honestPassesNeeded(m.Hash)) {
			return nil
		}
	case *wire.Roots:
		wait.Sleep(c.t.ctx, c.delay())
	case *wire.Data:
		wait.Sleep(c.t.ctx, c.t.fed.Period)
	case *wire.Receipts:
		if c.round.Load()%2 == 0 { // in odd rounds the receipts make peers expect the bucket's sum
			return nil
		}
	case *wire.Share, *wire.Product, *wire.Cosignature, *wire.Round:
		return nil
	}
	return list(m)
}

// favours reports whether a server is among so many honest ones that get what they need of an item.
// In even rounds the same servers are always left out, and must repair everything. In odd rounds
// every server must repair something.
func (t *traitor) favours(server int, round uint64, item uint32, favoured int) bool {
	return t.rank(server, round+round%2*uint64(item)) < favoured
}

func (c *peerConn) censor(m wire.Message) []wire.Message {
	switch m := m.(type) {
	case *wire.Roots:
		censored := func(d wire.DealtRoots) bool { return c.t.censored(d.Dealing.Client) }
		return list(&wire.Roots{Dealings: slices.DeleteFunc(slices.Clone(m.Dealings), censored)})
	case *wire.Fragment:
		if c.t.censored(m.Client) {
			return nil
		}
	}
	return list(m)
}

// frame tries to put wrong roots of an honest client into a sum, and to make the tests of honest
// sums fail. See also [clientConn.spoil] and [submitter.forgeBatches].
func (c *peerConn) frame(m wire.Message) []wire.Message {
	switch m := m.(type) {
	case *wire.Roots:
		return list(falseRoots(m))
	case *wire.Share:
		if c.t.tables.convicts(m.Step) {
			return list(c.falseShare(m, c.peer))
		}
	}
	return list(m)
}
