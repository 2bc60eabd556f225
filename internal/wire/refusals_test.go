package wire

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"
	"net"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestUnknownKindIsRefused(t *testing.T) {
	if m, err := Read(bytes.NewReader([]byte{0xff}), MaxControlMessage); err == nil {
		t.Errorf("got %v", m)
	}
}

// The clients' port lets in any key, but it must be one Ed25519 key.
func TestAPortForAnyKeyTakesOnlyOneKeyOfTheRightKind(t *testing.T) {
	_, serverKey := newKey()
	_, clientKey := newKey()
	acceptor := must.Get(NewAcceptor(serverKey, func(ed25519.PublicKey) bool { return true }))
	one := must.Get(PinnedTLS(clientKey, nil, protocol)).Certificates[0]
	two := tls.Certificate{Certificate: [][]byte{one.Certificate[0], one.Certificate[0]}, PrivateKey: clientKey}
	other, template := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), &x509.Certificate{SerialNumber: big.NewInt(1)}
	ecdsa := tls.Certificate{Certificate: [][]byte{must.Get(x509.CreateCertificate(rand.Reader, template, template, other.Public(), other))}, PrivateKey: other}

	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	for name, certificate := range map[string]tls.Certificate{"one": one, "two": two, "ECDSA": ecdsa} {
		config := &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{string(protocol)}, InsecureSkipVerify: true}
		client := tls.Client(must.Get(net.Dial("tcp", listener.Addr().String())), config)
		go client.Handshake()
		conn, _, err := acceptor.Accept(t.Context(), must.Get(listener.Accept()))
		if (err == nil) != (name == "one") {
			t.Errorf("%s: %v", name, err)
		}
		if client.Close(); err == nil {
			conn.Close()
		}
	}
}

func TestOnlyAServerCanHaveMoved(t *testing.T) {
	for _, server := range []uint8{0, 8} {
		if _, err := Read(bytes.NewReader(encode(t, &Moved{Server: server})), MaxControlMessage); err == nil {
			t.Errorf("server %d has moved", server)
		}
	}
}

// The reader of a message that breaks off has spent memory on it. Silence costs nothing.
func TestOnlyAMessageThatBeganIsBad(t *testing.T) {
	for input, bad := range map[string]bool{"": false, "\x05": true, "\x05\xff\xff\xff\xff": true} {
		if _, err := Read(bytes.NewReader([]byte(input)), MaxControlMessage); err == nil || errors.Is(err, ErrBadMessage) != bad {
			t.Errorf("%q: %v", input, err)
		}
	}
}
