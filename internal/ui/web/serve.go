package web

import (
	"context"
	"errors"
	"io"
	"log"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/wire/tunnel"
)

// Serve answers on listener until ctx ends, with limits fit for the open internet.
//
// Readers are strangers in a lobby for as long as they stay. So a newcomer, who
// may be a client with a table to send, never waits for one of them to leave.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) {
	server := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       maxWait + 2*maxQueueing,
		WriteTimeout:      maxWait + time.Minute,
		IdleTimeout:       30 * time.Second,
		MaxHeaderBytes:    4 << 10,                    // package http allows 4 KiB more
		ErrorLog:          log.New(io.Discard, "", 0), // its messages name readers' addresses
		ConnContext:       func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, visitKey{}, c) },
	}
	defer server.Close()
	door := connlimit.NewChanListener()
	go server.Serve(door)
	limits := connlimit.Limits{Unauthenticated: maxConnections, Total: math.MaxInt, Timeout: math.MaxInt64}
	pace := connlimit.NewThrottle(ioRate)
	connlimit.Serve(ctx, listener, limits, func(ctx context.Context, conn net.Conn, known func()) {
		v := &visit{Conn: conn, ctx: ctx, known: known, pace: pace, over: make(chan struct{})}
		door.Deliver(v)
		select {
		case <-v.over:
		case <-ctx.Done():
		}
	})
}

// Limits on all of a port's strangers together, and on each request.
const (
	// ioRate is in reads and writes a second. It bounds the work that no lane does: parsing
	// requests, refusing them, and WebSocket frames. Long reads and writes count as several.
	ioRate    = 10_000
	readUnit  = 256
	writeUnit = 32 << 10

	maxHeaderLines = 64 // each takes about 100 bytes when parsed, however short it is
)

var errHeaderLines = errors.New("the request has too many header lines")

// A visit is a connection that holds its place in the lobby until it is closed or known.
type visit struct {
	net.Conn
	known   func()
	over    chan struct{}
	closing sync.Once

	ctx      context.Context // ends with the connection
	pace     *connlimit.Throttle
	upgraded atomic.Bool // it carries a WebSocket, and no more requests
	trusted  atomic.Bool // the client inside that WebSocket is enrolled

	lines  int  // read since the last empty line
	inLine bool // the current line is not empty
}

// Trust frees a client that came by WebSocket from the limits on strangers.
func (v *visit) Trust() { v.trusted.Store(true) }

// NetConn returns the connection underneath.
func (v *visit) NetConn() net.Conn { return v.Conn }

func (v *visit) Read(p []byte) (int, error) {
	n, err := v.Conn.Read(p)
	if n > 0 {
		v.wait(1 + n/readUnit)
	}
	if !v.upgraded.Load() {
		v.countLines(p[:n])
	}
	if v.lines > maxHeaderLines {
		return 0, errHeaderLines
	}
	return n, err
}

func (v *visit) countLines(p []byte) {
	for _, b := range p {
		switch {
		case v.lines > maxHeaderLines, b == '\r':
		case b != '\n':
			v.inLine = true
		case v.inLine:
			v.lines, v.inLine = v.lines+1, false
		default:
			v.lines = 0
		}
	}
}

func (v *visit) Write(p []byte) (int, error) {
	v.wait(1 + len(p)/writeUnit)
	return v.Conn.Write(p)
}

// wait holds up a stranger until the port's rate allows so many reads or writes.
func (v *visit) wait(units int) {
	if v.trusted.Load() {
		return
	}
	v.pace.WaitN(v.ctx, units) // if the connection has been dropped, its next use fails
}

type visitKey struct{}

func (v *visit) Close() error {
	v.closing.Do(func() { close(v.over) })
	return v.Conn.Close()
}

// WithTunnels adds the way in by WebSocket to a handler for [Serve]. Each tunnel
// goes to clients, and from then on counts against its limits, not the readers'.
func WithTunnels(handler http.Handler, clients *connlimit.ChanListener) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	mux.HandleFunc("GET "+tunnel.Path, func(w http.ResponseWriter, r *http.Request) {
		secure(w.Header())
		if conn, err := tunnel.Accept(w, r); err == nil {
			v := r.Context().Value(visitKey{}).(*visit)
			v.upgraded.Store(true)
			clients.Deliver(conn)
			v.known()
		}
	})
	return mux
}
