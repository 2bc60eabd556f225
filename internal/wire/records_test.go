package wire

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// A recordWriter is a client that seals its own TLS records (RFC 8446, section 5.2).
type recordWriter struct {
	net.Conn
	secret []byte
	suite  uint16
	sent   byte // under this secret
}

func (w *recordWriter) expand(label string, size int) []byte {
	info := append(append([]byte{0, byte(size), byte(6 + len(label))}, "tls13 "+label...), 0)
	return must.Get(hkdf.Expand(sha256.New, w.secret, string(info), size))
}

// seal sends content, which ends in its type and any padding.
func (w *recordWriter) seal(content ...byte) {
	aead, nonce := must.Get(cipher.NewGCM(must.Get(aes.NewCipher(w.expand("key", 16))))), w.expand("iv", 12)
	nonce[11] ^= w.sent
	w.sent++
	header := []byte{23, 3, 3, 0, byte(len(content) + aead.Overhead())}
	w.Write(aead.Seal(bytes.Clone(header), nonce, content, header))
}

func (w *recordWriter) updateKey() {
	w.seal(24, 0, 0, 1, 0, 22)
	w.secret, w.sent = w.expand("traffic upd", 32), 0
}

// forgeRecords returns both ends of a connection whose client is trusted.
func forgeRecords(t *testing.T) (*recordWriter, *TLSConn) {
	config, _ := honestTLS()
	var keyLog bytes.Buffer
	config.KeyLogWriter = &keyLog
	ready := make(chan *recordWriter)
	conn, trust, err := acceptClient(t, config, func(c *tls.Conn) {
		c.Handshake()
		ready <- &recordWriter{Conn: c.NetConn(), suite: c.ConnectionState().CipherSuite}
	})
	w := <-ready
	if err != nil {
		t.Fatal(err)
	} else if w.suite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("this processor prefers another cipher")
	}
	trust()
	_, rest, _ := strings.Cut(keyLog.String(), "CLIENT_TRAFFIC_SECRET_0 ")
	w.secret = must.Get(hex.DecodeString(strings.Fields(rest)[1]))
	return w, conn.(*TLSConn)
}

func TestARecordHoldsOnlyData(t *testing.T) {
	done := encode(t, &Done{})[0]
	for name, before := range map[string]func(*recordWriter){
		"honest":          func(w *recordWriter) { w.seal(done, 23) },
		"a key update":    (*recordWriter).updateKey,
		"padding":         func(w *recordWriter) { w.seal(done, 23, 0) },
		"an empty record": func(w *recordWriter) { w.seal(23) },
	} {
		for _, hijack := range []bool{false, true} {
			w, conn := forgeRecords(t)
			before(w)
			w.seal(done, 23)
			w.Conn.(*net.TCPConn).CloseWrite()
			var err error
			if hijack {
				_, err = io.ReadFull(conn.Hijack(), make([]byte, 2))
			} else if _, err = conn.Receive(1); err == nil {
				_, err = conn.Receive(1)
			}
			if name == "honest" && err != nil || name != "honest" && !errors.Is(err, errNotData) {
				t.Errorf("%s, hijacked %v: %v", name, hijack, err)
			}
		}
	}
}

// A dribblingConn writes one byte at a time.
type dribblingConn struct{ net.Conn }

func (c dribblingConn) Write(p []byte) (n int, err error) {
	for ; n < len(p) && err == nil; n++ {
		_, err = c.Conn.Write(p[n : n+1])
	}
	return n, err
}

