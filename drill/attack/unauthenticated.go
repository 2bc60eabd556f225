package attack

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/internal/wire/tunnel"
)

// This file has the attacks that need no key. Most have two variants: the largest input that Go's
// libraries accept, and the largest that a server's own limits accept.

// An Abuse is one way to misuse one connection.
type Abuse struct {
	Name string
	dial func(context.Context) (net.Conn, error)
	send func(net.Conn)
}

// Do connects and sends the abuse's bytes, whatever the reply. The connection stays open until ctx
// ends.
func (a Abuse) Do(ctx context.Context) error {
	conn, err := a.dial(ctx)
	if err == nil {
		a.send(conn)
	}
	return err
}

// OnServer returns the abuses of all of a server's public ports.
func OnServer(fed *federation.Federation, server int) []Abuse {
	card, peer := fed.Server(server), fed.Server(serverAfter(server, 1))
	webSocket := func(ctx context.Context) (net.Conn, error) {
		dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := dialSite(card.URL)(ctx)
			return &withCookie{Conn: conn}, err
		}
		conn, err := tunnel.Dial(ctx, dial, "http://"+must.Get(url.Parse(card.URL)).Host)
		if err == nil {
			context.AfterFunc(ctx, func() { conn.Close() })
		}
		return conn, err
	}
	return slices.Concat(
		OnTLS("clients", card.ClientAddress, wire.Version),
		onTLS("websocket", webSocket, wire.Version, nil),
		onTLS("peers", dialTCP(card.PeerAddress), string(wire.PeerProtocol(fed.Era())), peer.Identity),
		onTLS("log", dialTCP(card.PeerAddress), string(wire.LogProtocol(fed.EraID())), peer.Identity),
		OnSite("web", card.URL),
	)
}

// OnTLS returns the abuses of a port on which any key may finish a handshake.
func OnTLS(name, address, protocol string) []Abuse {
	return onTLS(name, dialTCP(address), protocol, nil)
}

// onTLS returns the abuses of a TLS port. If the port admits only peers, peer is the public key to
// claim.
func onTLS(port string, dial func(context.Context) (net.Conn, error), protocol string, peer ed25519.PublicKey) []Abuse {
	var all []Abuse
	add := func(name string, send func(net.Conn)) { all = append(all, Abuse{port + "/" + name, dial, send}) }
	for _, names := range []int{130_000, 150} {
		config := unauthenticatedTLS(protocol, peer, names)
		add(fmt.Sprintf("certificate of %d names", names), func(conn net.Conn) {
			if peer != nil {
				conn = &truncatedHandshake{Conn: conn, writesUntilCut: 2}
			}
			tls.Client(conn, config).Handshake()
		})
	}
	config := unauthenticatedTLS(protocol, peer, 0)
	for _, count := range []int{30_000, 1_000} {
		add(fmt.Sprintf("hello with %d protocols", count), func(conn net.Conn) { longHello(conn, config, count) })
	}
	if peer != nil {
		return all
	}
	add("endless handshake message", func(conn net.Conn) { endlessHandshakeMessage(conn, config) })
	for _, size := range []int{16_000, 4_000} {
		add(fmt.Sprintf("announces %d bytes", size), func(conn net.Conn) {
			const enrol = 2 // the first byte of a wire.Enrol
			tls.Client(conn, config).Write(binary.BigEndian.AppendUint32([]byte{enrol}, uint32(size)))
			conn.Write(binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(size))) // a record's header
		})
	}
	add("asks for rounds and never reads", func(conn net.Conn) {
		var requests bytes.Buffer
		for round := range uint64(200) {
			wire.Write(&requests, &wire.Follow{From: round % 20, Detail: wire.Posts})
		}
		tls.Client(conn, config).Write(requests.Bytes())
	})
	return all
}

