//go:build !js

package tunnel

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// BodyRead is the most that [Streams.Receive] reads of a request's body at once.
const BodyRead = 4 << 10

// Streams holds the tunnels of browsers. The server's bytes go down one response that never ends, and
// the browser's come in further requests, which name the tunnel. The zero Streams is ready to use.
type Streams struct {
	open sync.Map // each tunnel's *inlet, by its name

	prefix    string // of each name
	elsewhere func(ctx context.Context, name string, body io.Reader) bool
}

// PrefixSize is how many characters of a tunnel's name say which of several processes holds it.
const PrefixSize = 6

// NewSharedStreams is for a process whose web port shares its address with others. A browser's requests may
// reach any of them. Elsewhere is [Streams.Deliver] for the tunnels that this process does not hold.
func NewSharedStreams(elsewhere func(ctx context.Context, name string, body io.Reader) bool) *Streams {
	return &Streams{prefix: rand.Text()[:PrefixSize], elsewhere: elsewhere}
}

// Prefix returns how the names of these tunnels begin.
func (s *Streams) Prefix() string { return s.prefix }

// An inlet is the writing end of a tunnel's pipe.
type inlet struct {
	net.Conn
	trusted   atomic.Bool // the client inside the tunnel is enrolled
	passTaken atomic.Bool // and no body has come since
}

func (s *Streams) find(name string) (*inlet, bool) {
	value, _ := s.open.Load(name)
	in, ok := value.(*inlet)
	return in, ok
}

// Trusted reports whether the named tunnel is an enrolled client's. Such a client pays for each piece
// that is read from its tunnel.
func (s *Streams) Trusted(name string) bool {
	in, ok := s.find(name)
	return ok && in.trusted.Load()
}

// TakePass reports whether read begins a request for a trusted tunnel, and that tunnel had a pass. It
// has one at most, and gets the next by delivering a body. So its client pays for each pass too.
func (s *Streams) TakePass(read []byte) bool {
	query, isUpload := bytes.CutPrefix(read, []byte("POST "+Path+"?"))
	in, ok := s.find(string(query[:min(len(query), nameSize)]))
	return isUpload && ok && in.trusted.Load() && !in.passTaken.Swap(true)
}

// The last header keeps nginx from holding bytes back.
const streamHeader = "HTTP/1.1 200 OK\r\nAccess-Control-Allow-Origin: *\r\nCache-Control: no-store\r\n" +
	"Connection: close\r\nContent-Type: application/octet-stream\r\nX-Content-Type-Options: nosniff\r\n" +
	"X-Accel-Buffering: no\r\n\r\n"

// Accept turns a request into a tunnel. As with a WebSocket, any site's page may connect.
func (s *Streams) Accept(w http.ResponseWriter) (net.Conn, error) {
	raw, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	name := (s.prefix + rand.Text())[:nameSize]
	reading, writing := net.Pipe()
	c := &stream{Conn: raw, incoming: reading, inlet: &inlet{Conn: writing}}
	s.open.Store(name, c.inlet)
	go func() {
		raw.Read(make([]byte, 1)) // nothing more should come, so this waits for either end to hang up
		s.open.Delete(name)
		writing.Close()
		raw.Close()
	}()
	if _, err := io.WriteString(raw, streamHeader+name); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Receive passes a request's body to the tunnel that its query names. It answers once the tunnel's
// reader has taken all of it, so the server holds nothing for a browser that sends too fast.
func (s *Streams) Receive(w http.ResponseWriter, r *http.Request) (delivered bool) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	if r.ContentLength > 0 && r.ContentLength <= maxBody && s.Deliver(r.Context(), r.URL.RawQuery, r.Body) {
		w.WriteHeader(http.StatusNoContent)
		return true
	}
	w.Header().Set("Connection", "close")
	w.WriteHeader(http.StatusGone)
	return false
}

// Deliver passes bytes to the named tunnel, and reports whether its reader has taken them all.
func (s *Streams) Deliver(ctx context.Context, name string, body io.Reader) bool {
	if !strings.HasPrefix(name, s.prefix) {
		return len(name) == nameSize && s.elsewhere(ctx, name, body)
	}
	pipe, ok := s.find(name)
	if !ok {
		return false
	}
	defer context.AfterFunc(ctx, func() { pipe.Close() })() // a stream cannot go on after a gap
	if _, err := io.CopyBuffer(pipe, body, make([]byte, BodyRead)); err != nil {
		pipe.Close()
		return false
	}
	pipe.passTaken.Store(false)
	return true
}

// A stream is the server's end of a browser's tunnel.
type stream struct {
	net.Conn // carries the response
	incoming net.Conn
	inlet    *inlet
}

// Trust records that the client inside the tunnel is enrolled.
func (c *stream) Trust() { c.inlet.trusted.Store(true) }

func (c *stream) Read(p []byte) (int, error) { return c.incoming.Read(p) }

func (c *stream) Close() error {
	c.incoming.Close()
	return c.Conn.Close()
}

func (c *stream) SetReadDeadline(t time.Time) error { return c.incoming.SetReadDeadline(t) }

func (c *stream) SetDeadline(t time.Time) error {
	c.incoming.SetReadDeadline(t) // if the pipe is closed, the next read says so
	return c.SetWriteDeadline(t)
}

// NetConn returns the connection that carries the response.
func (c *stream) NetConn() net.Conn { return c.Conn }
