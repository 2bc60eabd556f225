package wire

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"sync/atomic"
)

// Limits on a handshake. Package tls would take a certificate of 256 KiB, which can be 20 MB once parsed.
const (
	maxHandshake  = 4 << 10 // a ClientHello, or all of the server's part: each takes under 2 KiB
	maxClientAuth = 768     // the rest of the client's part, with its certificate: about 400 bytes
)

var errOverLimit = errors.New("the other side has sent more than it may before it is authenticated")

// A RecordLimiter lies under TLS, and fails once the records that it has read exceed an allowance.
// A record counts in full as soon as its header announces it, because that is when package tls
// allocates memory for it.
type RecordLimiter struct {
	net.Conn
	trusted atomic.Bool

	// These belong to the goroutine that reads.
	allowance int
	header    [5]byte // of the current record: type, version, length
	headerLen int     // bytes of header read so far
	bodyLeft  int     // bytes of the current record that are still to come
	readAhead []byte  // read from Conn, and not yet returned
}

// LimitRecords lets the other side of conn send TLS records of so many bytes in all.
func LimitRecords(conn net.Conn, allowance int) *RecordLimiter {
	return &RecordLimiter{Conn: conn, allowance: allowance}
}

// Allow replaces what is left of the allowance. It must not be called during a Read.
func (l *RecordLimiter) Allow(allowance int) { l.allowance = allowance }

// Trust ends the limit.
func (l *RecordLimiter) Trust() { l.trusted.Store(true) }

// NetConn returns the connection underneath.
func (l *RecordLimiter) NetConn() net.Conn { return l.Conn }

// Read never returns bytes past the end of a record, while the limit applies. So a record that
// follows a handshake closely is not counted before the handshake's end has lifted the limit.
func (l *RecordLimiter) Read(p []byte) (int, error) {
	if l.trusted.Load() {
		return l.readUpTo(p, len(p))
	}
	if l.bodyLeft > 0 {
		n, err := l.readUpTo(p, l.bodyLeft)
		l.bodyLeft -= n
		return n, err
	}
	n, err := l.readUpTo(p, len(l.header)-l.headerLen)
	l.headerLen += copy(l.header[l.headerLen:], p[:n])
	if l.headerLen == len(l.header) {
		l.headerLen, l.bodyLeft = 0, int(binary.BigEndian.Uint16(l.header[3:]))
		l.allowance -= len(l.header) + l.bodyLeft
	}
	if l.allowance < 0 && !l.trusted.Load() { // trust may have come during the read
		return 0, errOverLimit
	}
	return n, err
}

// readUpTo returns at most limit bytes. It reads as many as fit in p, to save system calls, and keeps the rest.
func (l *RecordLimiter) readUpTo(p []byte, limit int) (int, error) {
	if len(l.readAhead) > 0 {
		n := copy(p[:min(len(p), limit)], l.readAhead)
		l.readAhead = l.readAhead[n:]
		if len(l.readAhead) == 0 {
			l.readAhead = nil
		}
		return n, nil
	}
	n, err := l.Conn.Read(p)
	if n > limit {
		l.readAhead = bytes.Clone(p[limit:n])
		return limit, nil // any error will come again at the next read
	}
	return n, err
}

// AfterHello returns a [tls.Config.GetConfigForClient] that gives the connection's [RecordLimiter]
// a new allowance. It refuses a long list of protocols, which grows tenfold when parsed.
func AfterHello(allowance int) func(*tls.ClientHelloInfo) (*tls.Config, error) {
	const maxProtocols = 16
	return func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if len(hello.SupportedProtos) > maxProtocols {
			return nil, errOverLimit
		}
		if limiter, ok := hello.Conn.(interface{ Allow(int) }); ok {
			limiter.Allow(allowance)
		}
		return nil, nil
	}
}

// trustAllLayers ends the limits on unauthenticated input in conn and in every connection under it.
// A client that comes by WebSocket has the web port's limits under the client port's.
func trustAllLayers(conn net.Conn) {
	if limited, ok := conn.(interface{ Trust() }); ok {
		limited.Trust()
	}
	if layer, ok := conn.(interface{ NetConn() net.Conn }); ok {
		trustAllLayers(layer.NetConn())
	}
}