// OnSite returns the abuses of a web port.
func OnSite(port, site string) []Abuse {
	var all []Abuse
	add := func(name string, request func() string) {
		send := func(conn net.Conn) { io.WriteString(conn, request()) }
		all = append(all, Abuse{port + "/" + name, dialSite(site), send})
	}
	get := func(path, headers string) string {
		return "GET " + path + " HTTP/1.1\r\nHost: a\r\n" + headers + "\r\n"
	}
	const poll = "/api/v1/rounds/999999?wait=30"
	short, long := numbered(1700, ":\r\n"), numbered(60, ": "+strings.Repeat("x", 120)+"\r\n")
	add("many headers", func() string { return get(poll, short) })
	add("long headers", func() string { return get(poll, long) })
	for _, keys := range []int{2400, 650} {
		query := numbered(keys, "&")
		add(fmt.Sprintf("error pages for %d keys", keys), func() string {
			return strings.Repeat(get("/x?"+query, ""), 4)
		})
	}
	add("searches never read", func() string { return strings.Repeat(get("/search?q=0&x="+rand.Text(), ""), 60) })
	add("rounds never read", func() string {
		paths := []string{"/round/%d", "/api/v1/rounds/%d", "/feed.atom?%d"}
		var pick [2]byte
		rand.Read(pick[:])
		return strings.Repeat(get(fmt.Sprintf(paths[int(pick[0])%len(paths)], pick[1]%16), ""), 20)
	})
	all = append(all, Abuse{port + "/pings", dialSite(site), func(conn net.Conn) {
		io.WriteString(conn, get(tunnel.Path, "Connection: upgrade\r\nUpgrade: websocket\r\n"+
			"Sec-WebSocket-Version: 13\r\n"+
			"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Extensions: permessage-deflate\r\n"))
		conn.Read(make([]byte, 512))
		conn.Write(bytes.Repeat([]byte("\x89\x80mask"), 1000))
	}})
	if u := must.Get(url.Parse(site)); u.Scheme == "https" {
		config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"http/1.1"}}
		all = append(all,
			Abuse{port + "/hello with 30000 protocols", dialTCP(u.Host), func(c net.Conn) {
				longHello(c, config, 30_000)
			}},
			Abuse{port + "/endless handshake message", dialTCP(u.Host), func(c net.Conn) {
				endlessHandshakeMessage(c, config)
			}})
	}
	return all
}

// numbered returns count short, distinct names, each followed by the string after.
func numbered(count int, after string) string {
	var b strings.Builder
	for i := range int64(count) {
		b.WriteString(strconv.FormatInt(i, 36) + after)
	}
	return b.String()
}

func dialTCP(address string) func(context.Context) (net.Conn, error) {
	return func(ctx context.Context) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			context.AfterFunc(ctx, func() { conn.Close() })
		}
		return conn, err
	}
}

// withCookie pads a connection's first request to the limit, so that the server keeps large buffers.
type withCookie struct {
	net.Conn
	sent bool
}

func (c *withCookie) Write(p []byte) (int, error) {
	if c.sent {
		return c.Conn.Write(p)
	}
	c.sent = true
	_, err := c.Conn.Write(bytes.Replace(p, []byte("\r\n"), []byte("\r\nCookie: "+strings.Repeat("x", 7700)+"\r\n"), 1))
	return len(p), err
}

// dialSite returns connections that are ready for HTTP. Their ClientHello is as long as is allowed.
func dialSite(site string) func(context.Context) (net.Conn, error) {
	u := must.Get(url.Parse(site))
	return func(ctx context.Context) (net.Conn, error) {
		conn, err := dialTCP(u.Host)(ctx)
		if err == nil && u.Scheme == "https" {
			padding := slices.Repeat([]string{strings.Repeat("x", 250)}, 9)
			conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true,
				NextProtos: append(padding, "http/1.1")})
		}
		return conn, err
	}
}

