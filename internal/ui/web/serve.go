package web

import (
	"context"
	"io"
	"log"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/lobby"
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
		MaxHeaderBytes:    8 << 10,
		ErrorLog:          log.New(io.Discard, "", 0), // its messages name readers' addresses
		ConnContext:       func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, visitKey{}, c) },
	}
	defer server.Close()
	door := lobby.NewDoor()
	go server.Serve(door)
	limits := lobby.Limits{Strangers: maxConnections, Total: math.MaxInt, Patience: math.MaxInt64}
	lobby.Serve(ctx, listener, limits, func(ctx context.Context, conn net.Conn, known func()) {
		v := &visit{Conn: conn, known: known, over: make(chan struct{})}
		door.Hand(v)
		select {
		case <-v.over:
		case <-ctx.Done():
		}
	})
}

// A visit is a connection that holds its place in the lobby until it is closed or known.
type visit struct {
	net.Conn
	known   func()
	over    chan struct{}
	closing sync.Once
}

type visitKey struct{}

func (v *visit) Close() error {
	v.closing.Do(func() { close(v.over) })
	return v.Conn.Close()
}

// WithTunnels adds the way in by WebSocket to a handler for [Serve]. Each tunnel
// goes to clients, and from then on counts against its limits, not the readers'.
func WithTunnels(handler http.Handler, clients *lobby.Door) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	mux.HandleFunc("GET "+tunnel.Path, func(w http.ResponseWriter, r *http.Request) {
		secure(w.Header())
		if conn, err := tunnel.Accept(w, r); err == nil {
			clients.Hand(conn)
			r.Context().Value(visitKey{}).(*visit).known()
		}
	})
	return mux
}
