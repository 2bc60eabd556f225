package link

import (
	"bytes"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/wire"
)

func ignore(Frame) error { return nil }

// linkTo returns one end of a link, and where it says why the link ended. The other end has that handler.
func linkTo(t *testing.T, inMemory bool, h Handler) (*Conn, <-chan error) {
	near, far := net.Pipe()
	c, ended := New(near, inMemory), make(chan error, 1)
	go New(far, true).Run(t.Context(), h)
	go func() { ended <- c.Run(t.Context(), Handler{Frame: ignore}) }()
	return c, ended
}

func TestAShortFramePassesALongMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pieces Pieces
		var waited time.Duration
		long, began, whole := bytes.Repeat([]byte("long."), 2<<20), time.Now(), make(chan wire.Message)
		c, _ := linkTo(t, false, Handler{Frame: func(f Frame) error {
			time.Sleep(time.Duration(len(f.Payload)) * 80) // 100 Mbit/s
			if pieces.Add(f); f.Kind == Done {
				waited = time.Since(began) - 100*time.Millisecond
			} else if f.Kind == Fetched {
				whole <- pieces.Message()
			}
			return nil
		}})
		time.AfterFunc(100*time.Millisecond, func() { c.Put(Done, 1, nil) })
		c.Stream(t.Context(), Fetched, 2, &wire.Data{Bytes: long})
		if m, _ := (<-whole).(*wire.Data); m == nil || !bytes.Equal(m.Bytes, long) || waited <= 0 || waited > 50*time.Millisecond {
			t.Errorf("the message is whole: %v; the frame waited %v", m != nil, waited)
		}
	})
}

func TestABusyLinkGathersFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reads atomic.Int32
		c, _ := linkTo(t, false, Handler{Idle: func() { reads.Add(1) }, Frame: func(f Frame) error {
			if waited := time.Since(time.UnixMilli(int64(f.ID))); f.Kind == Done && waited > time.Second/writeRate {
				t.Errorf("a frame has waited %v", waited)
			}
			return nil
		}})
		for range 10_000 {
			c.Put(Done, uint64(time.Now().UnixMilli()), nil)
			time.Sleep(time.Millisecond)
		}
		if reads.Load() > 1000 {
			t.Errorf("10,000 frames took %d reads", reads.Load())
		}
	})
}

func queued(c *Conn) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.queue.Len()
}

func TestOnlyALinkInMemoryOutlastsItsOtherEnd(t *testing.T) {
	for _, inMemory := range []bool{false, true} {
		for name, c := range map[string]struct {
			frames int
			after  time.Duration
			want   error
		}{
			"silent": {0, 10 * time.Second, errSilent}, "deaf": {1, 10 * time.Second, errUnread},
			"deaf, in a flood": {maxQueued/maxPayload + 10, 0, errUnread},
		} {
			synctest.Test(t, func(t *testing.T) {
				h := Handler{Frame: func(Frame) error { <-t.Context().Done(); return nil }}
				if c.want == errSilent {
					h = Handler{Frame: ignore, Beat: func() []byte { <-t.Context().Done(); return nil }}
				}
				conn, ended := linkTo(t, inMemory, h)
				began, payload := time.Now(), make([]byte, maxPayload)
				for range c.frames {
					conn.Put(Message, 1, payload)
					synctest.Wait()
				}
				if queued(conn) > maxQueued+2*maxPayload && !inMemory {
					t.Errorf("%s: %d bytes are queued", name, queued(conn))
				}
				select {
				case err := <-ended:
					if conn.Put(Done, 1, nil); queued(conn) > 0 {
						t.Errorf("%s: it queues frames after its end", name)
					}
					if inMemory || err != c.want || time.Since(began).Truncate(time.Second) != c.after {
						t.Errorf("%s, in memory: %v: after %v: %v", name, inMemory, time.Since(began), err)
					}
				case <-time.After(time.Minute):
					if !inMemory {
						t.Errorf("%s: it goes on", name)
					}
				}
			})
		}
	}
}

func TestPiecesMustBeExactlyOneMessage(t *testing.T) {
	const done = 43
	for i, payload := range [][]byte{{done}, {}, {done, done}, {0}} {
		if m := (Frame{Payload: payload}).Message(); (m != nil) != (i == 0) {
			t.Errorf("%v is %v", payload, m)
		}
	}
}
