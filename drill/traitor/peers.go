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

	round     atomic.Uint64 // that the peer last asked about
	replies   atomic.Int32  // parts of submissions sent since
	prompted  atomic.Bool   // it has been asked for what this feed's round does not yet allow
	following atomic.Uint64 // the round whose feed the server inside last asked for
	pushed    atomic.Bool   // the peer has sent a forward on it
}

func (c *peerConn) Receive(limit int) (wire.Message, error) {
	m, err := c.Conn.Receive(limit)
	if c.t.On(Exhaust) && c.t.Keys[c.peer] == nil && c.answerWithJunk(m) {
		return nil, net.ErrClosed
	}
	switch m := m.(type) {
	case *wire.Subscribe:
		c.round.Store(m.Round)
		c.prompted.Store(false)
	case *wire.Share:
		c.t.tables.overhear(c.following.Load(), c.peer, m)
	case *wire.WantBucket:
		c.round.Store(m.Round)
	case *wire.WantHeld:
		c.round.Store(m.Round)
		c.replies.Store(0)
	case *wire.Forward:
		if c.t.On(Flood) {
			wait.Sleep(c.t.ctx, trickle) // so that they pile up at the sender
		}
	}
	return m, err
}

// A bender returns what to send in place of a message, which it must not change.
type bender func(*peerConn, wire.Message) []wire.Message

func just(m ...wire.Message) []wire.Message { return m }

var benders = []struct {
	kind string
	bend bender
}{
	{Censor, (*peerConn).censor}, {Withhold, (*peerConn).withhold}, {Frame, (*peerConn).frame},
	{Equivocate, (*peerConn).equivocate}, {Lie, (*peerConn).lie},
	{Pry, func(_ *peerConn, m wire.Message) []wire.Message { return just(m) }},
}

func (c *peerConn) Send(m wire.Message) error {
	switch m := m.(type) {
	case *wire.Subscribe:
		if c.following.Store(m.Round); m.Round > c.t.newest.Load() {
			c.t.newest.Store(m.Round)
		}
	case *wire.Share:
		c.t.tables.overhear(c.round.Load(), c.t.self, m)
	}
	if c.t.Keys[c.peer] != nil {
		return c.Conn.Send(m)
	}
	c.t.remember(m)
	if m, ok := m.(*wire.Forward); ok && c.t.On(Exhaust) {
		return c.spoil(m)
	}
	messages := just(m)
	for _, b := range benders {
		if c.t.On(b.kind) {
			var bent []wire.Message
			for _, m := range messages {
				instead, ok := c.t.tables.bend(c, b.kind, m)
				if !ok {
					instead = b.bend(c, m)
				}
				bent = append(bent, instead...)
			}
			messages = bent
		}
	}
	for _, m := range messages {
		if err := c.Conn.Send(m); err != nil {
			return err
		}
	}
	return c.babble(m)
}

// remember keeps one forward of each round, to replay.
func (t *traitor) remember(m wire.Message) {
	if m, ok := m.(*wire.Forward); ok {
		if old := t.forward.Load(); old == nil || header(old.Header).Round < header(m.Header).Round {
			t.forward.Store(&wire.Forward{Header: slices.Clone(m.Header), Packet: slices.Clone(m.Packet), Attachment: slices.Clone(m.Attachment)})
		}
	}
}

// header parses a header that the server inside has already accepted.
func header(b []byte) *submission.Header {
	h, err := submission.ParseHeader(b)
	if err != nil {
		panic(err)
	}
	return h
}

// tilt returns a false share that the point of an honest server confirms.
func (c *peerConn) tilt(m *wire.Share, server int) wire.Message {
	return &wire.Share{Step: m.Step, Bytes: c.t.tables.tilt(c.round.Load(), m, c.t.honestFrom(server))}
}

func (c *peerConn) lie(m wire.Message) []wire.Message {
	switch m := m.(type) {
	case *wire.Share:
		return just(c.tilt(m, c.t.honest[0]))
	case *wire.BucketSignature:
		return just(&wire.BucketSignature{Bucket: m.Bucket, Signature: spoilt(m.Signature)})
	case *wire.Cosignature:
		return just(c.cosignFork())
	case *wire.Held:
		return just(&wire.Held{Header: m.Header, Seeds: spoilt(m.Seeds), Attachment: m.Attachment})
	case *wire.Data: // the sum that a verdict names, or the log's blocks and snapshots
		return just(&wire.Data{Bytes: spoilt(m.Bytes)})
	}
	return just(m)
}

