package tunnel

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"strings"
	"sync"
	"syscall/js"
	"time"
)

const (
	// maxUnread bounds what a server can make the browser hold, since the browser reads a WebSocket
	// whether or not we do. The limit is more than the largest round.
	maxUnread = 32 << 20
	// maxUnsent keeps the browser from buffering a whole upload, which on a slow uplink would look
	// finished seconds before it is.
	maxUnsent = 64 << 10
	// Each message costs a call from the browser, and empty ones would never reach the limits
	// on bytes. So messages must average minAverage bytes, but for a shortfall of maxShortfall.
	minAverage, maxShortfall = 256, 256 << 10
)

// Dial opens a tunnel to the server at url, with the browser's WebSocket. The
// context governs the connecting only.
//
// The library that the servers use can do this too, but brings net/http with it.
func Dial(ctx context.Context, url string) (_ net.Conn, err error) {
	defer func() {
		if thrown := recover(); thrown != nil { // as for ws: from a page that came by https:
			err = errors.New("the browser will not connect to " + url)
		}
	}()
	c := &conn{socket: js.Global().Get("WebSocket").New("ws" + strings.TrimPrefix(url, "http") + Path),
		arrived: make(chan struct{}, 1), closed: make(chan struct{})}
	opened := make(chan struct{})
	c.listener = js.FuncOf(func(_ js.Value, args []js.Value) any {
		switch event := args[0]; event.Get("type").String() {
		case "open":
			close(opened)
		case "message":
			c.receive(event.Get("data"))
		default:
			c.Close()
		}
		return nil
	})
	c.socket.Set("binaryType", "arraybuffer")
	c.listen(c.listener)
	select {
	case <-opened:
		return c, nil
	case <-c.closed:
	case <-ctx.Done():
		c.Close()
	}
	return nil, errors.New("cannot connect to " + url)
}

// A conn needs no lock: a browser runs one goroutine at a time, until it blocks.
type conn struct {
	socket    js.Value
	listener  js.Func
	unread    bytes.Buffer
	shortfall int
	arrived   chan struct{}
	closed    chan struct{}
	closing   sync.Once

	readTimer     *time.Timer
	writeDeadline time.Time
}

func (c *conn) listen(listener any) {
	for _, event := range []string{"onopen", "onmessage", "onerror", "onclose"} {
		c.socket.Set(event, listener)
	}
}

func (c *conn) receive(data js.Value) {
	if !data.InstanceOf(js.Global().Get("ArrayBuffer")) || c.unread.Len()+data.Get("byteLength").Int() > maxUnread {
		c.Close()
		return
	}
	b := make([]byte, data.Get("byteLength").Int())
	c.shortfall = max(c.shortfall+minAverage-len(b), 0)
	if c.shortfall > maxShortfall {
		c.Close()
		return
	}
	js.CopyBytesToGo(b, js.Global().Get("Uint8Array").New(data))
	c.unread.Write(b)
	select {
	case c.arrived <- struct{}{}:
	default:
	}
}

func (c *conn) Read(p []byte) (int, error) {
	for c.unread.Len() == 0 {
		select {
		case <-c.arrived:
		case <-c.closed:
			if c.unread.Len() == 0 {
				return 0, net.ErrClosed
			}
		}
	}
	return c.unread.Read(p)
}

func (c *conn) Write(p []byte) (int, error) {
	const open = 1
	for c.socket.Get("readyState").Int() == open {
		if c.socket.Get("bufferedAmount").Int() <= maxUnsent {
			message := js.Global().Get("Uint8Array").New(len(p))
			js.CopyBytesToJS(message, p)
			c.socket.Call("send", message)
			return len(p), nil
		}
		if !c.writeDeadline.IsZero() && time.Now().After(c.writeDeadline) {
			return 0, os.ErrDeadlineExceeded
		}
		time.Sleep(10 * time.Millisecond) // browsers do not say when there is room
	}
	return 0, net.ErrClosed
}

func (c *conn) Close() error {
	c.closing.Do(func() {
		c.listen(nil)
		c.listener.Release()
		c.socket.Call("close")
		c.SetReadDeadline(time.Time{})
		close(c.closed)
	})
	return nil
}

// SetReadDeadline closes the connection at t, as a failed read's caller must anyway.
func (c *conn) SetReadDeadline(t time.Time) error {
	if c.readTimer != nil {
		c.readTimer.Stop()
	}
	if !t.IsZero() {
		c.readTimer = time.AfterFunc(time.Until(t), func() { c.Close() })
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
