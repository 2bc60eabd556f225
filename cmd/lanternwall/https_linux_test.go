package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
)

// An authority is Let's Encrypt's test server, pebble.
type authority struct {
	job
	directory string
	roots     *x509.CertPool // its own, and the root of what it issues
	rootsFile string
}

// authority starts one that checks names on the given port, and whose certificates last that long.
func (c *ceremonyTest) authority(port, seconds int) *authority {
	if _, err := exec.LookPath("pebble"); err != nil {
		browsertest.Missing(c.t, "pebble")
	}
	certSource := httptest.NewTLSServer(nil) // only for its certificate for 127.0.0.1
	certSource.Close()
	own := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certSource.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(certSource.TLS.Certificates[0].PrivateKey))})...)
	listen, manage := c.addresses.Of(0, localnet.Spare), c.addresses.Of(0, localnet.Spare+1)
	must.Get(0, os.WriteFile(c.path("pebble.pem"), own, 0o600))
	must.Get(0, os.WriteFile(c.path("pebble.json"), fmt.Appendf(nil, `{"pebble": {"listenAddress": %q, "managementListenAddress": %q,
		"certificate": "pebble.pem", "privateKey": "pebble.pem", "tlsPort": %d, "certificateValidityPeriod": %d}}`, listen, manage, port, seconds), 0o600))
	a := &authority{c.start("env", "PEBBLE_VA_NOSLEEP=1", "pebble", "-config", "pebble.json"), "https://" + listen + "/dir", x509.NewCertPool(), c.path("roots.pem")}
	a.roots.AddCert(certSource.Certificate())
	var root string
	c.until("pebble", func() bool {
		root, _ = a.get("https://" + manage + "/roots/0")
		_, state := a.get(a.directory)
		return a.roots.AppendCertsFromPEM([]byte(root)) && state != nil
	})
	must.Get(0, os.WriteFile(a.rootsFile, append(own, root...), 0o600))
	return a
}

const readerAddress = "127.0.0.77"

var readerDialer = &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(readerAddress)}}

// get reads a page as a reader who trusts the authority. The state is nil if that fails.
func (a *authority) get(url string) (string, *tls.ConnectionState) {
	transport := &http.Transport{DialContext: readerDialer.DialContext, TLSClientConfig: &tls.Config{RootCAs: a.roots}, DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport}).Get(url)
	if err != nil {
		return "", nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body), response.TLS
}

// trusting starts a lanternwall command that trusts the authority.
func (c *ceremonyTest) trusting(a *authority, args ...string) job {
	return c.start(append([]string{"env", "SSL_CERT_FILE=" + a.rootsFile, "lanternwall"}, args...)...)
}

// secureFirst founds a federation in which server 1 has HTTPS, and returns its URL.
func (c *ceremonyTest) secureFirst(a *authority) string {
	url := fmt.Sprint("https://localhost:", c.addresses.Number(1, localnet.Web))
	must.Get(0, os.RemoveAll(c.path(home(1))))
	c.run(true, "", "init", "--home", home(1), "--name", "Group 1", "--host", "127.0.0.1", "--port", fmt.Sprint(c.addresses.Number(1, localnet.Clients)),
		"--https", "--url", url, "--authority", a.directory)
	c.join(c.open(1), seven[1:]...)
	c.compare()
	c.typeAnswer("yes", seven...)
	c.end(true, "This is server", seven...)
	return url
}

// serial waits for a certificate that verifies, and returns its number.
func (c *ceremonyTest) serial(a *authority, url string) (serial string) {
	c.until("a certificate", func() bool {
		_, state := a.get(url)
		if state != nil {
			serial = state.PeerCertificates[0].SerialNumber.String()
		}
		return state != nil
	})
	return serial
}