func TestShortPiecesAreChargedAtEveryLayer(t *testing.T) {
	const records = 32
	message := encode(t, &Data{Bytes: make([]byte, records<<14-5)})
	for name, c := range map[string]struct {
		outer       bool // there is a limiter underneath, as for HTTPS
		send        func(*tls.Conn)
		under       func(net.Conn) net.Conn
		least, most int
	}{
		"long records": {send: func(c *tls.Conn) { c.Write(message) }},
		// HTTPS may be padded, so its long records are not free.
		"long records in HTTPS": {outer: true, send: func(c *tls.Conn) { c.Write(message) }, least: records, most: 4 * records},
		"records of one byte": {least: 1005, most: 1005,
			send: func(c *tls.Conn) { Write(dribblingConn{c}, &Data{Bytes: make([]byte, 1000)}) }},
		"reads of one byte": {least: 1005, most: 1030, under: func(c net.Conn) net.Conn { return dribblingConn{c} },
			send: func(c *tls.Conn) { Write(c, &Data{Bytes: make([]byte, 1000)}) }},
	} {
		config, key := honestTLS()
		near, far := net.Pipe()
		if c.under != nil {
			near = c.under(near)
		}
		if c.outer {
			far = LimitRecords(far, 20<<10)
		}
		go c.send(tls.Client(near, config))
		conn, _, err := must.Get(NewAcceptor(key, func(ed25519.PublicKey) bool { return true })).Accept(t.Context(), far)
		if err != nil {
			t.Fatal(err)
		}
		charged := 0
		conn.ChargeReads(func(pieces int) error { charged += pieces; return nil })
		if _, err := conn.Receive(1 << 20); err != nil || charged < c.least || charged > c.most {
			t.Errorf("%s: %d pieces were charged: %v", name, charged, err)
		}
		conn.Close()
	}
}

// A haltingConn brings pieces of any length, and often says that a deadline has passed.
type haltingConn struct {
	net.Conn
	random *rand.Rand // nil until the handshake is over
}

func (c *haltingConn) Read(p []byte) (int, error) {
	if c.random == nil {
		return c.Conn.Read(p)
	} else if c.random.IntN(4) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	return c.Conn.Read(p[:min(len(p), 1+c.random.IntN(1<<c.random.IntN(16)))])
}

// The rule on records rests on when package tls reads, and on its sending nothing of its own accord.
func TestNoHonestStreamIsTakenForSomethingElse(t *testing.T) {
	for seed := range uint64(8) {
		writing, reading := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
		sent := make([]byte, 1<<20)
		rand.NewChaCha8([32]byte{byte(seed)}).Read(sent)
		config, key := honestTLS()
		near, far := net.Pipe()
		go func() {
			c := tls.Client(near, config)
			defer c.Close() // with close_notify
			for rest := sent; len(rest) > 0; {
				n, err := c.Write(rest[:min(len(rest), writing.IntN(1<<writing.IntN(17)))])
				if rest = rest[n:]; err != nil {
					return
				}
			}
		}()
		line := &haltingConn{Conn: far}
		conn, _, err := must.Get(NewAcceptor(key, func(ed25519.PublicKey) bool { return true })).Accept(t.Context(), line)
		if err != nil {
			t.Fatal(err)
		}
		line.random = reading
		var received []byte
		for stream, buffer := conn.Hijack(), make([]byte, 1<<16); err == nil || errors.Is(err, os.ErrDeadlineExceeded); {
			var n int
			n, err = stream.Read(buffer[:reading.IntN(1<<reading.IntN(17))])
			received = append(received, buffer[:n]...)
		}
		if err != io.EOF || !bytes.Equal(received, sent) {
			t.Errorf("seed %d: after %d bytes: %v", seed, len(received), err)
		}
		conn.Close()
	}
}

func TestADealingComesInShortRecords(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	public, key, _ := ed25519.GenerateKey(nil)
	go func() {
		dial := func(context.Context, string, string) (net.Conn, error) { return near, nil }
		must.Get(Dial(t.Context(), dial, "", key, public)).Send(&Upload{Deal: new(Deal)})
	}()
	conn, _, err := must.Get(NewAcceptor(key, anyKey)).Accept(t.Context(), far)
	must.Get(must.Get(conn, err).Receive(MaxUpload))
	if size := conn.socket.recordLen(); size > 2<<10+recordOverhead {
		t.Errorf("its last record has %d bytes", size)
	}
}

func TestAHijackedConnectionOutlivesTheHandshakesDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		public, key, _ := ed25519.GenerateKey(nil)
		go func() {
			dial := func(context.Context, string, string) (net.Conn, error) { return near, nil }
			must.Get(Dial(t.Context(), dial, "", key, public)).Receive(1)
		}()
		conn, _, err := must.Get(NewAcceptor(key, anyKey)).Accept(t.Context(), far)
		stream := must.Get(conn, err).Hijack()
		time.Sleep(2 * writeTimeout)
		if err := Write(stream, &Done{}); err != nil {
			t.Error(err)
		}
	})
}
