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
	maxHandshake = 4 << 10 // a ClientHello, or all of the server's part: each takes under 2 KiB
	maxProof     = 768     // the rest of the client's part, with its certificate: about 400 bytes
)

var errOverLimit = errors.New("the other side has sent more than a stranger may")

// A RecordLimiter lies under TLS, and fails once the records that it has read exceed
// an allowance. A record counts in full as soon as its header announces it, because
// that is when package tls makes room for it.
type RecordLimiter struct {
	net.Conn
	trusted atomic.Bool

	// These belong to the goroutine that reads.
	allowance int
	header    [5]byte // of the current record: type, version, length
	have      int     // bytes of header
	body      int     // bytes of the current record that are still to come
	ahead     []byte  // read from Conn, and not yet returned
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

// Read never returns bytes past the end of a record. So a record that follows a handshake
// closely is not counted before the handshake's end has lifted the limit.
func (l *RecordLimiter) Read(p []byte) (int, error) {
	if l.trusted.Load() {
		return l.next(p, len(p))
	}
	if l.body > 0 {
		n, err := l.next(p, l.body)
		l.body -= n
		return n, err
	}
	n, err := l.next(p, len(l.header)-l.have)
	if l.have += copy(l.header[l.have:], p[:n]); l.have == len(l.header) {
		l.have, l.body = 0, int(binary.BigEndian.Uint16(l.header[3:]))
		l.allowance -= len(l.header) + l.body
	}
	if l.allowance < 0 && !l.trusted.Load() { // trust may have come during the read
		return 0, errOverLimit
	}
	return n, err
}

// next returns at most limit bytes. It reads as many as fit in p, to save system calls, and keeps the rest.
func (l *RecordLimiter) next(p []byte, limit int) (int, error) {
	if len(l.ahead) > 0 {
		n := copy(p[:min(len(p), limit)], l.ahead)
		if l.ahead = l.ahead[n:]; len(l.ahead) == 0 {
			l.ahead = nil
		}
		return n, nil
	}
	n, err := l.Conn.Read(p)
	if n > limit {
		l.ahead = bytes.Clone(p[limit:n])
		return limit, nil // an error will come again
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

// trust ends the limits on strangers in conn and in every connection under it. A client
// that comes by WebSocket has those of the web port under its own.
func trust(conn net.Conn) {
	if limited, ok := conn.(interface{ Trust() }); ok {
		limited.Trust()
	}
	if layer, ok := conn.(interface{ NetConn() net.Conn }); ok {
		trust(layer.NetConn())
	}
}
