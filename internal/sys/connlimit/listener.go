package connlimit

import (
	"net"
	"sync"
)

// A ChanListener is a listener whose connections were accepted somewhere else.
type ChanListener struct {
	// Weight is how many strangers each of its connections counts as in a lobby.
	Weight int

	conns   chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

// NewChanListener returns an open door.
func NewChanListener() *ChanListener {
	return &ChanListener{Weight: 1, conns: make(chan net.Conn), closed: make(chan struct{})}
}

// Deliver waits until conn has been accepted. If the door closes first, it closes conn.
func (d *ChanListener) Deliver(conn net.Conn) {
	select {
	case d.conns <- conn:
	case <-d.closed:
		conn.Close()
	}
}

// Accept implements [net.Listener].
func (d *ChanListener) Accept() (net.Conn, error) {
	select {
	case conn := <-d.conns:
		return conn, nil
	case <-d.closed:
		return nil, net.ErrClosed
	}
}

// Close implements [net.Listener].
func (d *ChanListener) Close() error {
	d.closing.Do(func() { close(d.closed) })
	return nil
}

// Addr implements [net.Listener]. A door has no address.
func (d *ChanListener) Addr() net.Addr { return new(net.TCPAddr) }
