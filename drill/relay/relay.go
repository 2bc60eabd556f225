// Package relay forwards TCP connections, and simulates a network that is distant, slow, or for a
// while cut. It needs no privileges.
package relay

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A Gate cuts the relays that share it. Like a cut cable, it closes nothing and refuses nothing:
// bytes just stop, and move again when the gate reopens. The zero value is open.
type Gate struct {
	mu       sync.Mutex
	reopened chan struct{} // closed when the gate reopens; nil while the gate is open
}

// Set cuts the relays, or reopens them.
func (g *Gate) Set(cut bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if cut && g.reopened == nil {
		g.reopened = make(chan struct{})
	} else if !cut && g.reopened != nil {
		close(g.reopened)
		g.reopened = nil
	}
}

func (g *Gate) wait(ctx context.Context) {
	g.mu.Lock()
	reopened := g.reopened
	g.mu.Unlock()
	if reopened != nil {
		select {
		case <-reopened:
		case <-ctx.Done():
		}
	}
}

// A Limiter bounds the bandwidth of a link. Each busy connection gets an equal part. A nil Limiter
// has no limit.
type Limiter struct{ bytes *rate.Limiter }

// NewLimiter returns a limit of mbit megabits a second.
func NewLimiter(mbit float64) *Limiter {
	return &Limiter{rate.NewLimiter(rate.Limit(mbit*1e6/8), 16*chunkSize)}
}

func (p *Limiter) wait(ctx context.Context, bytes int) {
	if p != nil {
		p.bytes.WaitN(ctx, bytes)
	}
}

// A Relay forwards the connections made to one address to another.
type Relay struct {
	From, To string
	RTT      time.Duration
	Gate     *Gate
	// Upstream limits the bytes of whoever dialled, and Downstream the replies.
	Upstream, Downstream *Limiter
}

// Start listens, and forwards in the background until ctx ends.
func (r Relay) Start(ctx context.Context) error {
	listener, err := net.Listen("tcp", r.From)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for ctx.Err() == nil {
			if conn, err := listener.Accept(); err == nil {
				go r.forward(ctx, conn)
			} else {
				time.Sleep(10 * time.Millisecond) // out of files, or ending
			}
		}
	}()
	return nil
}

func (r Relay) forward(ctx context.Context, client net.Conn) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { client.Close() })
	time.Sleep(r.RTT) // TCP's own handshake
	r.Gate.wait(ctx)
	server, err := new(net.Dialer).DialContext(ctx, "tcp", r.To)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { server.Close() })
	go func() {
		r.pipe(ctx, client, server, r.Downstream)
		hangUp()
	}()
	r.pipe(ctx, server, client, r.Upstream)
}

// At most inFlight reads of chunkSize bytes are on their way in each direction
// of a long link: 4 MiB, about what TCP's window allows on a real one.
const (
	chunkSize = 16 << 10
	inFlight  = 256
)

type chunk struct {
	bytes [chunkSize]byte
	n     int
	due   time.Time
}

var chunks = sync.Pool{New: func() any { return new(chunk) }}

// pipe copies one direction's bytes, and finally its end of stream, each half a round trip late.
func (r Relay) pipe(ctx context.Context, to, from net.Conn, limiter *Limiter) {
	window := 0
	if r.RTT > 0 {
		window = inFlight
	}
	queue := make(chan *chunk, window)
	go func() {
		defer close(queue)
		for err := error(nil); err == nil; {
			c := chunks.Get().(*chunk)
			c.n, err = from.Read(c.bytes[:])
			c.due = time.Now().Add(r.RTT / 2)
			select {
			case queue <- c:
			case <-ctx.Done():
				return
			}
		}
	}()
	for c := range queue {
		time.Sleep(time.Until(c.due))
		limiter.wait(ctx, c.n)
		r.Gate.wait(ctx)
		if _, err := to.Write(c.bytes[:c.n]); err != nil {
			return
		}
		chunks.Put(c)
	}
}
