package client

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

// A link is a connection to a server. One goroutine dials and then reads, and
// another lives while there is something to write, so that no server can block
// the session.
type link struct {
	peer   *peer
	opened time.Time
	close  context.CancelFunc

	// These belong to the session's goroutine.
	status    *wire.Status  // the latest; nil until the server has spoken
	refusal   error         // its reply to our enrolment
	owed      time.Time     // when it was sent an offer that it has not answered
	took      time.Duration // to answer the last one
	invited   bool          // it has asked for a body that has not been sent
	helper    bool          // it has been asked for a late record
	following bool
	from      uint64 // of the last Follow
	spent     int    // of its allowance, since the last new record
	outrun    int    // records that others delivered since it last delivered one
	repeats   submission.Repeats

	writers *sync.WaitGroup
	mu      sync.Mutex
	conn    wire.Conn      // nil while dialling
	queue   []wire.Message // the first is being written
	moved   time.Time      // when the network last took bytes
}

// An arrival is a message from a link, or the error that ended it.
type arrival struct {
	link    *link
	message wire.Message
	err     error
}

// connect starts a link to p.
func (s *session) connect(p *peer) {
	ctx, cancel := context.WithCancel(s.ctx)
	l := &link{peer: p, opened: s.now, close: cancel, writers: &s.goroutines}
	p.link = l
	addresses := s.addresses(p.server)
	address := addresses[p.failures%len(addresses)]
	s.goroutines.Go(func() {
		conn, err := s.dialLink(ctx, l, address)
		if err == nil {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			l.start(conn)
		}
		for {
			var m wire.Message
			if err == nil {
				m, err = conn.Receive(record.MaxRound + wire.Small)
			}
			select {
			case s.arrivals <- arrival{l, m, err}:
			case <-ctx.Done():
				return
			}
			if err != nil {
				return
			}
		}
	})
}

func (s *session) dialLink(ctx context.Context, l *link, address string) (wire.Conn, error) {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := s.dial(ctx, network, address)
		return &meter{conn, s.Client, l}, err
	}
	conn, err := wire.Dial(ctx, dial, address, s.id.Key, s.fed.Server(l.peer.server).Identity)
	if err == nil && s.hooks.Conn != nil {
		conn = s.hooks.Conn(l.peer.server, s.id.Key, conn)
	}
	return conn, err
}

func (l *link) start(conn wire.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn = conn; len(l.queue) > 0 {
		l.writers.Go(l.write)
	}
}

// send queues messages, even before the link is up.
func (l *link) send(messages ...wire.Message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) == 0 && l.conn != nil {
		l.moved = time.Now()
		l.writers.Go(l.write)
	}
	l.queue = append(l.queue, messages...)
}

func (l *link) write() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.queue) > 0 {
		m := l.queue[0]
		l.mu.Unlock()
		err := l.conn.Send(m)
		l.mu.Lock()
		if l.queue = l.queue[1:]; err != nil {
			l.conn.Close() // the reader reports it
			break
		}
	}
	l.queue = nil
}

// progress returns when the network last took bytes, and whether more wait.
func (l *link) progress() (moved time.Time, writing bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.moved, len(l.queue) > 0
}

// A meter counts a link's bytes, and notes that its upload is moving.
type meter struct {
	net.Conn
	client *Client
	link   *link
}

func (m *meter) Read(p []byte) (int, error) {
	n, err := m.Conn.Read(p)
	m.client.received.Add(int64(n))
	return n, err
}

func (m *meter) Write(p []byte) (written int, err error) {
	const step = 32 << 10 // half a second of a thin uplink
	for written < len(p) && err == nil {
		var n int
		n, err = m.Conn.Write(p[written:min(written+step, len(p))])
		written += n
		m.client.sent.Add(int64(n))
		m.link.mu.Lock()
		m.link.moved = time.Now()
		m.link.mu.Unlock()
	}
	return written, err
}
