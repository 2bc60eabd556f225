package traitor

import (
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/federation"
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

	round      atomic.Uint64 // the round that the peer last asked about
	replies    atomic.Int32  // parts of submissions sent since the peer's last WantHeld
	prompted   atomic.Bool   // this feed has asked for shares that its round does not yet allow
	askedRound atomic.Uint64 // the round whose shares the wrapped server last asked for
	gotForward atomic.Bool   // the peer has sent a forward on this connection

	keptBack atomic.Pointer[[]wire.Product] // the chunks of a product share whose lie is not ready
}

func (c *peerConn) Receive(limit int) (wire.Message, error) {
	m, err := c.Conn.Receive(limit)
	if c.t.On(Exhaust) && c.t.Keys[c.peer] == nil && c.replyWithJunk(m) {
		return nil, net.ErrClosed
	}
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
	case *wire.WantHeld:
		c.round.Store(m.Round)
		c.replies.Store(0)
	case *wire.Forward:
		if c.t.On(Flood) {
			wait.Sleep(c.t.ctx, slowPace) // so that forwards pile up at the sender
		}
	}
	return m, err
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
	case *wire.Subscribe:
		c.askedRound.Store(m.Round)
		if m.Round > c.t.newestRound.Load() {
			c.t.newestRound.Store(m.Round)
		}
	case *wire.WantProducts:
		c.askedRound.Store(m.Round)
	case *wire.Share, *wire.Product:
		c.t.tables.observe(c.round.Load(), c.t.self, m)
	}
	if c.t.Keys[c.peer] != nil {
		return c.Conn.Send(m)
	}
	c.t.saveForward(m)
	if m, ok := m.(*wire.Forward); ok && c.t.On(Exhaust) {
		return c.sendJunkPackets(m)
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

// saveForward keeps one forward of each round, to replay.
func (t *traitor) saveForward(m wire.Message) {
	if m, ok := m.(*wire.Forward); ok {
		if old := t.sampleForward.Load(); old == nil || header(old.Header).Round < header(m.Header).Round {
			t.sampleForward.Store(&wire.Forward{
				Header: slices.Clone(m.Header), Packet: slices.Clone(m.Packet), Attachment: slices.Clone(m.Attachment),
			})
		}
	}
}

// header parses a header that the wrapped server has already accepted.
func header(b []byte) *submission.Header {
	h, err := submission.ParseHeader(b)
	if err != nil {
		panic(err)
	}
	return h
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
	case *wire.BucketSignature:
		return list(&wire.BucketSignature{Bucket: m.Bucket, Signature: flipLastBit(m.Signature)})
	case *wire.Cosignature:
		return list(c.cosignFork())
	case *wire.Held:
		return list(&wire.Held{Header: m.Header, Seeds: flipLastBit(m.Seeds), Attachment: m.Attachment})
	case *wire.Data: // the sum that a verdict names, or the log's blocks and snapshots
		return list(&wire.Data{Bytes: flipLastBit(m.Bytes)})
	}
	return list(m)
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
	case *wire.BucketSignature:
		lie, misplaced = c.lie(m)[0], &wire.BucketSignature{Bucket: m.Bucket ^ 1, Signature: m.Signature}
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
	case *wire.Forward:
		if !c.inMinimalQuorum(header(m.Header)) {
			return nil
		}
	case *wire.Held:
		if c.replies.Add(1) == 1 {
			break // the first part comes at once
		}
		wait.Sleep(c.t.ctx, c.delay())
	case *wire.Data:
		wait.Sleep(c.t.ctx, c.t.fed.Period)
	case *wire.BucketSignature:
		if c.round.Load()%2 == 0 { // in odd rounds the signature makes peers expect the bucket's sum
			return nil
		}
	case *wire.Share, *wire.Product, *wire.Cosignature, *wire.Round:
		return nil
	}
	return list(m)
}

// inMinimalQuorum reports whether the peer is among the fewest honest servers that, with the
// colluders, get a submission admitted. In even rounds the same servers are always left out, and
// must repair every submission. In odd rounds every server must repair some.
func (c *peerConn) inMinimalQuorum(h *submission.Header) bool {
	return c.t.rank(c.peer, h.Round+h.Round%2*uint64(h.Client)) < federation.Quorum-len(c.t.Keys)
}

func (c *peerConn) censor(m wire.Message) []wire.Message {
	if m, ok := m.(*wire.Held); ok && c.t.censored(header(m.Header).Client) {
		return nil
	}
	return list(m)
}

// frame tries every way to put a wrong part of an honest client into a sum, and
// to make the tests of honest sums fail.
func (c *peerConn) frame(m wire.Message) []wire.Message {
	switch m := m.(type) {
	case *wire.Forward:
		return append(c.impersonate(header(m.Header)), c.frameForward(m)...)
	case *wire.Held:
		part := &wire.Forward{Header: m.Header, Attachment: m.Attachment}
		c.t.tables.falsify(part, c.t.self, false)
		return list(&wire.Held{Header: part.Header, Seeds: m.Seeds, Attachment: part.Attachment})
	case *wire.Share:
		if c.t.tables.convicts(m.Step) {
			return list(c.falseShare(m, c.peer))
		}
	}
	return list(m)
}

// frameForward sends a false part ahead of the true part, in the hope that the peer keeps the
// first. The true part goes to so few peers that the rest need a repair, in which the colluders get
// a second try.
func (c *peerConn) frameForward(m *wire.Forward) []wire.Message {
	h, bad := header(m.Header), *m
	inQuorum := c.inMinimalQuorum(h)
	switch old := c.t.sampleForward.Load(); h.Client % 5 {
	case 0:
		bad.Packet = flipLastBit(m.Packet)
	case 1, 2:
		c.t.tables.falsify(&bad, c.peer, h.Client%5 == 2)
	case 3: // another client's parts
		bad.Packet, bad.Attachment = old.Packet, old.Attachment
	case 4: // a replay into the next round
		h.Round++
		bad.Header = h.Bytes()
	}
	if inQuorum {
		return list(&bad, m)
	}
	return list(&bad)
}
