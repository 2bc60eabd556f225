package webrelay

import (
	"context"
	"crypto"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/ui/web"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/internal/wire/tunnel"
)

const redialInterval = 250 * time.Millisecond

// A Relay is a front's end.
type Relay struct {
	// Site and Streams are for the front's web port.
	Site    http.Handler
	Streams *tunnel.Streams
	// Changing reports whether the server is between two eras. A call that fails meanwhile is repeated.
	Changing func() bool

	dial        func(context.Context, wire.Protocol) (net.Conn, error)
	server      *http.Transport
	end         func()                          // closes its connections
	certificate atomic.Pointer[tls.Certificate] // kept until the server will not sign for it
}

// NewRelay returns a relay that reaches its server with dial.
func NewRelay(dial func(context.Context, wire.Protocol) (net.Conn, error)) *Relay {
	life, end := context.WithCancel(context.Background())
	r := &Relay{dial: dial, end: end, Changing: func() bool { return false }}
	r.server = newTransport(func(ctx context.Context) (net.Conn, error) {
		conn, err := dial(ctx, wire.FrontCallProtocol)
		if err != nil {
			return nil, err
		}
		// The transport closes only idle connections, and each that is left takes one of the front's few places at its server.
		return watchedConn{conn, context.AfterFunc(life, func() { conn.Close() })}, nil
	})
	r.Streams = tunnel.NewSharedStreams(func(ctx context.Context, name string, body io.Reader) bool {
		return forward(ctx, r.server, name, body)
	})
	// With Rewrite, the proxy adds no X-Forwarded-For, and removes any that a balancer has added.
	proxy := &httputil.ReverseProxy{Transport: patient{r}, ErrorLog: log.New(io.Discard, "", 0), ErrorHandler: unavailable, Rewrite: func(p *httputil.ProxyRequest) {
		p.Out.URL.Scheme, p.Out.URL.Host, p.Out.Host = "http", siteHost, siteHost
		p.Out.Body, p.Out.ContentLength = nil, 0 // the site reads none
	}}
	// A reader that has closed only its sending side still awaits the reply.
	r.Site = http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		proxy.ServeHTTP(w, request.WithContext(web.WhileConnected(request)))
	})
	return r
}

// patient makes the calls that may be repeated.
type patient struct{ *Relay }

func (p patient) RoundTrip(request *http.Request) (*http.Response, error) {
	for {
		changing, attempt := p.Changing(), request.Clone(request.Context())
		if request.GetBody != nil {
			attempt.Body, _ = request.GetBody() // it is in memory
		}
		response, err := p.server.RoundTrip(attempt)
		failed := err != nil || response.StatusCode == http.StatusServiceUnavailable
		if !failed || !changing && !p.Changing() || !wait.Sleep(request.Context(), redialInterval) {
			return response, err
		} else if err == nil {
			response.Body.Close()
		}
	}
}

func unavailable(w http.ResponseWriter, _ *http.Request, _ error) { web.Unavailable(w) }

type watchedConn struct {
	net.Conn
	stopWatching func() bool
}

func (c watchedConn) Close() error {
	c.stopWatching()
	return c.Conn.Close()
}

// Run takes the bytes that reach other processes for this one's tunnels, until ctx ends.
func (r *Relay) Run(ctx context.Context) {
	defer r.end()
	for ; ctx.Err() == nil; wait.Sleep(ctx, redialInterval) {
		if conn, err := r.dial(ctx, wire.FrontBackProtocol); err == nil {
			io.WriteString(conn, r.Streams.Prefix()) // if that fails, so does the next read
			answer(ctx, conn, func(w http.ResponseWriter, request *http.Request) { deliver(w, request, r.Streams) })
		}
	}
}

// Certificate returns the server's certificate for HTTPS, or for its ACME challenge, or nil.
func (r *Relay) Certificate(challenge bool) *tls.Certificate {
	if challenge {
		return r.fetchCertificate(challengeHost)
	}
	if r.certificate.Load() == nil {
		r.certificate.Store(r.fetchCertificate(certificateHost))
	}
	return r.certificate.Load()
}

func (r *Relay) fetchCertificate(host string) *tls.Certificate {
	der, _ := call(context.Background(), patient{r}, host, nil)
	chain, _ := x509.ParseCertificates(der)
	if len(chain) == 0 {
		return nil
	}
	c := &tls.Certificate{Leaf: chain[0], PrivateKey: serverKey{r, chain[0]}}
	for _, link := range chain {
		c.Certificate = append(c.Certificate, link.Raw)
	}
	return c
}

// A serverKey is the key of a certificate, which the server holds.
type serverKey struct {
	relay *Relay
	leaf  *x509.Certificate
}

func (k serverKey) Public() crypto.PublicKey { return k.leaf.PublicKey }

func (k serverKey) Sign(_ io.Reader, digest []byte, _ crypto.SignerOpts) ([]byte, error) {
	hash := sha256.Sum256(k.leaf.Raw)
	signature, err := call(context.Background(), patient{k.relay}, signHost, slices.Concat(hash[:], digest))
	if err != nil {
		k.relay.certificate.Store(nil) // it may have been renewed
	}
	return signature, err
}
