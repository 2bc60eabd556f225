package link

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/wire"
)

const (
	// A quiet link writes each frame at once. A busy one has used up the burst, and so gathers them for 20 ms.
	writeRate, writeBurst = 50, 200

	// How many bytes may be queued before:
	roomForPieces = 128 << 10 // a long message waits, so that short ones pass it
	roomForShort  = 1 << 20   // any caller of Stream waits
	maxQueued     = 64 << 20  // the link is cut. That is a signed Status for each of MaxSeats

	// BeatInterval is how often each end says that it is there.
	BeatInterval = 250 * time.Millisecond
	silentBeats  = 6
	deadBeats    = 40
)

var (
	errUnread = errors.New("the other end of the link does not read what it is sent")
	errSilent = errors.New("the other end of the link has been silent for ten seconds")
	// ErrBadFrame ends a link on which the other end has broken the rules.
	ErrBadFrame = errors.New("the other end of the link has sent something that makes no sense")
)

// A Conn is one end of a link. It is safe for concurrent use.
type Conn struct {
	Received, Sent atomic.Uint64 // bytes

	raw              net.Conn
	inMemory         bool
	reading, writing watchdog
	filled           chan struct{} // the queue may have frames
	drained          wait.Signal
	turns            map[int]chan struct{} // for each room. One caller at a time waits for it, or each write would wake thousands

	mu         sync.Mutex
	queue      bytes.Buffer
	overflowed bool
	ended      bool
}

// New returns one end of a link. A link in memory is never cut for being slow, since both ends are one process.
func New(raw net.Conn, inMemory bool) *Conn {
	turns := map[int]chan struct{}{roomForPieces: make(chan struct{}, 1), roomForShort: make(chan struct{}, 1)}
	return &Conn{raw: raw, inMemory: inMemory, filled: make(chan struct{}, 1), turns: turns}
}

// Put queues a frame, and never waits.
func (c *Conn) Put(kind Kind, id uint64, payload []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.put(kind, id, func() { c.queue.Write(payload) })
}

// PutMessage is [Conn.Put] for a message that fits in a frame.
func (c *Conn) PutMessage(kind Kind, id uint64, m wire.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.put(kind, id, func() { wire.Write(&c.queue, m) })
}

func (c *Conn) put(kind Kind, id uint64, writePayload func()) {
	start := c.queue.Len()
	if c.overflowed = c.overflowed || start > maxQueued && !c.inMemory; c.overflowed || c.ended {
		return
	}
	header := [headerSize]byte{byte(kind)}
	binary.BigEndian.PutUint64(header[1:], id)
	c.queue.Write(header[:])
	writePayload()
	binary.BigEndian.PutUint16(c.queue.Bytes()[start+9:], uint16(c.queue.Len()-start-headerSize))
	if start == 0 {
		c.filled <- struct{}{}
	}
}

// Stream queues a message of any length, and waits while the link is busy. If it fails, the
// other end may have had some pieces.
func (c *Conn) Stream(ctx context.Context, kind Kind, id uint64, m wire.Message) error {
	w := &cutter{full: func(piece []byte) error { return c.putWhenRoom(ctx, roomForPieces, More, id, piece) }}
	if err := wire.Write(w, m); err != nil {
		return err
	}
	return c.putWhenRoom(ctx, roomForShort, kind, id, w.piece)
}

func (c *Conn) putWhenRoom(ctx context.Context, room int, kind Kind, id uint64, payload []byte) error {
	select {
	case c.turns[room] <- struct{}{}:
		defer func() { <-c.turns[room] }()
	case <-ctx.Done():
		return ctx.Err()
	}
	return c.drained.Await(ctx, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		hasRoom := c.queue.Len() < room
		if hasRoom {
			c.put(kind, id, func() { c.queue.Write(payload) })
		}
		return hasRoom
	})
}

// A cutter cuts what is written into payloads, and keeps the last.
type cutter struct {
	piece []byte
	full  func([]byte) error
}

