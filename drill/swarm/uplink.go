package swarm

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/drill/history"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

var errDropped = errors.New("the drill has dropped this client from the round")

// An uplink is the state of a member's access to the network, which all the member's connections
// share.
type uplink struct {
	sent atomic.Int64

	mu         sync.Mutex
	busyUntil  time.Time       // when a slow uplink is free again
	downUntil  time.Time       // the deadline of the last round that the member dropped out of
	round      uint64          // of the latest complete upload
	lastByteAt time.Time       // of the first complete upload to that round; zero once there is a receipt
	receipts   map[uint64]bool // by round
}

func (u *uplink) down() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return time.Now().Before(u.downUntil)
}

func (m *member) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if m.uplink.down() {
		return nil, errDropped
	}
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &meteredConn{conn.(*net.TCPConn), m}, nil
}

// A meteredConn lies under TLS. It counts bytes and, once the run has started, throttles a slow
// client's writes.
type meteredConn struct {
	*net.TCPConn
	member *member
}

func (c *meteredConn) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	c.member.swarm.down.Add(int64(n))
	return n, err
}

func (c *meteredConn) Write(p []byte) (written int, err error) {
	m := c.member
	if _, _, started := m.swarm.timeline.Start(); !m.slow || !started {
		return c.write(p)
	}
	const segment = 4 << 10
	for piece := range slices.Chunk(p, segment) {
		takes := time.Duration(float64(8*len(piece)) / m.swarm.Workload.Slow.KbitS * float64(time.Millisecond))
		time.Sleep(m.uplink.reserve(takes))
		n, err := c.write(piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// reserve occupies the uplink for d, and returns how long it is until the uplink is free.
func (u *uplink) reserve(d time.Duration) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	// Oversleeping a little is made up for; standing idle earns nothing.
	if time.Since(u.busyUntil) > d {
		u.busyUntil = time.Now()
	}
	u.busyUntil = u.busyUntil.Add(d)
	return time.Until(u.busyUntil)
}

func (c *meteredConn) write(p []byte) (int, error) {
	n, err := c.TCPConn.Write(p)
	c.member.swarm.up.Add(int64(n))
	c.member.uplink.sent.Add(int64(n))
	return n, err
}

// An uploadConn lies over TLS. It cuts off the uploads of a client that is to drop out, and times
// all other uploads.
type uploadConn struct {
	wire.Conn
	member *member

	mu          sync.Mutex // guards the upload under way
	upload      submission.Submission
	packetCache submission.PacketCache
	sentBefore  int64
}

func (c *uploadConn) Send(message wire.Message) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := c.member
	switch message := message.(type) {
	case *wire.Offer:
		if m.uplink.down() {
			c.Close()
			return errDropped
		}
		c.sentBefore = m.uplink.sent.Load()
		if c.upload.Header, err = submission.ParseHeader(message.Header); err != nil {
			return err
		}
	case *wire.Body:
		if m.isIntercepted() {
			c.upload.Body = slices.Clone(message.Bytes)
		}
	case *wire.Packets:
		if after, drops := m.dropsOut(c.upload.Header.Round); drops {
			if after > 0 {
				c.Conn.Send(&wire.Packets{Sealed: message.Sealed[:after]})
			}
			c.Close()
			return errDropped
		}
		if m.isIntercepted() {
			for i, sent := range message.Sealed {
				c.upload.Packets[i] = c.packetCache.Restore(i+1, sent)
			}
		}
		return c.sendLast(message)
	}
	return c.Conn.Send(message)
}

// isIntercepted reports whether the swarm's attackers get this member's
// submissions to replay, as they would from a hostile entry.
func (m *member) isIntercepted() bool { return m == m.swarm.interceptFrom }

// dropsOut reports whether the member is to drop out of a round, and after how many packets. If so,
// the member is kept offline until that round has closed.
func (m *member) dropsOut(round uint64) (after int, drops bool) {
	_, first, started := m.swarm.timeline.Start()
	if !started || round < first {
		return 0, false
	}
	if after, drops = m.swarm.Workload.Drops(m.index, int(round-first)); !drops {
		return 0, false
	}
	m.swarm.updateUploads(round, func(u *history.Uploads) { u.Dropped++ })
	status := m.client.Load().Status()
	terms, known := status.Terms, status.Round == round
	if !known { // a wide table's uploads begin while the round before is still open
		ended, cancel := context.WithCancel(context.Background())
		cancel() // so that this does not wait
		terms, known = m.swarm.timeline.Terms(ended, round)
	}
	if known {
		m.uplink.mu.Lock()
		defer m.uplink.mu.Unlock()
		m.uplink.downUntil = terms.Deadline
	}
	return after, true
}

func (c *uploadConn) sendLast(packets *wire.Packets) error {
	if err := c.Conn.Send(packets); err != nil {
		return err
	}
	m, round := c.member, c.upload.Header.Round
	m.swarm.updateUploads(round, func(u *history.Uploads) {
		u.Complete++
		u.Bytes += m.uplink.sent.Load() - c.sentBefore
	})
	if m.isIntercepted() {
		upload := c.upload
		m.swarm.intercepted.Store(&upload)
	}
	m.uplink.mu.Lock()
	defer m.uplink.mu.Unlock()
	if m.uplink.round != round {
		m.uplink.round, m.uplink.lastByteAt = round, time.Now()
	}
	return nil
}

func (c *uploadConn) Receive(limit int) (wire.Message, error) {
	message, err := c.Conn.Receive(limit)
	if receipt, ok := message.(*wire.Receipt); ok {
		u := &c.member.uplink
		u.mu.Lock()
		defer u.mu.Unlock()
		u.receipts[receipt.Round] = true
		if u.round == receipt.Round && !u.lastByteAt.IsZero() {
			took := int(time.Since(u.lastByteAt).Milliseconds())
			u.lastByteAt = time.Time{}
			c.member.swarm.updateUploads(receipt.Round, func(u *history.Uploads) {
				u.ReceiptMS = append(u.ReceiptMS, took)
			})
		}
	}
	return message, err
}
