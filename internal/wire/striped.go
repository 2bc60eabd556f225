package wire

import (
	"sync"
	"time"
)

// stripeSize is how many bytes go on one connection before the next has its turn. Their records fit one write buffer.
const stripeSize = 112 << 10

// Striped returns a connection whose bytes, in each direction, go on the given ones in turn. TCP lets one
// connection carry about 4 MB in a round trip, however fast the link is.
func Striped(conns []*TLSConn) Conn { return &striped{conns: conns} }

type striped struct {
	conns          []*TLSConn
	sendMu         sync.Mutex
	sent, received uint64
}

// at returns the connection that has the byte at an offset, and as much of p as follows there.
func (s *striped) at(offset uint64, p []byte) (*TLSConn, []byte) {
	return s.conns[offset/stripeSize%uint64(len(s.conns))], p[:min(len(p), stripeSize-int(offset%stripeSize))]
}

func (s *striped) Send(m Message) error {
	s.sendMu.Lock()
	defer s.sendMu.Unlock()
	return Write(s, m)
}

func (s *striped) Write(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		conn, part := s.at(s.sent, p[n:])
		err = conn.Buffered(func() error { _, err := conn.tls.Write(part); return err })
		n, s.sent = n+len(part), s.sent+uint64(len(part))
	}
	return n, err
}

func (s *striped) Receive(limit int) (Message, error) { return Read(s, limit) }

func (s *striped) Read(p []byte) (int, error) {
	conn, part := s.at(s.received, p)
	n, err := dataReader{conn}.Read(part)
	s.received += uint64(n)
	return n, err
}

func (s *striped) SetReadDeadline(t time.Time) (err error) {
	for _, conn := range s.conns {
		err = conn.SetReadDeadline(t)
	}
	return err
}

func (s *striped) Close() (err error) {
	for _, conn := range s.conns {
		err = conn.Close()
	}
	return err
}