// unauthenticatedTLS presents a certificate for the claimed key, or for a fresh key if claimed is
// nil. Each of the certificate's names is an empty URI: two bytes to send, and a url.URL once
// parsed.
func unauthenticatedTLS(protocol string, claimed ed25519.PublicKey, names int) *tls.Config {
	public, key, _ := ed25519.GenerateKey(nil)
	if claimed != nil {
		public = claimed
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	if names > 0 {
		list := asn1.RawValue{Tag: asn1.TagSequence, IsCompound: true, Bytes: bytes.Repeat([]byte{0x86, 0}, names)}
		altNames := asn1.ObjectIdentifier{2, 5, 29, 17}
		template.ExtraExtensions = []pkix.Extension{{Id: altNames, Value: must.Get(asn1.Marshal(list))}}
	}
	der := must.Get(x509.CreateCertificate(rand.Reader, template, template, public, key))
	return &tls.Config{
		InsecureSkipVerify: true, NextProtos: []string{protocol},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &tls.Certificate{PrivateKey: key, Certificate: [][]byte{der}}, nil
		},
	}
}

// A truncatedHandshake is a connection that cuts off a client's last flight of the handshake,
// before the proof that it holds its key.
type truncatedHandshake struct {
	net.Conn
	writesUntilCut int // counts down to the write that is truncated
}

func (u *truncatedHandshake) Write(p []byte) (int, error) {
	const proof = 100   // all of Finished, and half of CertificateVerify
	const tooShort = 10 // such a write is only a ChangeCipherSpec
	u.writesUntilCut--
	if u.writesUntilCut > 0 || len(p) < tooShort {
		u.writesUntilCut = max(u.writesUntilCut, 1)
		return u.Conn.Write(p)
	}
	u.Conn.Write(p[:max(len(p)-proof, 0)])
	return 0, io.ErrClosedPipe
}

// hellos caches each long ClientHello, by its list of protocols. Encoding a hello takes far longer
// than refusing it, and in a drill that time would be taken from the honest clients in the same
// process.
var hellos sync.Map

// longHello sends a ClientHello with count extra ALPN entries, and ignores the server's reply.
func longHello(conn net.Conn, config *tls.Config, count int) {
	hello, _ := hellos.LoadOrStore(fmt.Sprint(count, config.NextProtos), sync.OnceValue(func() []byte {
		config := config.Clone()
		config.NextProtos = append(slices.Repeat([]string{"x"}, count), config.NextProtos...)
		var sent recorder
		tls.Client(&sent, config).Handshake()
		return sent.bytes
	}))
	conn.Write(hello.(func() []byte)())
	conn.Read(make([]byte, 1)) // until the server has dealt with it
}

// A recorder is a connection that keeps what is written, and has nothing to read.
type recorder struct {
	net.Conn
	bytes []byte
}

func (r *recorder) Read([]byte) (int, error) { return 0, io.EOF }

func (r *recorder) Write(p []byte) (int, error) {
	r.bytes = append(r.bytes, p...)
	return len(p), nil
}

// endlessHandshakeMessage finishes a handshake, and then sends most of one more handshake
// message, of 256 KiB. Package tls cannot send that, so this seals the records itself (RFC 8446, 5.2).
func endlessHandshakeMessage(conn net.Conn, config *tls.Config) {
	var secrets bytes.Buffer
	config = config.Clone()
	config.KeyLogWriter = &secrets
	if tls.Client(conn, config).Handshake() != nil {
		return
	}
	secret := must.Get(hex.DecodeString(trafficSecret.FindStringSubmatch(secrets.String())[1]))
	expand := func(label string, size int) []byte {
		info := fmt.Sprintf("\x00%c%ctls13 %s\x00", size, 6+len(label), label)
		return must.Get(hkdf.Expand(sha256.New, secret, info, size))
	}
	aead := must.Get(cipher.NewGCM(must.Get(aes.NewCipher(expand("key", 16)))))
	for sequence := range byte(125) {
		const certificate, handshake = 11, 22
		content, nonce := append(make([]byte, 2000), handshake), expand("iv", 12)
		nonce[11] ^= sequence
		if sequence == 0 {
			copy(content, []byte{certificate, 4, 0, 0})
		}
		header := binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(content)+aead.Overhead()))
		if _, err := conn.Write(aead.Seal(slices.Clone(header), nonce, content, header)); err != nil {
			return
		}
	}
}

var trafficSecret = regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`)