// cosignFork signs, validly, a record that the round does not have.
func (c *peerConn) cosignFork() wire.Message {
	body, _ := c.t.draft(c.t.invent(c.round.Load()))
	lines, _ := record.Cosign(c.t.fed, c.t.config.Key, body, time.Now())
	return &wire.Cosignature{Lines: lines}
}

// equivocate tells one peer the truth, one a lie made for it, one both, one the
// truth in the wrong place, and one nothing.
func (c *peerConn) equivocate(m wire.Message) []wire.Message {
	var lie, misplaced wire.Message
	switch m := m.(type) {
	case *wire.Share:
		steps, _ := c.t.tables.steps()
		lie, misplaced = c.tilt(m, c.peer), &wire.Share{Step: (m.Step + 1) % uint8(steps), Bytes: m.Bytes}
	case *wire.BucketSignature:
		lie, misplaced = c.lie(m)[0], &wire.BucketSignature{Bucket: m.Bucket ^ 1, Signature: m.Signature}
	case *wire.Cosignature:
		lie, misplaced = c.cosignFork(), &wire.Round{Bytes: c.t.sign(c.t.invent(c.round.Load()), nil)}
	case *wire.Round:
		return just(&wire.Round{Bytes: c.t.forge(m.Bytes)})
	default:
		return just(m)
	}
	return [][]wire.Message{{m}, {lie}, {m, lie}, {misplaced}, nil}[c.t.rank(c.peer, c.round.Load())%5]
}

// trickle is the pace at which a withholder helps: just often enough to seem alive.
const trickle = 400 * time.Millisecond

// delay returns how long a withholder keeps a peer waiting for each part.
func (c *peerConn) delay() time.Duration {
	return []time.Duration{trickle, c.t.fed.Period}[c.round.Load()%2]
}

func (c *peerConn) withhold(m wire.Message) []wire.Message {
	switch m := m.(type) {
	case *wire.Forward:
		if !c.favoured(header(m.Header)) {
			return nil
		}
	case *wire.Held:
		if c.replies.Add(1) == 1 {
			break // the first comes at once
		}
		wait.Sleep(c.t.ctx, c.delay())
	case *wire.Data:
		wait.Sleep(c.t.ctx, c.t.fed.Period)
	case *wire.BucketSignature:
		if c.round.Load()%2 == 0 { // in odd rounds it raises hopes of a bucket's sum
			return nil
		}
	case *wire.Share, *wire.Cosignature, *wire.Round:
		return nil
	}
	return just(m)
}

// favoured reports whether the peer is among the fewest honest servers that,
// with the colluders, get a submission admitted. In even rounds the same ones
// are always left out, and must repair it all; in odd rounds all must repair some.
func (c *peerConn) favoured(h *submission.Header) bool {
	return c.t.rank(c.peer, h.Round+h.Round%2*uint64(h.Client)) < federation.Quorum-len(c.t.Keys)
}

func (c *peerConn) censor(m wire.Message) []wire.Message {
	if m, ok := m.(*wire.Held); ok && c.t.censored(header(m.Header).Client) {
		return nil
	}
	return just(m)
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
		return just(&wire.Held{Header: part.Header, Seeds: m.Seeds, Attachment: part.Attachment})
	case *wire.Share:
		if c.t.tables.convicts(m.Step) {
			return just(c.tilt(m, c.peer))
		}
	}
	return just(m)
}

// frameForward sends a false part ahead of the true one, hoping that it takes
// the client's one place. The true one goes to too few for the rest to do
// without a repair, in which the colluders get a second try.
func (c *peerConn) frameForward(m *wire.Forward) []wire.Message {
	h, bad := header(m.Header), *m
	favoured := c.favoured(h)
	switch old := c.t.forward.Load(); h.Client % 5 {
	case 0:
		bad.Packet = spoilt(m.Packet)
	case 1, 2:
		c.t.tables.falsify(&bad, c.peer, h.Client%5 == 2)
	case 3: // another client's parts
		bad.Packet, bad.Attachment = old.Packet, old.Attachment
	case 4: // a replay into the next round
		h.Round++
		bad.Header = h.Bytes()
	}
	if favoured {
		return just(&bad, m)
	}
	return just(&bad)
}
