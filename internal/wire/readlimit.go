package wire

import (
	"context"
	"errors"
	"net"
)

var errReadLimit = errors.New("the other side has sent too many bytes")

// LimitReads returns a dial whose connections fail once n bytes have been read from them.
// The limit of [Conn.Receive] is not enough against a server that is hostile: it can send
// message after message, and each byte in a TLS record of its own. A nil dial connects directly.
func LimitReads(dial DialFunc, n int64) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial.orDirect()(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &limitedConn{conn, n}, nil
	}
}

type limitedConn struct {
	net.Conn
	left int64
}

func (c *limitedConn) Read(p []byte) (int, error) {
	if c.left <= 0 {
		return 0, errReadLimit
	}
	n, err := c.Conn.Read(p[:min(int64(len(p)), c.left)])
	c.left -= int64(n)
	return n, err
}
