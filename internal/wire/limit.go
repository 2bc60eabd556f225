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

// longPiece is the size from which a piece of a record is free, if it can hold only data. The budget
// for its message then covers it. A full TCP segment is longer.
const longPiece = 1 << 10

var errOverLimit = errors.New("the other side has sent more than it may before it is authenticated")

// A RecordLimiter lies under TLS, and fails once the records that it has read exceed an allowance.
// A record counts in full as soon as its header announces it, because that is when package tls
// allocates memory for it.
type RecordLimiter struct {
	net.Conn
	trusted atomic.Bool
	charge  atomic.Pointer[func(pieces int) error]

	// These belong to the goroutine that reads.
	onlyData  bool // a [socket] above refuses records that hold anything else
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

// Trust ends the allowance. From then on [RecordLimiter.ChargeReads] is the only limit.
func (l *RecordLimiter) Trust() { l.trusted.Store(true) }

// NetConn returns the connection underneath.
func (l *RecordLimiter) NetConn() net.Conn { return l.Conn }

// ChargeReads has the limiter call charge for each piece of a record that it reads, before package
// tls works on that piece.
func (l *RecordLimiter) ChargeReads(charge func(pieces int) error) { l.charge.Store(&charge) }

// Read never returns bytes past the end of a record. So each record is counted or charged before
// package tls sees it. And a record that follows a handshake closely is not counted before the
// handshake's end has lifted the limit.
func (l *RecordLimiter) Read(p []byte) (int, error) {
	if l.bodyLeft > 0 {
		n, err := l.readUpTo(p, l.bodyLeft)
		l.bodyLeft -= n
		return l.pay(n, err)
	}
	n, err := l.readUpTo(p, len(l.header)-l.headerLen)
	l.headerLen += copy(l.header[l.headerLen:], p[:n])
	if l.headerLen < len(l.header) {
		return l.pay(n, err)
	}
	l.headerLen, l.bodyLeft = 0, l.recordLen()
	l.allowance -= len(l.header) + l.bodyLeft
	if l.allowance < 0 && !l.trusted.Load() { // trust may have come during the read
		return 0, errOverLimit
	}
	return n, err // it is paid for with the body
}

// recordLen returns the length of the body that the last whole header announced.
func (l *RecordLimiter) recordLen() int { return int(binary.BigEndian.Uint16(l.header[3:])) }

// pay charges for a piece of n bytes, and returns the result of the read that brought it.
func (l *RecordLimiter) pay(n int, readErr error) (int, error) {
	if charge := l.charge.Load(); charge != nil && readErr == nil && (n < longPiece || !l.onlyData) {
		readErr = (*charge)(1)
	}
	return n, readErr
}

// readUpTo returns at most limit bytes. It reads a little more, to save system calls, and keeps the rest.
func (l *RecordLimiter) readUpTo(p []byte, limit int) (int, error) {
	if len(l.readAhead) > 0 {
		n := copy(p[:min(len(p), limit)], l.readAhead)
		l.readAhead = l.readAhead[n:]
		if len(l.readAhead) == 0 {
			l.readAhead = nil
		}
		return n, nil
	}
	const leastRead = 2 << 10
	n, err := l.Conn.Read(p[:min(len(p), max(limit+len(l.header), leastRead))])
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

// forLayers calls f for conn and for every connection under it, if that is an L. A client that
// comes by WebSocket has the tunnel and the web port under the client port's TLS.
func forLayers[L any](conn net.Conn, f func(L)) {
	if layer, ok := conn.(L); ok {
		f(layer)
	}
	if upper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		forLayers(upper.NetConn(), f)
	}
}

// trustAllLayers ends the limits on unauthenticated input in conn and in every connection under it.
func trustAllLayers(conn net.Conn) {
	forLayers(conn, func(layer interface{ Trust() }) { layer.Trust() })
}
