// Package webrelay makes the web ports of a server and its fronts act as one, so that they can share
// a name. See "The web port of a front" in docs/implementation/front-link.md.
//
// A front holds its clients' tunnels itself. Its [Relay] calls the server's [Hub] for the rest: the
// bulletin's site, the signatures of HTTPS, and a browser's bytes for a tunnel that another process holds.
// No call says where a reader or a client is.
package webrelay

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/connlimit"
	"github.com/lanternwall/lanternwall/internal/wire/tunnel"
)

// A call is a request of HTTP/2 to one of these hosts. A reader chooses a path, but never the host.
const (
	siteHost        = "site"
	tunnelHost      = "tunnel"
	certificateHost = "certificate"
	challengeHost   = "challenge"
	signHost        = "sign"
)

const (
	maxCalls    = 4096     // at once; a front's web port has half as many readers
	maxBody     = 72 << 10 // of any call or reply, but the site's
	callTimeout = 30 * time.Second
)

// The connections are inside TLS already. The small window keeps slow readers from filling a front's memory.
var (
	onlyHTTP2 = func() (p http.Protocols) { p.SetUnencryptedHTTP2(true); return p }()
	limits    = http.HTTP2Config{
		MaxConcurrentStreams: maxCalls, StrictMaxConcurrentRequests: true, MaxReceiveBufferPerStream: 64 << 10,
		SendPingTimeout: 5 * time.Second, PingTimeout: 10 * time.Second,
	}
)

// newTransport returns a transport that keeps one connection.
func newTransport(dial func(context.Context) (net.Conn, error)) *http.Transport {
	return &http.Transport{
		Protocols: &onlyHTTP2, HTTP2: &limits, MaxConnsPerHost: 1, DisableCompression: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx) },
	}
}

// answer answers the calls on conn, until it breaks or ctx ends.
func answer(ctx context.Context, conn net.Conn, handler http.HandlerFunc) {
	one := connlimit.NewChanListener()
	server := &http.Server{
		Handler: handler, Protocols: &onlyHTTP2, HTTP2: &limits, MaxHeaderBytes: 16 << 10,
		ReadTimeout: callTimeout, WriteTimeout: 2 * time.Minute, IdleTimeout: -1, ErrorLog: log.New(io.Discard, "", 0),
		BaseContext: func(net.Listener) context.Context { return ctx },
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	go one.Deliver(lastConn{conn, one})
	server.Serve(one)
}

// A lastConn closes its listener with itself.
type lastConn struct {
	net.Conn
	listener net.Listener
}

func (c lastConn) Close() error { return errors.Join(c.Conn.Close(), c.listener.Close()) }

var errRefused = errors.New("the call was refused")

// call makes a call, and returns its reply.
func call(ctx context.Context, via http.RoundTripper, host string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+siteHost, bytes.NewReader(body)) // it parses
	request.Host = host
	response, err := via.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errRefused
	}
	return readBody(response.Body)
}

func readBody(body io.ReadCloser) ([]byte, error) {
	return io.ReadAll(http.MaxBytesReader(nil, body, maxBody))
}

// reply answers a call with what handle makes of its body.
func reply(w http.ResponseWriter, r *http.Request, handle func(body []byte) ([]byte, error)) {
	body, err := readBody(r.Body)
	if err == nil {
		body, err = handle(body)
	}
	if err != nil {
		w.WriteHeader(http.StatusGone)
		return
	}
	w.Write(body)
}

// forward sends a browser's bytes towards their tunnel, and reports whether they arrived.
func forward(ctx context.Context, via http.RoundTripper, name string, body io.Reader) bool {
	// Package tunnel has bounded the body. The buffer's own ReadFrom would read more at once than a web port allows.
	data := bytes.NewBufferString(name + " ")
	_, err := io.CopyBuffer(struct{ io.Writer }{data}, body, make([]byte, tunnel.BodyRead))
	if err == nil {
		_, err = call(ctx, via, tunnelHost, data.Bytes())
	}
	return err == nil
}

// deliver answers a call of [forward].
func deliver(w http.ResponseWriter, r *http.Request, streams *tunnel.Streams) {
	reply(w, r, func(body []byte) ([]byte, error) {
		name, data, _ := bytes.Cut(body, []byte(" "))
		if !streams.Deliver(r.Context(), string(name), bytes.NewReader(data)) {
			return nil, errRefused
		}
		return nil, nil
	})
}
