package peer

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	// streams is the number of connections that push to one peer. At full size a pair of servers
	// needs 65 MB/s, and a stream carries 1.5 MB a round trip.
	streams = 16
	// maxQueue is the most messages that wait for one peer: twice what an entry server forwards in
	// a full round.
	maxQueue = 15_000
	// maxLag is how many more messages may wait for one peer than for the quorum: all that an entry
	// server forwards in a full round. The quick peers may be liars, and then a dropped forward
	// keeps its client out, or comes back as a repair of three times the size.
	maxLag = 8192
	// A stream collects messages for batchDelay. A batch has at most as many messages as fit in
	// batchBytes at the largest size, or minBatch if that is more.
	batchDelay = 20 * time.Millisecond
	batchBytes = 3 << 20
	minBatch   = 16
	// redialDelay is how long a stream waits, or drops its messages, after failing to connect.
	redialDelay = 200 * time.Millisecond
	// resendFor is how long a stream that has just failed keeps its batch, while it cannot connect.
	resendFor = 5 * time.Second
)

// A SendFunc makes and sends one message, when it reaches the front of its queue. Making the
// message that late lets six queues share the memory of what they are to send. It is called a
// second time if the peer has not acknowledged the first.
type SendFunc = func(wire.Sender) error

// A queuedSend is a SendFunc and the time at which it was queued.
type queuedSend struct {
	SendFunc
	queuedAt *time.Time
}

// quorumValue measures each peer's queue, and returns the value for the slowest peer that a quorum
// needs. A peer that cannot be reached is no part of a quorum, though its queue is the shortest of
// all: its messages are dropped.
func quorumValue[T int | time.Duration](l *Links, measure func(*peerState) T) T {
	measures := make([]T, 0, federation.Size)
	for i := range l.peers { // this server's own measure is 0
		if p := &l.peers[i]; !p.unreachable.Load() {
			measures = append(measures, measure(p))
		}
	}
	slices.Sort(measures)
	return measures[min(federation.Quorum, len(measures))-1]
}

// Backlog returns how long messages have been waiting for the slowest peer that a
// quorum needs.
func (l *Links) Backlog() time.Duration {
	return quorumValue(l, func(p *peerState) time.Duration {
		if len(p.queue) == 0 {
			return 0
		}
		return time.Since(*p.oldest.Load())
	})
}

// Unconfirmed returns the age of the oldest message that the slowest peer that a quorum needs has
// yet to acknowledge, or zero. A peer acknowledges a batch once it has dealt with it.
func (l *Links) Unconfirmed() time.Duration {
	return quorumValue(l, func(p *peerState) (age time.Duration) {
		if len(p.queue) > 0 {
			age = time.Since(*p.oldest.Load())
		}
		for i := range p.inFlight {
			if queuedAt := p.inFlight[i].Load(); queuedAt != nil {
				age = max(age, time.Since(*queuedAt))
			}
		}
		return age
	})
}

// RoundTrip returns how long the peer's latest acknowledgement of a batch took.
func (l *Links) RoundTrip(to int) time.Duration {
	return time.Duration(l.peers[to-1].roundTrip.Load())
}

// LostTo returns the peers to which a push has been lost, or may have been, in the last d. A push that
// is being sent again counts until the peer acknowledges it.
func (l *Links) LostTo(d time.Duration) (peers []int) {
	recent := func(at *time.Time) bool { return at != nil && time.Since(*at) < d }
	for i := range l.peers {
		p, lost := &l.peers[i], false
		for stream := range streams {
			lost = lost || recent(p.failingSince[stream].Load())
		}
		if lost || recent(p.lastLoss.Load()) {
			peers = append(peers, i+1)
		}
	}
	return peers
}

func (p *peerState) noteLoss() {
	now := time.Now()
	p.lastLoss.Store(&now)
}

// Push queues a message for a peer, and reports whether there was room. The message is lost
// if the peer is down, and only [Links.LostTo] shows that.
//
// When a burst makes all the queues long, they are allowed to be: dropping would
// only make clients send again. But two slow or hostile peers must not make
// this server hoard memory, so no queue may be much longer than the quorum's.
func (l *Links) Push(to int, send SendFunc) bool {
	p, now := &l.peers[to-1], time.Now()
	waiting := len(p.queue)
	if waiting > quorumValue(l, func(p *peerState) int { return len(p.queue) })+maxLag {
		p.noteLoss()
		return false
	}
	if waiting == 0 {
		p.oldest.Store(&now)
	}
	select {
	case p.queue <- queuedSend{send, &now}:
		return true
	default:
		p.noteLoss()
		return false
	}
}

