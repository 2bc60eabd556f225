package client_test

import (
	"context"
	"net"
	"sync"
	"time"
)

// A line is a client's access to the network. Its connections share the uplink, a segment at a time.
// Each has a send buffer of the size that the client asks its kernel for. Nothing is lost, and the
// downlink has no limit, so a real line is worse.
type line struct {
	kbits     int
	roundTrip time.Duration

	mu     sync.Mutex
	freeAt time.Time
	sent   int

	shutUntil [8]time.Time // by server: its receive window is shut until then, so nothing leaves for it
}

const (
	segmentSize = 1400
	sendBuffer  = 64 << 10
)

// occupy takes the uplink for a segment, and returns how long it is until the segment has left.
func (l *line) occupy(bytes int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := time.Now(); l.freeAt.Before(now) {
		l.freeAt = now
	}
	l.freeAt = l.freeAt.Add(time.Duration(8*bytes) * time.Millisecond / time.Duration(l.kbits))
	l.sent += bytes
	return time.Until(l.freeAt)
}

func (l *line) shut(server int, d time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shutUntil[server] = time.Now().Add(d)
}

type segment struct {
	bytes  []byte
	sentAt time.Time
}

// connect puts the line in front of a connection to a server.
func (l *line) connect(w *testFederation, n int, server net.Conn) net.Conn {
	near, far := net.Pipe()
	ctx, cancel := context.WithCancel(w.ctx)
	context.AfterFunc(ctx, func() { far.Close(); server.Close() })
	read := func(from net.Conn, to chan<- segment) {
		defer cancel()
		for {
			b := make([]byte, segmentSize)
			n, err := from.Read(b)
			if err != nil {
				return
			}
			select {
			case to <- segment{b[:n], time.Now()}:
			case <-ctx.Done():
				return
			}
		}
	}
	each := func(from <-chan segment, f func(segment)) {
		for {
			select {
			case s := <-from:
				f(s)
			case <-ctx.Done():
				return
			}
		}
	}
	deliver := func(from <-chan segment, to net.Conn) {
		each(from, func(s segment) {
			sleep(ctx, time.Until(s.sentAt.Add(l.roundTrip/2)))
			to.Write(s.bytes)
		})
	}
	buffered, up, down := make(chan segment, sendBuffer/segmentSize), make(chan segment, 1000), make(chan segment, 1000)
	w.running.Go(func() { read(far, buffered) })
	w.running.Go(func() { read(server, down) })
	w.running.Go(func() { deliver(up, server) })
	w.running.Go(func() { deliver(down, far) })
	w.running.Go(func() {
		each(buffered, func(s segment) {
			l.mu.Lock()
			opensAt := l.shutUntil[n]
			l.mu.Unlock()
			sleep(ctx, time.Until(opensAt))
			sleep(ctx, l.occupy(len(s.bytes)))
			up <- segment{s.bytes, time.Now()}
		})
	})
	sleep(ctx, l.roundTrip) // TCP's own handshake
	return near
}
