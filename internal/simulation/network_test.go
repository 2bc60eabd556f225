package simulation

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/internal/round/task"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
)

var errBroken = errors.New("the connection is broken")

// A node is a server's or a client's place in the network.
type node struct {
	side int // of the partition
	// offline is until when it reaches nobody.
	offline time.Time
}

// healed returns when two nodes can next reach each other.
func (w *testCluster) healed(a, b *node) time.Time {
	at := latest(w.now, a.offline, b.offline)
	if a.side != b.side {
		return latest(at, w.partitionEnds)
	}
	return at
}

func (w *testCluster) reach(a, b *node) bool { return !w.healed(a, b).After(w.now) }

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

func (w *testCluster) latency() time.Duration {
	if w.roundTrip > 0 {
		return w.roundTrip / 2
	}
	if w.chance(0.2) {
		return w.upTo(max(w.delay, 80*time.Millisecond))
	}
	return w.upTo(40 * time.Millisecond)
}

// A connEnd is one end of a connection: a [wire.Conn]. As with TCP, messages come in order,
// and the loss of one is the loss of the connection. They cross as bytes.
type connEnd struct {
	w     *testCluster
	node  *node
	other *connEnd
	// out sees each message, and returns what is sent in its place.
	out     func(wire.Message) []wire.Message
	process *process // that reads it; or else
	arrived func()   // is called for each message, and for the end

	inbox    [][]byte
	signal   task.Signal
	deadline time.Time
	last     time.Time // when all that it has sent will have arrived
	cut      bool      // nothing more that it sends will arrive
	ended    bool      // nothing more will come
	closed   bool
}

// connect returns the near end of a connection to a server, which serves the far end.
func (w *testCluster) connect(from *node, to *server, serve func(r *serverRun, far *connEnd)) *connEnd {
	near, far := &connEnd{w: w, node: from}, &connEnd{w: w, node: &to.node}
	near.other, far.other = far, near
	near.last, far.last = w.now.Add(w.roundTrip*5/2), w.now.Add(w.roundTrip*3) // TCP and TLS shake hands first
	r := to.run
	if r.dead || !w.reach(from, &to.node) {
		near.cut = true
		far.hangUp(w.upTo(time.Second))
		return near
	}
	r.adopt(far)
	r.spawn(func() {
		serve(r, far)
		far.Close()
	})
	return near
}

// deliver has something happen at the other end, after all that was sent before.
func (e *connEnd) deliver(at time.Time, f func(other *connEnd)) {
	e.last = latest(e.last, at)
	e.w.at(e.last, func() {
		if o := e.other; !o.closed && !o.ended {
			f(o)
			o.signal.Broadcast()
			if o.process != nil {
				o.process.schedulePoll()
			} else if o.arrived != nil {
				o.arrived()
			}
		}
	})
}

// hangUp sends no more. The other end learns of it after d.
func (e *connEnd) hangUp(d time.Duration) {
	e.cut = true
	e.deliver(e.w.now.Add(d), func(other *connEnd) { other.ended = true })
}

func (e *connEnd) Close() error {
	if !e.closed {
		e.closed = true
		e.signal.Broadcast()
		e.hangUp(e.w.latency())
	}
	return nil
}

func (e *connEnd) Send(m wire.Message) error {
	if e.process != nil {
		e.process.alive()
	}
	if e.closed || e.ended {
		return errBroken
	}
	messages := []wire.Message{m}
	if e.out != nil {
		messages = e.out(m)
	}
	for _, m := range messages {
		e.transmit(encode(m))
		if _, chunk := m.(*wire.Product); chunk && e.w.breaksAfterChunk {
			e.Close()
		}
	}
	return nil
}

func (e *connEnd) transmit(raw []byte) {
	w := e.w
	w.record(raw)
	at := w.healed(e.node, e.other.node)
	switch {
	case e.cut:
	case w.chance(w.loss) || at.After(w.now) && w.chance(0.3):
		e.hangUp(w.upTo(w.delay))
		e.other.hangUp(w.upTo(w.delay))
	default:
		e.deliver(at.Add(w.latency()), func(other *connEnd) { other.inbox = append(other.inbox, raw) })
	}
}

func encode(m wire.Message) []byte {
	var b bytes.Buffer
	must.Get(0, wire.Write(&b, m))
	return b.Bytes()
}

// take returns the next message, or neither that nor an error if none has come yet.
func (e *connEnd) take(limit int) (wire.Message, error) {
	switch {
	case e.closed || e.ended && len(e.inbox) == 0:
		return nil, errBroken
	case len(e.inbox) == 0:
		return nil, nil
	}
	raw := e.inbox[0]
	e.inbox = e.inbox[1:]
	return wire.Read(bytes.NewReader(raw), limit)
}

func (e *connEnd) Receive(limit int) (wire.Message, error) {
	return e.receive(context.Background(), limit)
}

func (e *connEnd) receive(ctx context.Context, limit int) (wire.Message, error) {
	for ctx.Err() == nil {
		if m, err := e.take(limit); m != nil || err != nil {
			return m, err
		}
		left := task.Forever
		if !e.deadline.IsZero() {
			if left = e.deadline.Sub(e.w.now); left <= 0 {
				return nil, errBroken
			}
		}
		e.process.block(ctx, e.signal.Next(), left)
	}
	return nil, ctx.Err()
}

func (e *connEnd) SetReadDeadline(t time.Time) error { e.deadline = t; return nil }

// fakePeers are one run's [round.Peers].
type fakePeers struct{ *serverRun }

// dial connects to a peer, which answers one request.
func (l fakePeers) dial(to int) *connEnd {
	from := l.server
	near := l.w.connect(&from.node, l.w.servers[to-1], func(r *serverRun, far *connEnd) { r.servePeer(from, far) })
	l.adopt(near)
	return near
}

func (l fakePeers) Call(ctx context.Context, to int, request wire.Message, limit int, reply func(wire.Message) error) error {
	conn := l.dial(to)
	defer conn.Close()
	for err := conn.Send(request); ; {
		var m wire.Message
		if err == nil {
			m, err = conn.receive(ctx, limit)
		}
		if _, done := m.(*wire.Done); done || err != nil {
			return err
		}
		err = reply(m)
	}
}
