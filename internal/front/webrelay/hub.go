package webrelay

import (
	"bytes"
	"context"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lanternwall/lanternwall/internal/wire/tunnel"
)

// A Hub is the server's end.
type Hub struct {
	// Streams is for the server's own web port.
	Streams *tunnel.Streams

	site        http.Handler
	certificate func(challenge bool) *tls.Certificate
	holders     sync.Map // of each prefix, the way to the front that holds those tunnels
}

// NewHub returns a hub for a site. Certificate returns that of HTTPS, or of its ACME challenge, or nil.
func NewHub(site http.Handler, certificate func(challenge bool) *tls.Certificate) *Hub {
	h := &Hub{site: site, certificate: certificate}
	h.Streams = tunnel.NewSharedStreams(func(ctx context.Context, name string, body io.Reader) bool {
		front, held := h.holders.Load(name[:tunnel.PrefixSize])
		return held && forward(ctx, front.(*http.ClientConn), name, body)
	})
	return h
}

// ServeCalls answers a front's calls, until conn breaks or ctx ends.
func (h *Hub) ServeCalls(ctx context.Context, conn net.Conn) {
	answer(ctx, conn, func(w http.ResponseWriter, r *http.Request) {
		switch r.Host {
		case tunnelHost:
			deliver(w, r, h.Streams)
		case certificateHost, challengeHost:
			reply(w, r, func([]byte) ([]byte, error) { return h.chain(r.Host == challengeHost) })
		case signHost:
			reply(w, r, h.sign)
		default:
			h.site.ServeHTTP(w, r)
		}
	})
}

func (h *Hub) chain(challenge bool) ([]byte, error) {
	c := h.certificate(challenge)
	if c == nil {
		return nil, errRefused
	}
	return slices.Concat(c.Certificate...), nil
}

// sign takes the hash of a certificate, and then a digest to sign with its key. The key never leaves the
// server, so a front that is removed has nothing.
func (h *Hub) sign(body []byte) ([]byte, error) {
	for _, c := range []*tls.Certificate{h.certificate(false), h.certificate(true)} {
		if c == nil {
			continue
		}
		hash := sha256.Sum256(c.Certificate[0])
		if digest, named := bytes.CutPrefix(body, hash[:]); named {
			return c.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest, nil) // ECDSA needs no options
		}
	}
	return nil, errRefused
}

// ServeBack sends a front the bytes for its tunnels, until conn breaks or ctx ends.
func (h *Hub) ServeBack(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	prefix := make([]byte, tunnel.PrefixSize)
	silence := time.AfterFunc(callTimeout, cancel)
	if _, err := io.ReadFull(conn, prefix); err != nil {
		return
	}
	silence.Stop()
	dialled := func(context.Context) (net.Conn, error) { return conn, nil }
	front, err := newTransport(dialled).NewClientConn(ctx, "http", siteHost+":80")
	if err != nil {
		return
	}
	if _, taken := h.holders.LoadOrStore(string(prefix), front); taken {
		return
	}
	defer h.holders.Delete(string(prefix))
	watch := func(*http.ClientConn) {
		if front.Err() != nil {
			cancel()
		}
	}
	front.SetStateHook(watch)
	watch(front)
	<-ctx.Done()
}
