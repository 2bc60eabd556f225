// Package relay passes TCP connections on, as a network would that is long, thin,
// or for a while cut. It needs no privileges.
package relay

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A Gate cuts the relays that share it. Like a cut cable, it closes nothing
// and refuses nothing: bytes just stop, and move again when it is mended.
// Its zero value is open.
type Gate struct {
	mu     sync.Mutex
	mended chan struct{} // nil while open
}

// Set cuts or mends.
func (g *Gate) Set(cut bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if cut && g.mended == nil {
		g.mended = make(chan struct{})
	} else if !cut && g.mended != nil {
		close(g.mended)
		g.mended = nil
	}
}

func (g *Gate) pass(ctx context.Context) {
	g.mu.Lock()
	mended := g.mended
	g.mu.Unlock()
	if mended != nil {
		select {
		case <-mended:
		case <-ctx.Done():
		}
	}
}

// A Pace is the speed of a link, of which each busy connection gets an equal part.
// A nil Pace has no limit.
type Pace struct{ bytes *rate.Limiter }

// NewPace returns a link of that many megabits a second.
func NewPace(mbit float64) *Pace {
	return &Pace{rate.NewLimiter(rate.Limit(mbit*1e6/8), 16*chunkSize)}
}

func (p *Pace) pass(ctx context.Context, bytes int) {
	if p != nil {
		p.bytes.WaitN(ctx, bytes)
	}
}

// A Relay forwards the connections made to one address to another.
type Relay struct {
	From, To string
	RTT      time.Duration
	Gate     *Gate
	// Forth paces the bytes of whoever dialled, and Back the replies.
	Forth, Back *Pace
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

func (r Relay) forward(ctx context.Context, near net.Conn) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { near.Close() })
	time.Sleep(r.RTT) // TCP's own handshake
	r.Gate.pass(ctx)
	far, err := new(net.Dialer).DialContext(ctx, "tcp", r.To)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { far.Close() })
	go func() {
		r.carry(ctx, near, far, r.Back)
		hangUp()
	}()
	r.carry(ctx, far, near, r.Forth)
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

// carry moves one direction's bytes, and at last its end, half a round trip late.
func (r Relay) carry(ctx context.Context, to, from net.Conn, pace *Pace) {
	window := 0
	if r.RTT > 0 {
		window = inFlight
	}
	line := make(chan *chunk, window)
	go func() {
		defer close(line)
		for err := error(nil); err == nil; {
			c := chunks.Get().(*chunk)
			c.n, err = from.Read(c.bytes[:])
			c.due = time.Now().Add(r.RTT / 2)
			select {
			case line <- c:
			case <-ctx.Done():
				return
			}
		}
	}()
	for c := range line {
		time.Sleep(time.Until(c.due))
		pace.pass(ctx, c.n)
		r.Gate.pass(ctx)
		if _, err := to.Write(c.bytes[:c.n]); err != nil {
			return
		}
		chunks.Put(c)
	}
}
