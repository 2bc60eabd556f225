package scenario

import (
	"context"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A host is a machine: the readers', a server's, by its number, or a client's.
type host int

const (
	readers     host = 0
	firstClient host = 100
)

func (h host) isServer() bool { return 1 <= h && h <= federation.Size }

// A link says who dialled which port of which server.
type link struct {
	from, to host
	port     localnet.Port
}

// A trouble affects some links, in both directions.
type trouble struct {
	affects func(link) bool
	silent  bool // bytes and dials wait until it is over
	broken  bool // connections are reset, and dials are refused
	delay   time.Duration
}

// A network is like TCP, in memory. It has no limit on bandwidth, so a write never waits.
type network struct {
	latency time.Duration
	ports   map[string]link // by address, without a dialler

	mu        sync.Mutex
	listeners map[string]*listener
	conns     map[*conn]bool
	troubles  []*trouble
	healed    signal
}

// A signal wakes all who wait for it. The network's lock guards it.
type signal struct{ c chan struct{} }

func (s *signal) raise() {
	if s.c != nil {
		close(s.c)
		s.c = nil
	}
}

// await releases the lock until s is raised, done is closed, or a time that is not zero has come.
func (n *network) await(s *signal, done <-chan struct{}, until time.Time) {
	if s.c == nil {
		s.c = make(chan struct{})
	}
	raised := s.c
	n.mu.Unlock()
	defer n.mu.Lock()
	var timeout <-chan time.Time
	if !until.IsZero() {
		timer := time.NewTimer(time.Until(until))
		defer timer.Stop()
		timeout = timer.C
	}
	select {
	case <-raised:
	case <-done:
	case <-timeout:
	}
}

func newNetwork(a localnet.Addresses, latency time.Duration) *network {
	n := &network{latency: latency, ports: map[string]link{}, listeners: map[string]*listener{}, conns: map[*conn]bool{}}
	for server := 1; server <= federation.Size; server++ {
		for port := range localnet.Spare {
			n.ports[a.Of(server, port)] = link{to: host(server), port: port}
		}
	}
	return n
}

// add begins a trouble, and returns what ends it.
func (n *network) add(t trouble) (end func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.troubles = append(n.troubles, &t)
	for c := range n.conns {
		if t.broken && t.affects(c.link) {
			c.reset = true
			c.changed.raise()
		}
	}
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.troubles = slices.DeleteFunc(n.troubles, func(other *trouble) bool { return other == &t })
		n.healed.raise()
		for c := range n.conns {
			c.changed.raise()
		}
	}
}

// state adds up the troubles of a link.
func (n *network) state(l link) trouble {
	sum := trouble{delay: n.latency}
	for _, t := range n.troubles {
		if t.affects(l) {
			sum.silent, sum.broken, sum.delay = sum.silent || t.silent, sum.broken || t.broken, sum.delay+t.delay
		}
	}
	return sum
}

func (n *network) dialer(from host) wire.DialFunc {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		n.mu.Lock()
		defer n.mu.Unlock()
		l := n.ports[address]
		l.from = from
		n.await(new(signal), ctx.Done(), time.Now().Add(2*n.state(l).delay))
		for n.state(l).silent && ctx.Err() == nil {
			n.await(&n.healed, ctx.Done(), time.Time{})
		}
		if ctx.Err() != nil {
			return nil, &net.OpError{Op: "dial", Err: ctx.Err()}
		}
		server := n.listeners[address]
		if server == nil || n.state(l).broken {
			return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		}
		near, far := &conn{n: n, link: l, host: l.from}, &conn{n: n, link: l, host: l.to}
		near.other, far.other = far, near
		n.conns[near], n.conns[far] = true, true
		server.backlog = append(server.backlog, far)
		server.changed.raise()
		return near, nil
	}
}

func (n *network) listen(_, address string) (net.Listener, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners[address] != nil {
		return nil, syscall.EADDRINUSE
	}
	n.listeners[address] = &listener{n: n, address: address}
	return n.listeners[address], nil
}

