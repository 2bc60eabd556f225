package wire

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"math/big"
	"net"
	"testing"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// The server has the right key, in a certificate with 130,000 empty names, which take 30 MB to parse.
func TestHostileInputInAServersCertificateIsNotParsed(t *testing.T) {
	public, key := newKey()
	names := append([]byte{0x30, 0x83, 0x03, 0xf7, 0xa0}, bytes.Repeat([]byte{0x86, 0}, 130_000)...)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	template.ExtraExtensions = []pkix.Extension{{Id: []int{2, 5, 29, 17}, Value: names}}
	config := must.Get(PinnedTLS(key, func(ed25519.PublicKey) bool { return true }, protocol))
	config.Certificates[0].Certificate[0] = must.Get(x509.CreateCertificate(rand.Reader, template, template, public, key))
	listener := must.Get(tls.Listen("tcp", "127.0.0.1:0", config))
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			conn.(*tls.Conn).Handshake()
			conn.Close()
		}
	}()
	_, own := newKey()
	if _, err := Dial(t.Context(), new(net.Dialer).DialContext, listener.Addr().String(), own, public); !errors.Is(err, errOverLimit) {
		t.Error(err)
	}
}