func (w *cutter) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if len(w.piece) == maxPayload {
			if err := w.full(w.piece); err != nil {
				return 0, err
			}
			w.piece = w.piece[:0]
		}
		n := min(len(rest), maxPayload-len(w.piece))
		w.piece, rest = append(w.piece, rest[:n]...), rest[n:]
	}
	return len(p), nil
}

// A Handler is what runs at one end of a link.
type Handler struct {
	Frame func(Frame) error // must not keep the payload. An error ends the link
	Idle  func()            // is called by Frame's goroutine before each read. It may be nil
	Beat  func() []byte     // returns the payload of a beat. It may be nil
}

// Run carries frames until the link breaks or ctx ends. It closes the link, and returns the cause.
func (c *Conn) Run(ctx context.Context, h Handler) error {
	ctx, fail := context.WithCancelCause(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { <-ctx.Done(); c.raw.Close() })
	tasks.Go(func() { fail(c.write(ctx)) })
	tasks.Go(func() { fail(c.beat(ctx, h.Beat)) })
	fail(c.read(h))
	tasks.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue, c.ended = bytes.Buffer{}, true
	return context.Cause(ctx)
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func (c *Conn) read(h Handler) error {
	r := bufio.NewReaderSize(readerFunc(func(p []byte) (int, error) {
		if h.Idle != nil {
			h.Idle()
		}
		return c.reading.watch(c.raw.Read, p, &c.Received)
	}), headerSize+1<<16)
	for {
		b, err := r.Peek(headerSize)
		if err == nil {
			b, err = r.Peek(headerSize + int(binary.BigEndian.Uint16(b[9:])))
		}
		if err == nil {
			err = h.Frame(Frame{Kind(b[0]), binary.BigEndian.Uint64(b[1:]), b[headerSize:]})
		}
		if err != nil {
			return err
		}
		r.Discard(len(b))
	}
}

func (c *Conn) write(ctx context.Context) error {
	pace := rate.NewLimiter(writeRate, writeBurst)
	var out bytes.Buffer
	for {
		select {
		case <-c.filled:
		case <-ctx.Done():
			return ctx.Err()
		}
		c.mu.Lock()
		out, c.queue = c.queue, out
		c.mu.Unlock()
		c.drained.Broadcast()
		for part := range slices.Chunk(out.Bytes(), roomForPieces) {
			if _, err := c.writing.watch(c.raw.Write, part, &c.Sent); err != nil {
				return err
			}
		}
		if out.Len() < maxPayload {
			pace.Wait(ctx)
		}
		if out.Reset(); out.Cap() > roomForShort {
			out = bytes.Buffer{}
		}
	}
}

func (c *Conn) beat(ctx context.Context, payload func() []byte) error {
	for wait.Sleep(ctx, BeatInterval) {
		var b []byte
		if payload != nil {
			b = payload()
		}
		c.Put(Beat, 0, b)
		c.mu.Lock()
		overflowed := c.overflowed
		c.mu.Unlock()
		switch {
		case c.inMemory:
		case overflowed || c.writing.tick() >= deadBeats:
			return errUnread
		case c.reading.tick() >= deadBeats:
			return errSilent
		}
	}
	return ctx.Err()
}

// Silent reports whether the other end has sent nothing, or read nothing, for a second and a half.
func (c *Conn) Silent() bool { return max(c.reading.Load(), c.writing.Load()) > silentBeats }

// A watchdog is zero between reads, or writes. During one it is one more than the beats that it has lasted.
// It counts beats and not time, so that a process that was paused does not blame the other end.
type watchdog struct{ atomic.Int32 }

func (w *watchdog) watch(transfer func([]byte) (int, error), p []byte, total *atomic.Uint64) (int, error) {
	w.Store(1)
	defer w.Store(0)
	n, err := transfer(p)
	total.Add(uint64(n))
	return n, err
}

// tick returns how many beats the present read or write has lasted.
func (w *watchdog) tick() int32 {
	beats := w.Load()
	if beats > 0 {
		w.CompareAndSwap(beats, beats+1)
	}
	return beats
}