func TestHTTPSServesReadersAndKeepsNothingOfThem(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("skipped: runs seven servers")
	}
	c := newCeremonyTest(t)
	a := c.authority(c.addresses.Number(1, localnet.Web), 90*24*3600)
	url := c.secureFirst(a)
	for _, n := range seven {
		c.jobs[n] = c.trusting(a, "server", "--verbose", "--home", home(n))
	}
	c.await(c.jobs[1], "new certificate|cannot get")
	first := c.serial(a, url)
	if page, _ := a.get(url + "/search?q=my-own-post"); !strings.Contains(page, "Wall") {
		t.Errorf("the page is %q", page)
	}

	// Every way to fail: not TLS, cut short, too old, another name, the authority's protocol, distrust, not HTTP.
	web := c.addresses.Of(1, localnet.Web)
	for _, junk := range []string{"GET /search?q=my-own-post HTTP/1.1\r\n\r\n", "\x16\x03\x01", ""} {
		conn := must.Get(readerDialer.Dial("tcp", web))
		io.WriteString(conn, junk)
		conn.Close()
	}
	for _, config := range []*tls.Config{
		{InsecureSkipVerify: true, MinVersion: tls.VersionTLS10, MaxVersion: tls.VersionTLS11},
		{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256}},
		{RootCAs: a.roots, ServerName: "my-own-post.example"},
		{InsecureSkipVerify: true, NextProtos: []string{"acme-tls/1"}},
		{ServerName: "localhost"},
	} {
		if conn, err := tls.DialWithDialer(readerDialer, "tcp", web, config); err == nil {
			t.Errorf("a handshake succeeded with %+v", config)
			conn.Close()
		}
	}
	returning := &tls.Config{RootCAs: a.roots, ServerName: "localhost", ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	for range 2 {
		conn := must.Get(tls.DialWithDialer(readerDialer, "tcp", web, returning))
		io.WriteString(conn, "my-own-post\r\n\r\n")
		io.ReadAll(conn)
		if conn.Close(); conn.ConnectionState().DidResume {
			t.Error("the server knew a reader who came back")
		}
	}

	// A source posts through the WebSocket on that port, as no other server's web port can be reached.
	for _, n := range seven {
		c.await(c.jobs[n], "round is out")
	}
	invitation := regexp.MustCompile(`\S{100,}`).FindString(c.run(true, "", "newsroom", "invite", "--home", "gazette", "--federation", "s1/federation.toml"))
	if j := c.trusting(a, "join", "--home", "source", invitation); j.Wait() != nil {
		t.Fatal(j.printed())
	}
	// Its client starts first, because it must hear from three servers before it takes part.
	c.await(c.trusting(a, "client", "--home", "source", "--websocket"), "http://")
	c.await(c.jobs[1], "participants=1")
	for _, n := range seven[1:] {
		settings := c.path(home(n) + "/server.toml")
		must.Get(0, os.WriteFile(settings, []byte(strings.Replace(string(must.Get(os.ReadFile(settings))), c.addresses.Of(n, localnet.Web), c.addresses.Of(n, localnet.Spare), 1)), 0o600))
		c.stop(c.jobs[n], syscall.SIGINT)
		c.jobs[n] = c.start("lanternwall", "server", "--home", home(n))
	}
	c.run(true, "(?i)published", "post", "--home", "source", "--crowd", "0", "--no-wait", "Over HTTPS.")
	c.until("the post", func() bool { page, _ := a.get(url); return strings.Contains(page, "Over HTTPS.") })

	c.stop(c.jobs[1], syscall.SIGINT)
	kept := c.jobs[1].printed()
	filepath.WalkDir(c.path(home(1)), func(path string, _ fs.DirEntry, _ error) error {
		b, _ := os.ReadFile(path)
		kept += string(b)
		return nil
	})
	if trace := regexp.MustCompile(".*(" + readerAddress + "|my-own-post).*").FindString(kept); trace != "" {
		t.Errorf("the server kept %q", trace)
	}

	// Neither those visitors nor a wiped data folder cost another certificate.
	must.Get(0, os.RemoveAll(c.path(home(1)+"/data")))
	c.await(c.trusting(a, "server", "--home", home(1)), "round is out")
	if again, issued := c.serial(a, url), strings.Count(a.printed(), "Issued certificate"); again != first || issued != 1 {
		t.Errorf("the certificate was %s and is %s, and %d were issued", first, again, issued)
	}
}

func TestHTTPSRenewsByItself(t *testing.T) {
	slowtest.Mark(t)
	c := newCeremonyTest(t)
	a := c.authority(c.addresses.Number(1, localnet.Web), 15)
	url := c.secureFirst(a)
	c.await(c.trusting(a, "server", "--home", home(1)), "new certificate|cannot get")
	first := c.serial(a, url)
	c.until("a second certificate", func() bool { return c.serial(a, url) != first })
}

func TestHTTPSSaysWhatToDoWithoutACertificate(t *testing.T) {
	slowtest.Mark(t)
	c := newCeremonyTest(t)
	c.run(false, "needs a host name.*point one at this machine", "init", "--home", "bad", "--name", "Bad", "--host", "192.0.2.1", "--https")
	c.run(false, "add --https", "init", "--home", "bad", "--name", "Bad", "--host", "wall.example.org", "--authority", "https://ca.example")
	c.run(true, "", "init", "--home", "usual", "--name", "Usual", "--host", "wall.example.org", "--https")
	if files := string(must.Get(os.ReadFile(c.path("usual/card.toml")))) + string(must.Get(os.ReadFile(c.path("usual/server.toml")))); !regexp.MustCompile(
		`(?s)url = 'https://wall.example.org'.*web = ':443'.*\[https\]\s+host = 'wall.example.org'`).MatchString(files) {
		t.Errorf("init wrote:\n%s", files)
	}

	a := c.authority(c.addresses.Number(1, localnet.Spare), 3600) // as if a firewall were in the way
	c.secureFirst(a)
	server := c.trusting(a, "server", "--home", home(1))
	t.Log(c.await(server, "cannot get a certificate.*port 443 is open to all.*")[0])
	c.run(false, "no new certificate.*port 443 is open to all", "status", "--home", home(1))
	c.stop(server, syscall.SIGINT)

	// A certificate that could not be kept would be asked for again at every start.
	must.Get(0, os.RemoveAll(c.path(home(1)+"/https")))
	must.Get(0, os.WriteFile(c.path(home(1)+"/https"), nil, 0o600))
	c.await(c.trusting(a, "server", "--home", home(1)), "cannot get a certificate.*check the disk")
	if orders := strings.Count(a.printed(), "Added order"); orders != 1 {
		t.Errorf("there were %d orders", orders)
	}
}
