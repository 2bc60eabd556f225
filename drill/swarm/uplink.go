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
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/record"
)

var errDropped = errors.New("the drill has dropped this client from the round")

// An uplink is the state of a member's access to the network, which all the member's connections
// share.
type uplink struct {
	sent    atomic.Int64
	cutAt   atomic.Int64 // unless this is zero, a write ends after so many sevenths of its bytes
	cutting sync.Mutex   // is held while cutAt is set

	mu         sync.Mutex
	busyUntil  time.Time // when a slow uplink is free again
	downUntil  time.Time // the deadline of the last round that the member dropped out of
	round      uint64    // of the latest complete upload
	lastByteAt time.Time // of the first complete upload to that round; zero once there is a receipt
	deeds      []deeds   // by round

	unanswered map[uint64][]history.Sending // by round, until that has its receipts
}

// noteSending adds to the member's uploads to a round.
func (u *uplink) noteSending(round uint64, s history.Sending) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.unanswered == nil {
		u.unanswered = map[uint64][]history.Sending{}
	}
	u.unanswered[round] = append(u.unanswered[round], s)
}

func (u *uplink) sendingsIn(round uint64) []history.Sending {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.unanswered[round]
}

// note adds to what the member did in a round.
func (u *uplink) note(round uint64, did deeds) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for uint64(len(u.deeds)) <= round {
		u.deeds = append(u.deeds, 0)
	}
	u.deeds[round] |= did
}

func (u *uplink) deedsIn(round uint64) deeds {
	u.mu.Lock()
	defer u.mu.Unlock()
	if round >= uint64(len(u.deeds)) {
		return 0
	}
	return u.deeds[round]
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
	if err := m.swarm.turnstile.pass(ctx); err != nil {
		return nil, err
	}
	conn, err := m.swarm.Dial(ctx, network, address)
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
	if sevenths := int(m.uplink.cutAt.Load()); sevenths > 0 {
		written, _ = c.write(p[:len(p)*sevenths/7])
		c.Close()
		return written, errDropped
	}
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
	server int

	mu         sync.Mutex // guards the upload under way
	upload     *wire.Upload
	sentBefore int64
}

func (c *uploadConn) Send(message wire.Message) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := c.member
	switch message := message.(type) {
	case *wire.Offer:
		if m.uplink.down() {
			return c.drop()
		}
	case *wire.Upload:
		if m.uplink.down() {
			return c.drop()
		}
		c.upload, c.sentBefore = message, m.uplink.sent.Load()
		if m.client.Load().Federation().Tables == federation.Factored {
			return c.sendLast(message, nil)
		}
	case *wire.Body:
		return c.sendLast(message, message.Bytes)
	}
	return c.Conn.Send(message)
}

func (c *uploadConn) drop() error {
	c.Close()
	return errDropped
}

// intercept gives the swarm's attackers an upload.
func (m *member) intercept(upload *wire.Upload, body []byte) {
	var dealing [32]byte
	if last := m.swarm.intercepted.Load(); last != nil {
		dealing = last.Header.Dealing
	}
	c := m.client.Load()
	sub := upload.Submission(c.Federation().ID(), c.Status().Number, submission.Life(c.Federation().Period), dealing)
	sub.Body = slices.Clone(body)
	m.swarm.intercepted.Store(sub)
}

// isIntercepted reports whether the swarm's attackers get this member's
// submissions to replay, as they would from a hostile entry.
func (m *member) isIntercepted() bool { return m == m.swarm.interceptFrom }

// dropsOut reports whether the member is to drop out of a round, and after how many sevenths of its last message. If so,
// the member is kept offline until that round has closed.
func (m *member) dropsOut(round uint64) (after int, drops bool) {
	_, first, started := m.swarm.timeline.Start()
	if !started || round < first {
		return 0, false
	}
	if after, drops = m.swarm.Workload.Drops(m.index, int(round-first)); !drops {
		return 0, false
	}
	m.uplink.note(round, droppedOut)
	status := m.client.Load().Status()
	terms, known := status.Terms, status.Round == round
	if !known { // a wide table's uploads begin while the round before is still open
		terms, known = m.swarm.knownTerms(round)
	}
	if known {
		m.uplink.mu.Lock()
		defer m.uplink.mu.Unlock()
		m.uplink.downUntil = terms.Deadline
	}
	return after, true
}

func (s *swarm) knownTerms(round uint64) (record.Terms, bool) {
	ended, cancel := context.WithCancel(context.Background())
	cancel() // so that this does not wait
	return s.timeline.Terms(ended, round)
}

// sendLast sends the message that completes an upload, unless the member is to drop out.
func (c *uploadConn) sendLast(last wire.Message, body []byte) error {
	m, round := c.member, c.upload.Round
	if after, drops := m.dropsOut(round); drops {
		if after > 0 {
			m.uplink.cutting.Lock()
			defer m.uplink.cutting.Unlock()
			m.uplink.cutAt.Store(int64(after))
			defer m.uplink.cutAt.Store(0)
			c.Conn.Send(last)
		}
		return c.drop()
	}
	m.uplink.note(round, sent)
	err := c.Conn.Send(last)
	if terms, known := m.swarm.knownTerms(round); !known || time.Now().Before(terms.Deadline) {
		m.uplink.note(round, inTime)
	}
	if err != nil {
		return err
	}
	m.uplink.noteSending(round, history.Sending{Server: c.server, T: history.Seconds(time.Now())})
	m.swarm.updateUploads(round, func(u *history.Uploads) {
		u.Complete++
		u.Bytes += m.uplink.sent.Load() - c.sentBefore
	})
	if m.isIntercepted() {
		m.intercept(c.upload, body)
	}
	m.uplink.mu.Lock()
	defer m.uplink.mu.Unlock()
	if m.uplink.round != round {
		m.uplink.round, m.uplink.lastByteAt = round, time.Now()
	}
	return nil
}

// onReceipts notes that the client has found five receipts right.
func (m *member) onReceipts(round uint64) {
	u := &m.uplink
	u.note(round, receipted)
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.unanswered, round)
	if u.round == round && !u.lastByteAt.IsZero() {
		took := int(time.Since(u.lastByteAt).Round(10 * time.Millisecond).Milliseconds())
		u.lastByteAt = time.Time{}
		m.swarm.updateUploads(round, func(u *history.Uploads) { u.Waits[took]++ })
	}
}
