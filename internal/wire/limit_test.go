package wire

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"io"
	"math/big"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/lanternwall/lanternwall/internal/sys/coder"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// A readOnlyConn is a connection that only reads.
type readOnlyConn struct {
	net.Conn
	io.Reader
}

func (t readOnlyConn) Read(p []byte) (int, error) { return t.Reader.Read(p) }

func TestARecordCountsOnceItIsAnnounced(t *testing.T) {
	record := append([]byte{23, 3, 3, 0, 95}, make([]byte, 95)...)
	for allowance, want := range map[int]error{300: nil, 299: errOverLimit} {
		for _, pieces := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader} {
			in := pieces(bytes.NewReader(slices.Concat(record, record, record[:5])))
			if _, err := io.ReadAll(LimitRecords(readOnlyConn{Reader: in}, allowance)); err != want {
				t.Errorf("with %d bytes allowed: %v", allowance, err)
			}
		}
	}
}

// Whatever is read, the records that it announces fit the allowance.
func FuzzRecordLimiter(f *testing.F) {
	f.Add([]byte{23, 3, 3, 0, 1, 0, 22, 3, 3, 1, 0})
	f.Fuzz(func(t *testing.T, in []byte) {
		out, _ := io.ReadAll(LimitRecords(readOnlyConn{Reader: bytes.NewReader(in)}, 100))
		for at := 0; at+5 <= len(out); {
			if at += 5 + int(out[at+3])<<8 + int(out[at+4]); at > 100 || !bytes.HasPrefix(in, out) {
				t.Fatalf("%x was let through", out)
			}
		}
	})
}

// acceptClient has a client with these settings say something to a port that lets in any key.
func acceptClient(t *testing.T, config *tls.Config, say func(*tls.Conn)) (Conn, func(), error) {
	_, key := newKey()
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	near, far := must.Get(net.Dial("tcp", listener.Addr().String())), must.Get(listener.Accept())
	t.Cleanup(func() { near.Close(); far.Close() })
	go say(tls.Client(near, config))
	// The lower limiter stands for that of HTTPS, under a WebSocket.
	acceptor := must.Get(NewAcceptor(key, func(ed25519.PublicKey) bool { return true }))
	conn, _, trust, err := acceptor.AcceptUnauthenticated(t.Context(), LimitRecords(far, 20<<10), 1000)
	return conn, trust, err
}

func honestTLS() (*tls.Config, ed25519.PrivateKey) {
	_, key := newKey()
	return must.Get(PinnedTLS(key, func(ed25519.PublicKey) bool { return true }, protocol)), key
}

func TestAHandshakeCarriesOnlyWhatItNeeds(t *testing.T) {
	for name, c := range map[string]struct {
		template  x509.Certificate
		protocols []string
	}{
		"honest":           {},
		"an extension":     {template: x509.Certificate{DNSNames: []string{"a"}}},
		"long certificate": {template: x509.Certificate{Subject: pkix.Name{CommonName: strings.Repeat("a", 300)}}},
		"many protocols":   {protocols: slices.Repeat([]string{"a"}, 16)},
		"long hello":       {protocols: slices.Repeat([]string{strings.Repeat("a", 250)}, 12)},
	} {
		config, key := honestTLS()
		c.template.SerialNumber = big.NewInt(1)
		der := must.Get(x509.CreateCertificate(rand.Reader, &c.template, &c.template, key.Public(), key))
		config.Certificates[0].Certificate[0], config.NextProtos = der, append(c.protocols, config.NextProtos...)
		if _, _, err := acceptClient(t, config, func(c *tls.Conn) { c.Handshake() }); (err == nil) != (name == "honest") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnUnauthenticatedClientMaySendLittle(t *testing.T) {
	config, _ := honestTLS()
	conn, _, _ := acceptClient(t, config, func(c *tls.Conn) {
		for range 11 {
			Write(c, &Data{Bytes: make([]byte, 73)}) // 100 bytes as a record
		}
	})
	for i := range 11 {
		if _, err := conn.Receive(MaxControlMessage); (err == nil) != (i < 10) {
			t.Fatalf("message %d: %v", i, err)
		}
	}
	conn, _, _ = acceptClient(t, config, func(c *tls.Conn) {
		c.Write(encode(t, &Data{Bytes: make([]byte, 2000)})[:5])
		c.Close()
	})
	if _, err := conn.Receive(MaxControlMessage); !errors.Is(err, coder.ErrTooLarge) {
		t.Errorf("memory was allocated for a message over the allowance: %v", err)
	}
}

// readNotifier tells when a Read has begun.
type readNotifier struct {
	net.Conn
	began chan struct{}
}

func (r readNotifier) Read(p []byte) (int, error) {
	select {
	case r.began <- struct{}{}:
	default:
	}
	return r.Conn.Read(p)
}

// A client may be enrolled through another server, while this one waits for its first message.
func TestTrustEndsEveryLimitEvenDuringAReceive(t *testing.T) {
	config, _ := honestTLS()
	trusted, began := make(chan struct{}), make(chan struct{}, 1)
	c, trust, _ := acceptClient(t, config, func(c *tls.Conn) {
		c.Handshake()
		<-trusted
		Write(c, &Data{Bytes: make([]byte, 100<<10)})
	})
	lower := c.(*TLSConn).socket.NetConn().(*RecordLimiter)
	lower.Conn = readNotifier{lower.Conn, began}
	lower.Allow(0)
	go func() { <-began; trust(); close(trusted) }()
	if _, err := c.Receive(1 << 20); err != nil {
		t.Error(err)
	}
}