// nextBatch returns the next few messages. Waking a thread at each end costs about as much as
// encrypting a fragment, so one stream at a time collects what comes in a short while. Nothing
// wakes while nothing is pushed.
//
// It is called when the stream is done with its last batch, and keeps [peerState.inFlight] up to date.
func (p *peerState) nextBatch(ctx context.Context, stream int) (batch []SendFunc) {
	p.inFlight[stream].Store(nil)
	select {
	case p.collecting <- struct{}{}:
		defer func() { <-p.collecting }()
	case <-ctx.Done():
		return nil
	}
	take := func(q queuedSend) {
		batch = append(batch, q.SendFunc)
		p.oldest.Store(q.queuedAt)
	}
	select {
	case first := <-p.queue:
		p.inFlight[stream].Store(first.queuedAt)
		take(first)
	case <-ctx.Done():
		return nil
	}
	if len(p.queue) < p.maxBatch {
		time.Sleep(batchDelay)
	}
	for len(batch) < p.maxBatch && len(p.queue) > 0 {
		take(<-p.queue)
	}
	return batch
}

// stream sends messages to one peer over one connection after another. A peer to which a push is lost
// is named as absent, and two liars can use that. So the batch under which a stream fails gets one
// more connection. Later batches get no second try until one is acknowledged, so a peer that is down
// or hangs up costs little.
func (l *Links) stream(ctx context.Context, to, stream int) {
	p := &l.peers[to-1]
	var lastFailure time.Time
	var batch []SendFunc // not yet acknowledged
	for ctx.Err() == nil {
		if batch == nil {
			batch = p.nextBatch(ctx, stream)
		} else {
			wait.Sleep(ctx, redialDelay-time.Since(lastFailure))
		}
		if time.Since(lastFailure) < redialDelay {
			p.noteLoss()
			batch = nil
			continue
		}
		conn, err := l.dial(ctx, to, wire.PeerProtocol(l.config.Era), 0)
		p.unreachable.Store(err != nil)
		if err != nil {
			lastFailure = time.Now()
		} else {
			batch = p.drain(ctx, stream, l.config.Wrap(to, conn), conn.Buffered, batch)
		}
		switch since := p.failingSince[stream].Load(); {
		case batch == nil:
		case since == nil:
			p.failingSince[stream].Store(new(time.Now()))
		case err == nil || time.Since(*since) > resendFor:
			p.noteLoss()
			batch = nil
		}
		if err == nil { // a peer that hangs up after each batch must not get a handshake for each
			p.redialLimiter.Wait(ctx)
		}
	}
}

// drain sends a first batch and then batches from the queue, until conn fails or ctx ends. It waits
// for the peer to acknowledge each batch. Otherwise seconds of traffic would hide in the sockets'
// buffers, and Backlog would not see a full link. The function buffered is the
// [wire.TLSConn.Buffered] of the connection under conn.
func (p *peerState) drain(
	ctx context.Context, stream int, conn wire.Conn, buffered func(func() error) error, batch []SendFunc,
) (unacknowledged []SendFunc) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	// Reading even when idle is how we learn that the peer has gone, before a
	// batch is lost finding out.
	acks := make(chan struct{})
	go func() {
		defer cancel()
		for _, err := conn.Receive(1); err == nil; _, err = conn.Receive(1) {
			select {
			case acks <- struct{}{}:
			case <-ctx.Done():
			}
		}
	}()
	for ; batch != nil; batch = p.nextBatch(ctx, stream) {
		began := time.Now()
		if buffered(func() error { return sendBatch(conn, batch) }) != nil {
			return batch
		}
		select {
		case <-acks:
			p.roundTrip.Store(int64(time.Since(began)))
			p.failingSince[stream].Store(nil)
		case <-time.After(wire.AckTimeout):
			return batch
		case <-ctx.Done():
			return batch
		}
	}
	return nil
}

// sendBatch sends a batch, and then the message that asks the peer to acknowledge it.
func sendBatch(conn wire.Sender, batch []SendFunc) error {
	for _, send := range batch {
		if err := send(conn); err != nil {
			return err
		}
	}
	return conn.Send(&wire.Done{})
}
