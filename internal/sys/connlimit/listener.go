package connlimit

import (
	"net"
	"sync"
	"time"
)

// A ChanListener is a listener whose connections were accepted somewhere else.
type ChanListener struct {
	// Weight is how much each of its connections counts towards [Limits.Unauthenticated].
	Weight int

	conns   chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

// NewChanListener returns an open listener, with a weight of 1.
func NewChanListener() *ChanListener {
	return &ChanListener{Weight: 1, conns: make(chan net.Conn), closed: make(chan struct{})}
}

// Lend returns a listener for l's connections. Closing it leaves l open, and callers then wait for the next borrower.
func (l *ChanListener) Lend() *ChanListener {
	return &ChanListener{Weight: l.Weight, conns: l.conns, closed: make(chan struct{})}
}

// Fill delivers the connections of port until l is closed, and then closes port. It takes one at a time, so
// while nobody accepts, callers wait in the kernel's bounded queue.
func (l *ChanListener) Fill(port net.Listener) {
	var closing sync.WaitGroup
	defer closing.Wait()
	closing.Go(func() { <-l.closed; port.Close() })
	for {
		if conn, err := port.Accept(); err == nil {
			l.Deliver(conn)
			continue
		}
		select {
		case <-l.closed:
			return
		case <-time.After(acceptPause):
		}
	}
}

// Deliver waits until conn has been accepted. If the listener closes first, Deliver closes conn.
func (l *ChanListener) Deliver(conn net.Conn) {
	select {
	case l.conns <- conn:
	case <-l.closed:
		conn.Close()
	}
}

// Accept implements [net.Listener].
func (l *ChanListener) Accept() (net.Conn, error) {
	select {
	case <-l.closed: // first, or it would take the next borrower's
		return nil, net.ErrClosed
	default:
	}
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements [net.Listener].
func (l *ChanListener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return nil
}

// Closed returns a channel that is closed when the listener is.
func (l *ChanListener) Closed() <-chan struct{} { return l.closed }

// Addr implements [net.Listener]. A ChanListener has no address.
func (l *ChanListener) Addr() net.Addr { return new(net.TCPAddr) }
