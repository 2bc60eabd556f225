// Package shareport lets a server and its fronts listen on one TCP port. On Linux the kernel then deals
// new connections out among them, if one user runs them all. Elsewhere a port has one listener.
package shareport

import (
	"context"
	"errors"
	"net"
)

// Owned is the network, for [Listen], of a TCP port that others may [Join].
const Owned = "tcp-owned"

// Listen is [net.Listen], with one more network. A port has one owner at most.
func Listen(network, address string) (net.Listener, error) {
	if network != Owned {
		return net.Listen(network, address)
	}
	// A second server could share the port too, and would take half the clients. So the owner holds the
	// UDP port of that number as a lock. Nothing is read from it.
	lock, err := net.ListenPacket("udp", address)
	if err != nil {
		return net.Listen("tcp", address) // which fails if there is an owner
	}
	l, err := Join(address)
	if err != nil {
		lock.Close()
		return nil, err
	}
	return owned{l.(*net.TCPListener), lock}, nil
}

type owned struct {
	*net.TCPListener
	lock net.PacketConn
}

func (o owned) Close() error { return errors.Join(o.lock.Close(), o.TCPListener.Close()) }

// Join listens on a port, beside its owner if it has one.
func Join(address string) (net.Listener, error) {
	return (&net.ListenConfig{Control: allowSharing}).Listen(context.Background(), "tcp", address)
}
