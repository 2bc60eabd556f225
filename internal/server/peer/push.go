package peer

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	// streams is the number of connections that push to one peer. At full size
	// a pair of servers needs 65 MB/s, and a stream carries 1.5 MB a round trip.
	streams = 16
	// maxQueue is the most parcels that wait for one peer: twice an entry's
	// part of a full round.
	maxQueue = 15_000
	// maxLag is how many more may wait for one peer than for the quorum: an
	// entry's whole part of a full round. The quick peers may be liars, and then a
	// dropped forward keeps its client out, or comes back as a repair of thrice the size.
	maxLag = 8192
	// A stream collects parcels for gatherFor. It sends at most batchBytes of the largest at
	// once, or minBatch if that is more.
	gatherFor  = 20 * time.Millisecond
	batchBytes = 3 << 20
	minBatch   = 16
	// redial is how long a stream drops its parcels after failing to connect.
	redial = 200 * time.Millisecond
)

// A Parcel writes one message when its turn comes. Making the message that
// late lets six queues share the memory of what they are to send.
type Parcel = func(wire.Sender) error

// A queued parcel knows since when.
type queued struct {
	Parcel
	since *time.Time
}

// atQuorum returns a measure of the queue of the slowest peer that a quorum
// needs. A peer that cannot be reached is no part of a quorum, though its queue
// is the shortest of all: its parcels are dropped.
func atQuorum[T int | time.Duration](l *Links, measure func(*link) T) T {
	measures := make([]T, 0, federation.Size)
	for i := range l.peers { // this server's own measure is 0
		if p := &l.peers[i]; !p.unreachable.Load() {
			measures = append(measures, measure(p))
		}
	}
	slices.Sort(measures)
	return measures[min(federation.Quorum, len(measures))-1]
}

// Backlog returns how long parcels have been waiting for the slowest peer that a
// quorum needs.
func (l *Links) Backlog() time.Duration {
	return atQuorum(l, func(p *link) time.Duration {
		if len(p.queue) == 0 {
			return 0
		}
		return time.Since(*p.oldest.Load())
	})
}

// RoundTrip returns how long a peer took to confirm the last batch that it did.
func (l *Links) RoundTrip(to int) time.Duration { return time.Duration(l.peers[to-1].roundTrip.Load()) }

// Push queues a parcel for a peer, and reports whether there was room. It is
// lost without notice if the peer is down.
//
// When a burst makes all the queues long, they are allowed to be: dropping would
// only make clients send again. But two slow or hostile peers must not make
// this server hoard memory, so no queue may be much longer than the quorum's.
func (l *Links) Push(to int, parcel Parcel) bool {
	p, now := &l.peers[to-1], time.Now()
	waiting := len(p.queue)
	if waiting > atQuorum(l, func(p *link) int { return len(p.queue) })+maxLag {
		return false
	}
	if waiting == 0 {
		p.oldest.Store(&now)
	}
	select {
	case p.queue <- queued{parcel, &now}:
		return true
	default:
		return false
	}
}

// gather returns the next few parcels. Waking a thread at each end costs about
// as much as encrypting a fragment, so the streams take turns to collect what
// comes in a short while. Nothing wakes while nothing is pushed.
func (p *link) gather(ctx context.Context) (parcels []Parcel) {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return nil
	}
	take := func(q queued) {
		parcels = append(parcels, q.Parcel)
		p.oldest.Store(q.since)
	}
	select {
	case first := <-p.queue:
		take(first)
	case <-ctx.Done():
		return nil
	}
	if len(p.queue) < p.batch {
		time.Sleep(gatherFor)
	}
	for len(parcels) < p.batch && len(p.queue) > 0 {
		take(<-p.queue)
	}
	return parcels
}

// stream sends parcels to one peer over one connection after another.
func (l *Links) stream(ctx context.Context, to int) {
	p := &l.peers[to-1]
	var failed time.Time
	for ctx.Err() == nil {
		parcels := p.gather(ctx)
		if time.Since(failed) < redial {
			continue
		}
		conn, err := l.dial(ctx, to, wire.PeerProtocol(l.config.Era))
		if p.unreachable.Store(err != nil); err != nil {
			failed = time.Now()
		} else {
			p.drain(ctx, l.config.Wrap(to, conn), conn.Buffered, parcels)
			// A peer that hangs up after each batch must not get a handshake for each.
			p.hangUps.Wait(ctx)
		}
	}
}

// drain sends some parcels and then the queue's, until conn fails or ctx ends.
// It waits for the peer to confirm each batch. Otherwise seconds of traffic would
// hide in the sockets' buffers, and Backlog would not see a full link.
func (p *link) drain(ctx context.Context, conn wire.Conn, buffered func(func() error) error, parcels []Parcel) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { conn.Close() })
	// Reading even when idle is how we learn that the peer has gone, before a
	// batch is lost finding out.
	acks := make(chan struct{})
	go func() {
		defer hangUp()
		for _, err := conn.Receive(1); err == nil; _, err = conn.Receive(1) {
			select {
			case acks <- struct{}{}:
			case <-ctx.Done():
			}
		}
	}()
	for ; parcels != nil; parcels = p.gather(ctx) {
		began := time.Now()
		if buffered(func() error { return sendBatch(conn, parcels) }) != nil {
			return
		}
		select {
		case <-acks:
			p.roundTrip.Store(int64(time.Since(began)))
		case <-time.After(wire.AckTimeout):
			return
		case <-ctx.Done():
			return
		}
	}
}

// sendBatch sends parcels, and then the message that asks the peer to confirm them.
func sendBatch(conn wire.Sender, parcels []Parcel) error {
	for _, send := range parcels {
		if err := send(conn); err != nil {
			return err
		}
	}
	return conn.Send(&wire.Done{})
}
