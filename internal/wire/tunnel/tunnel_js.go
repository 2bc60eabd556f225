package tunnel

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall/js"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/promise"
)

const (
	// maxUnread bounds what a server can make the browser hold, since a browser may read a response
	// whether or not we do. The limit is more than the largest round.
	maxUnread = 32 << 20
	// Each piece costs a call from the browser, and tiny ones would be slow to reach the limits
	// on bytes. So pieces must average minAverage bytes, but for a shortfall of maxShortfall.
	minAverage, maxShortfall = 256, 256 << 10
)

// Dial opens a tunnel to the server at url. The context governs the connecting only.
//
// It does not use a WebSocket, because a browser takes in a whole message of any size before a page
// sees any of it. A response comes in pieces, even if it is compressed, and can be cut off.
func Dial(ctx context.Context, url string) (net.Conn, error) {
	c := newConn(url + Path)
	defer context.AfterFunc(ctx, func() { c.Close() })()
	if response, ok := c.post(js.Undefined(), 200); ok {
		go c.download(response.Get("body").Call("getReader"))
		name := make([]byte, nameSize)
		if _, err := io.ReadFull(c, name); err == nil {
			c.url += "?" + string(name)
			go c.upload()
			return c, nil
		}
	}
	c.Close()
	return nil, errors.New("cannot connect to " + url)
}

// A conn needs no lock: a browser runs one goroutine at a time, until it blocks.
type conn struct {
	url  string
	open context.Context // ends when the tunnel is closed
	end  context.CancelFunc

	unread    bytes.Buffer
	shortfall int
	arrived   chan struct{}

	// unsent holds maxBody bytes at most, with those of the request that is under way. If the browser
	// took a whole upload, that would look finished on a slow uplink seconds before it is.
	unsent        []byte
	written, sent chan struct{}

	readTimer     *time.Timer
	writeDeadline time.Time
}

func newConn(url string) *conn {
	c := &conn{url: url, arrived: make(chan struct{}, 1), written: make(chan struct{}, 1), sent: make(chan struct{}, 1)}
	c.open, c.end = context.WithCancel(context.Background())
	return c
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// post makes a request, and reports whether the response has the wanted status. Closing the tunnel
// cuts off the request and its response.
func (c *conn) post(body js.Value, want int) (response js.Value, ok bool) {
	abort := js.Global().Get("AbortController").New()
	forget := context.AfterFunc(c.open, func() { abort.Call("abort") })
	response, err := promise.Await(js.Global().Call("fetch", c.url, map[string]any{
		"method": "POST", "body": body, "signal": abort.Get("signal"),
		"credentials": "omit", "redirect": "error", "cache": "no-store", "referrerPolicy": "no-referrer",
	}))
	ok = err == nil && response.Get("status").Int() == want
	if ok && want == 204 { // which has no body, so the request is over
		forget()
	}
	return response, ok
}

func (c *conn) download(body js.Value) {
	defer c.Close()
	for c.open.Err() == nil {
		read, err := promise.Await(body.Call("read"))
		if err != nil || read.Get("done").Bool() {
			return
		}
		c.receive(read.Get("value"))
	}
}

func (c *conn) receive(piece js.Value) {
	size := piece.Length()
	c.shortfall = max(c.shortfall+minAverage-size, 0)
	if c.unread.Len()+size > maxUnread || c.shortfall > maxShortfall {
		c.Close()
		return
	}
	b := make([]byte, size)
	js.CopyBytesToGo(b, piece)
	c.unread.Write(b)
	signal(c.arrived)
}

// upload makes one request at a time, so that the bytes stay in order.
func (c *conn) upload() {
	defer c.Close()
	for {
		size := len(c.unsent)
		if size == 0 {
			select {
			case <-c.written:
				continue
			case <-c.open.Done():
				return
			}
		}
		body := js.Global().Get("Uint8Array").New(size)
		js.CopyBytesToJS(body, c.unsent)
		if _, ok := c.post(body, 204); !ok {
			return
		}
		c.unsent = c.unsent[size:]
		signal(c.sent)
	}
}

func (c *conn) Read(p []byte) (int, error) {
	for c.unread.Len() == 0 {
		select {
		case <-c.arrived:
		case <-c.open.Done():
			if c.unread.Len() == 0 {
				return 0, net.ErrClosed
			}
		}
	}
	return c.unread.Read(p)
}

func (c *conn) Write(p []byte) (written int, err error) {
	var late <-chan time.Time
	if !c.writeDeadline.IsZero() {
		late = time.After(time.Until(c.writeDeadline))
	}
	for c.open.Err() == nil {
		n := min(len(p)-written, maxBody-len(c.unsent))
		c.unsent, written = append(c.unsent, p[written:written+n]...), written+n
		signal(c.written)
		if written == len(p) {
			return written, nil
		}
		select {
		case <-c.sent:
		case <-c.open.Done():
		case <-late:
			return written, os.ErrDeadlineExceeded
		}
	}
	return written, net.ErrClosed
}

func (c *conn) Close() error {
	c.end()
	return c.SetReadDeadline(time.Time{})
}

// SetReadDeadline closes the connection at t, as a failed read's caller must anyway.
func (c *conn) SetReadDeadline(t time.Time) error {
	if c.readTimer != nil {
		c.readTimer.Stop()
	}
	if !t.IsZero() {
		c.readTimer = time.AfterFunc(time.Until(t), c.end)
	}
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error { c.writeDeadline = t; return nil }

func (c *conn) SetDeadline(t time.Time) error {
	c.writeDeadline = t
	return c.SetReadDeadline(t)
}

func (c *conn) LocalAddr() net.Addr  { return nil }
func (c *conn) RemoteAddr() net.Addr { return nil }
