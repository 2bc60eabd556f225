package swarm

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/internal/drill/history"
	"github.com/lanternwall/lanternwall/internal/field"
	"github.com/lanternwall/lanternwall/internal/share"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
)

var errDropped = errors.New("the drill has dropped this client from the round")

// An uplink is the state of a member's way to the network, which all its
// connections share.
type uplink struct {
	sent atomic.Int64

	mu         sync.Mutex
	busyUntil  time.Time // of a thin uplink
	downUntil  time.Time // the deadline of the last round that it dropped out of
	round      uint64    // of its latest offer
	firstByte  time.Time // of its first offer to that round
	lastByte   time.Time // of the latest part that went to a server for the first time
	sentBefore int64
	dropped    bool
	parts      map[int]*watchedConn // on which each server's part went
	overheard  submission.Submission
	fragments  map[int]field.Vector // three of them, if it is eavesdropped
	receipts   map[uint64]bool      // by round
}

func (u *uplink) down() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return time.Now().Before(u.downUntil)
}

// begin notes an offer to a round.
func (u *uplink) begin(round uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.round != round {
		u.round, u.firstByte, u.lastByte, u.sentBefore = round, time.Now(), time.Time{}, u.sent.Load()
		u.dropped, u.parts, u.fragments = false, map[int]*watchedConn{}, map[int]field.Vector{}
	}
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

// A meteredConn lies under TLS. It counts bytes and, once the run has started,
// holds those of a slow client back.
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
		time.Sleep(m.uplink.occupy(takes))
		n, err := c.write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// occupy books the uplink for a time, and returns how long until that is over.
func (u *uplink) occupy(d time.Duration) time.Duration {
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

// A watchedConn lies over TLS. It cuts the uploads that are to drop out, and
// times the others.
type watchedConn struct {
	wire.Conn
	member *member

	server int

	mu      sync.Mutex // guards the upload under way
	header  *submission.Header
	repeats submission.Repeats
}

func (c *watchedConn) Send(message wire.Message) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := c.member
	switch message := message.(type) {
	case *wire.Offer:
		if m.uplink.down() {
			c.Close()
			return errDropped
		}
		if c.header, err = submission.ParseHeader(message.Header); err != nil {
			return err
		}
		m.uplink.begin(c.header.Round)
	case *wire.Ciphertext:
		m.uplink.mu.Lock()
		if m.eavesdropped() && len(m.uplink.fragments) < 3 {
			m.uplink.fragments[c.server] = slices.Clone(message.Words)
		}
		m.uplink.mu.Unlock()
	case *wire.Packet:
		return c.sendPacket(message)
	}
	return c.Conn.Send(message)
}

// eavesdropped reports whether the swarm's attackers get this member's
// submissions to replay, as they would from a hostile entry.
func (m *member) eavesdropped() bool { return m == m.swarm.victim }

// dropsOut reports whether the member is to drop out now, and if so cuts the
// connections whose parts have gone, and keeps it away until the round has
// closed. The caller holds the uplink's lock.
func (m *member) dropsOut() bool {
	u := &m.uplink
	_, first, started := m.swarm.timeline.Start()
	if !started || u.round < first || u.dropped {
		return u.dropped
	}
	if after, drops := m.swarm.Workload.Drops(m.index, int(u.round-first)); !drops || len(u.parts) < after {
		return false
	}
	u.dropped = true
	m.swarm.tally(u.round, func(u *history.Uploads) { u.Dropped++ })
	if status := m.client.Load().Status(); status.Round == u.round {
		u.downUntil = status.Terms.Deadline
	}
	for _, c := range u.parts {
		go func() {
			c.mu.Lock() // its packet may still be on the way out
			defer c.mu.Unlock()
			c.Close()
		}()
	}
	return true
}

func (c *watchedConn) sendPacket(packet *wire.Packet) error {
	m, u := c.member, &c.member.uplink
	u.mu.Lock()
	if m.dropsOut() {
		u.mu.Unlock()
		c.Close()
		return errDropped
	}
	first := u.parts[c.server] == nil
	u.parts[c.server] = c
	whole := first && len(u.parts) == share.Servers
	if m.eavesdropped() {
		u.overheard.Header, u.overheard.Packets[c.server-1] = c.header, c.repeats.Restore(c.server, packet.Sealed)
		if upload := u.overheard; whole {
			// Any three fragments are as good as the ciphertext to those who replay it.
			upload.Ciphertext = uncut(u.fragments)
			m.swarm.overheard.Store(&upload)
		}
	}
	u.mu.Unlock()

	err := c.Conn.Send(packet)
	u.mu.Lock()
	defer u.mu.Unlock()
	if first && !u.receipts[u.round] {
		u.lastByte = time.Now()
	}
	if sent := u.sent.Load() - u.sentBefore; whole && err == nil {
		m.swarm.tally(u.round, func(u *history.Uploads) { u.Whole, u.Bytes = u.Whole+1, u.Bytes+sent })
	}
	return err
}

// uncut returns the coefficients of the quadratics through three fragments.
func uncut(three map[int]field.Vector) field.Vector {
	c0, c1, c2 := share.Rebuild(three, 0), share.Rebuild(three, 1), share.Rebuild(three, 2)
	const half = (field.Q + 1) / 2
	for i := range c0 {
		square := field.Mul(field.Add(field.Sub(c2[i], field.Add(c1[i], c1[i])), c0[i]), half)
		c1[i], c2[i] = field.Sub(field.Sub(c1[i], c0[i]), square), square
	}
	return slices.Concat(c0, c1, c2)
}

func (c *watchedConn) Receive(limit int) (wire.Message, error) {
	message, err := c.Conn.Receive(limit)
	if receipt, ok := message.(*wire.Receipt); ok {
		u := &c.member.uplink
		u.mu.Lock()
		defer u.mu.Unlock()
		if u.round == receipt.Round && !u.receipts[receipt.Round] {
			took := int(time.Since(u.firstByte).Milliseconds())
			c.member.swarm.tally(receipt.Round, func(u *history.Uploads) { u.WholeMS = append(u.WholeMS, took) })
		}
		u.receipts[receipt.Round] = true
		if u.round == receipt.Round && !u.lastByte.IsZero() {
			took := int(time.Since(u.lastByte).Milliseconds())
			u.lastByte = time.Time{}
			c.member.swarm.tally(receipt.Round, func(u *history.Uploads) { u.ReceiptMS = append(u.ReceiptMS, took) })
		}
	}
	return message, err
}
