package tunnel

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// certificate signs itself, and is valid for 90 days from that many years on.
func certificate(years int, ip string) tls.Certificate {
	from := time.Now().AddDate(years, 0, -1)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	c := &x509.Certificate{NotBefore: from, NotAfter: from.AddDate(0, 0, 90), IPAddresses: []net.IP{net.ParseIP(ip)}}
	return tls.Certificate{Certificate: [][]byte{must.Get(x509.CreateCertificate(rand.Reader, c, c, key.Public(), key))}, PrivateKey: key}
}

// A process loads the system's authorities once, so all cases and all repeats share these.
var trusted = []tls.Certificate{
	certificate(0, "127.0.0.1"), certificate(-1, "127.0.0.1"), certificate(1, "127.0.0.1"), certificate(-1, "127.0.0.2"),
}

func TestAWrongClockDoesNotKeepAClientOutOfTheTunnel(t *testing.T) {
	var authorities []byte
	for _, c := range trusted {
		authorities = append(authorities, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Certificate[0]})...)
	}
	file := filepath.Join(t.TempDir(), "authorities")
	must.Get(0, os.WriteFile(file, authorities, 0o600))
	t.Setenv("SSL_CERT_FILE", file)

	for name, test := range map[string]struct {
		tls.Certificate
		opens bool
	}{
		"a right clock": {trusted[0], true}, "a year ahead": {trusted[1], true}, "a year behind": {trusted[2], true},
		"another name": {trusted[3], false}, "an unknown signer": {certificate(0, "127.0.0.1"), false},
	} {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if c, err := Accept(w, r); err == nil {
				c.Close()
			}
		}))
		server.TLS = &tls.Config{Certificates: []tls.Certificate{test.Certificate}}
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		server.StartTLS()
		c, err := Dial(t.Context(), new(net.Dialer).DialContext, server.URL)
		if (err == nil) != test.opens {
			t.Errorf("with %s, the error is %v", name, err)
		}
		if err == nil {
			c.Close()
		}
		server.Close()
	}
}
