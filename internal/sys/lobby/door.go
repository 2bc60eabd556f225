package lobby

import (
	"net"
	"sync"
)

// A Door is a listener whose connections were accepted somewhere else.
type Door struct {
	// Weight is how many strangers each of its connections counts as in a lobby.
	Weight int

	conns   chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

// NewDoor returns an open door.
func NewDoor() *Door {
	return &Door{Weight: 1, conns: make(chan net.Conn), closed: make(chan struct{})}
}

// Hand waits until conn has been accepted. If the door closes first, it closes conn.
func (d *Door) Hand(conn net.Conn) {
	select {
	case d.conns <- conn:
	case <-d.closed:
		conn.Close()
	}
}

// Accept implements [net.Listener].
func (d *Door) Accept() (net.Conn, error) {
	select {
	case conn := <-d.conns:
		return conn, nil
	case <-d.closed:
		return nil, net.ErrClosed
	}
}

// Close implements [net.Listener].
func (d *Door) Close() error {
	d.closing.Do(func() { close(d.closed) })
	return nil
}

// Addr implements [net.Listener]. A door has no address.
func (d *Door) Addr() net.Addr { return new(net.TCPAddr) }
