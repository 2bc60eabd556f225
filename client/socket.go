package client

import (
	"context"
	"math"
	"net"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/client/session"
	"github.com/lanternwall/lanternwall/internal/client/trace"
	"github.com/lanternwall/lanternwall/internal/update"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A network is the client's [session.Network], for one call of Run.
type network struct {
	*Client
	ctx        context.Context
	hooks      trace.Hooks
	incoming   chan session.Event
	goroutines sync.WaitGroup
}

// A socket is a [session.Socket]. One goroutine dials, a second reads, and a third
// lives while there is something to write, so that no server can block the session.
type socket struct {
	close   context.CancelFunc
	writers *sync.WaitGroup
	deliver func(wire.Message, error) (more bool)
	leaves  func(round uint64) bool // see [Client.leaves]
	asked   askedRounds

	mu        sync.Mutex
	conn      wire.Conn      // nil while dialling
	queue     []wire.Message // the first is being written
	lastWrite time.Time      // when the network last took bytes
}

func (n *network) Dial(l *session.Link, server int) session.Socket {
	ctx, cancel := context.WithCancel(n.ctx)
	k := &socket{close: cancel, writers: &n.goroutines, leaves: n.leaves}
	k.deliver = func(m wire.Message, err error) (more bool) {
		select {
		case n.incoming <- session.Event{Link: l, Message: m, Err: err}:
			return err == nil
		case <-ctx.Done():
			return false
		}
	}
	n.goroutines.Go(func() {
		conn, err := n.connect(ctx, k, server, l.IsSpare())
		if err != nil {
			k.deliver(nil, err)
			return
		}
		k.start(conn)
		n.goroutines.Go(func() { n.read(ctx, k, conn) }) // on a smaller stack than the handshake has left
	})
	return k
}

func (n *network) read(ctx context.Context, k *socket, conn wire.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for more, limit := true, update.Limit(n.id.Reads); more; {
		m, err := conn.Receive(limit)
		if u, ok := m.(*wire.Update); ok && u.Detail != wire.NoDetail {
			k.asked.onDetails(u.Round)
			limit = update.Limit(n.id.Reads)
		} else if ok && k.asked.has(u.Round) {
			limit = max(limit, update.Heralded(n.fed, n.id.Reads, m))
		}
		more = k.deliver(m, err)
	}
}

func (n *network) connect(ctx context.Context, k *socket, server int, spare bool) (wire.Conn, error) {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := n.dial(ctx, network, address)
		return &meteredConn{Conn: conn, client: n.Client, socket: k}, err
	}
	conn, err := n.dialServer(ctx, dial, n.id.Key, server, math.MaxInt64, spare) // the session keeps count, through the meter
	if err == nil && n.hooks.Conn != nil {
		conn = n.hooks.Conn(server, n.id.Key, conn)
	}
	return conn, err
}

func (k *socket) start(conn wire.Conn) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.conn = conn
	if len(k.queue) > 0 {
		k.writers.Go(k.write)
	}
}

func (k *socket) Close() { k.close() }

func (k *socket) Send(messages ...wire.Message) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.queue) == 0 && k.conn != nil {
		k.lastWrite = time.Now()
		k.writers.Go(k.write)
	}
	k.queue = append(k.queue, messages...)
}

func (k *socket) write() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for len(k.queue) > 0 {
		m := k.queue[0]
		k.mu.Unlock()
		err := k.send(m)
		k.mu.Lock()
		k.queue = k.queue[1:]
		if err != nil {
			k.conn.Close() // the reader reports it
			break
		}
	}
	k.queue = nil
}

func (k *socket) send(m wire.Message) error {
	if upload, ok := m.(*wire.Upload); ok && !k.leaves(upload.Round) {
		return net.ErrClosed
	}
	k.asked.onSend(m)
	return k.conn.Send(m)
}

func (k *socket) Progress() (moved time.Time, writing bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.lastWrite, len(k.queue) > 0
}

// A meteredConn counts a socket's bytes, and notes that its upload is moving.
type meteredConn struct {
	net.Conn
	client     *Client
	socket     *socket
	unreported int // bytes read that have not been reported to the session
}

func (m *meteredConn) Read(p []byte) (int, error) {
	n, err := m.Conn.Read(p)
	m.client.received.Add(int64(n))
	for m.unreported += n; m.unreported >= session.Chunk; m.unreported -= session.Chunk {
		if !m.socket.deliver(nil, nil) {
			return n, net.ErrClosed // at once, without waiting for the connection to be closed
		}
	}
	return n, err
}

func (m *meteredConn) Write(p []byte) (written int, err error) {
	const step = 32 << 10 // half a second of a thin uplink
	for written < len(p) && err == nil {
		var n int
		n, err = m.Conn.Write(p[written:min(written+step, len(p))])
		written += n
		m.client.sent.Add(int64(n))
		m.socket.mu.Lock()
		m.socket.lastWrite = time.Now()
		m.socket.mu.Unlock()
	}
	return written, err
}