type listener struct {
	n       *network
	address string
	backlog []*conn
	changed signal
}

func (l *listener) open() bool { return l.n.listeners[l.address] == l }

func (l *listener) Accept() (net.Conn, error) {
	l.n.mu.Lock()
	defer l.n.mu.Unlock()
	for l.open() && len(l.backlog) == 0 {
		l.n.await(&l.changed, nil, time.Time{})
	}
	if !l.open() {
		return nil, net.ErrClosed
	}
	c := l.backlog[0]
	l.backlog = l.backlog[1:]
	return c, nil
}

func (l *listener) Close() error {
	l.n.mu.Lock()
	defer l.n.mu.Unlock()
	if l.open() {
		delete(l.n.listeners, l.address)
	}
	for _, c := range l.backlog {
		c.close()
	}
	l.changed.raise()
	return nil
}

func (l *listener) Addr() net.Addr { return l.n.ports[l.address].to.address() }

// address differs from host to host, as the servers' limits on connections expect.
func (h host) address() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 1, byte(h), 1)} }

// A conn is one end of a connection.
type conn struct {
	n     *network
	link  link
	host  host
	other *conn

	incoming                    []segment
	closed, reset               bool
	readDeadline, writeDeadline time.Time
	changed                     signal
}

// A segment without bytes ends the stream.
type segment struct {
	arrives time.Time
	bytes   []byte
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (c *conn) failure(op string, deadline time.Time) error {
	switch {
	case c.closed:
		return &net.OpError{Op: op, Err: net.ErrClosed}
	case c.reset:
		return &net.OpError{Op: op, Err: syscall.ECONNRESET}
	case passed(deadline):
		return &net.OpError{Op: op, Err: os.ErrDeadlineExceeded}
	}
	return nil
}

func (c *conn) Read(p []byte) (int, error) {
	c.n.mu.Lock()
	defer c.n.mu.Unlock()
	for {
		if err := c.failure("read", c.readDeadline); err != nil {
			return 0, err
		}
		until := c.readDeadline
		if len(c.incoming) > 0 && !c.n.state(c.link).silent {
			next := &c.incoming[0]
			if passed(next.arrives) && next.bytes == nil {
				return 0, io.EOF
			} else if passed(next.arrives) {
				n := copy(p, next.bytes)
				if next.bytes = next.bytes[n:]; len(next.bytes) == 0 {
					c.incoming = c.incoming[1:]
				}
				return n, nil
			}
			if until.IsZero() || next.arrives.Before(until) {
				until = next.arrives
			}
		}
		c.n.await(&c.changed, nil, until)
	}
}

func (c *conn) Write(p []byte) (int, error) {
	c.n.mu.Lock()
	defer c.n.mu.Unlock()
	if err := c.failure("write", c.writeDeadline); err != nil || len(p) == 0 {
		return 0, err
	}
	c.send(slices.Clone(p))
	return len(p), nil
}

func (c *conn) send(bytes []byte) {
	if to := c.other; !to.closed {
		to.incoming = append(to.incoming, segment{time.Now().Add(c.n.state(c.link).delay), bytes})
		if len(to.incoming) == 1 {
			to.changed.raise()
		}
	}
}

func (c *conn) Close() error {
	c.n.mu.Lock()
	defer c.n.mu.Unlock()
	c.close()
	return nil
}

func (c *conn) close() {
	if !c.closed {
		c.closed = true
		delete(c.n.conns, c)
		c.changed.raise()
		c.send(nil)
	}
}

func (c *conn) SetDeadline(t time.Time) error {
	c.SetReadDeadline(t)
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.n.mu.Lock()
	defer c.n.mu.Unlock()
	c.readDeadline = t
	c.changed.raise()
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.n.mu.Lock()
	defer c.n.mu.Unlock()
	c.writeDeadline = t
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return c.host.address() }
func (c *conn) RemoteAddr() net.Addr { return c.other.host.address() }
