package deploy_test

import (
	"bufio"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
	"github.com/lanternwall/lanternwall/internal/wire/tunnel"
)

const (
	readerAddress = "127.0.0.77"
	search        = "my-own-post"
)

func TestTheGuidesNginxKeepsNothingOfReaders(t *testing.T) {
	if _, err := exec.LookPath("nginx"); err != nil {
		browsertest.Missing(t, "nginx")
	}
	block := regexp.MustCompile("(?s)```nginx\n(.*?)```").FindSubmatch(must.Get(os.ReadFile("../docs/operators/settings.md")))
	if block == nil {
		t.Fatal("the guide has no configuration for nginx")
	}
	guide := string(block[1])
	if kept := visit(t, guide); strings.Contains(kept, readerAddress) || strings.Contains(kept, search) {
		t.Errorf("nginx kept this:\n%s", kept)
	}
	// The same visits do leave traces without the lines that are there to prevent it.
	for line, instead := range map[string]string{"error_log /dev/null;": "", "access_log off;": "access_log /var/log/nginx/access.log;"} {
		if kept := visit(t, strings.Replace(guide, line, instead, 1)); !strings.Contains(kept, readerAddress) || !strings.Contains(kept, search) {
			t.Errorf("without %q, nginx kept only this:\n%s", line, kept)
		}
	}
}

// visit runs nginx with its files and ports moved out of the system's way, has a
// reader succeed and fail in every way, and returns all that nginx wrote.
func visit(t *testing.T, config string) (kept string) {
	addresses, release, err := localnet.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	dir, front, back := t.TempDir(), addresses.Local(1, localnet.Clients), addresses.Local(1, localnet.Web)
	config = strings.NewReplacer(
		"listen 443", "listen "+front, "listen [::]:443", "# listen", "127.0.0.1:7404", back,
		"/run/", dir+"/", "/var/log/nginx/", dir+"/", "/etc/letsencrypt/live/wall.example.org/", dir+"/",
		"http {", "http { client_body_temp_path b; proxy_temp_path p; fastcgi_temp_path f; uwsgi_temp_path u; scgi_temp_path s;",
	).Replace(config)
	must.Get(0, os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(config), 0o600))
	writeCertificate(dir)
	journal := must.Get(os.Create(filepath.Join(dir, "journal")))
	defer journal.Close()
	nginx := exec.Command("nginx", "-p", dir, "-c", "nginx.conf", "-e", "stderr", "-g", "daemon off;")
	nginx.Stdout, nginx.Stderr = journal, journal
	must.Get(0, nginx.Start())
	defer nginx.Process.Signal(syscall.SIGTERM)

	var streams tunnel.Streams
	bulletin := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/crash" {
			panic(http.ErrAbortHandler)
		}
		if r.URL.Path == tunnel.Path && r.Method == http.MethodPost {
			if r.URL.RawQuery != "" {
				streams.Receive(w, r)
			} else if conn, err := streams.Accept(w); err == nil {
				defer conn.Close()
				io.Copy(conn, conn)
			}
			return
		}
		if r.URL.Path == tunnel.Path {
			if conn, err := tunnel.Accept(w, r); err == nil {
				defer conn.Close()
				fmt.Fprintln(conn, r.RemoteAddr, r.Header)
				io.Copy(conn, conn)
			}
			return
		}
		w.Write(make([]byte, 4<<20)) // more than nginx holds in memory
	})}
	go bulletin.Serve(must.Get(net.Listen("tcp", back)))
	defer bulletin.Close()
	reader := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(readerAddress)}}
	for end := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if conn, err := reader.Dial("tcp", front); err == nil {
			conn.Close()
			break
		} else if time.Now().After(end) {
			t.Fatalf("nginx did not start:\n%s", must.Get(os.ReadFile(journal.Name())))
		}
	}
	ask := func(settings *tls.Config, request, headers string, want int) {
		t.Helper()
		conn := must.Get(reader.Dial("tcp", front))
		defer conn.Close()
		if settings != nil {
			conn = tls.Client(conn, settings)
		}
		fmt.Fprintf(conn, "%s?q=%s HTTP/1.1\r\n%s\r\nReferer: /search?q=%[2]s\r\n\r\n", request, search, headers)
		got := 0
		if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
			got = response.StatusCode
			io.CopyN(io.Discard, response.Body, 1<<20) // and hangs up
		}
		if got != want {
			t.Errorf("%s, %.40s: status %d, want %d", request, headers, got, want)
		}
	}
	const host = "Host: wall.example.org"
	secure := &tls.Config{InsecureSkipVerify: true, ServerName: "wall.example.org"}
	ask(secure, "GET /search", host, http.StatusOK)
	ask(secure, "GET /search", "Host: another.example.org", http.StatusOK)
	ask(secure, "GET /crash", host, http.StatusBadGateway)
	ask(secure, "POST /search", host+"\r\nContent-Length: 99999999", http.StatusRequestEntityTooLarge)
	ask(secure, "GET /search", host+"\r\nLong: "+strings.Repeat("x", 9000), http.StatusBadRequest)
	ask(secure, "GET /../search", host, http.StatusBadRequest)
	ask(nil, "GET /search", host, http.StatusBadRequest)
	ask(&tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS10, MaxVersion: tls.VersionTLS10}, "GET /search", host, 0)
	// A client's tunnel goes through, with more than a request's body may have, and without its address.
	through, err := tunnel.Dial(t.Context(), (&tls.Dialer{NetDialer: reader, Config: secure}).DialContext, "http://"+front)
	if err != nil {
		t.Fatalf("no tunnel: %v", err)
	}
	sent, echo := strings.Repeat(search, 1000)+"\n", bufio.NewReader(through)
	io.WriteString(through, sent)
	if told, _ := echo.ReadString('\n'); strings.Contains(told, readerAddress) {
		t.Errorf("the server was told %s", told)
	}
	if got, err := echo.ReadString('\n'); got != sent {
		t.Errorf("the tunnel brought back %d bytes of %d: %v", len(got), len(sent), err)
	}
	through.Close()
	// So does a browser's, at once, and with its longest body.
	browser := &http.Client{Timeout: time.Minute, Transport: &http.Transport{DialContext: reader.DialContext, TLSClientConfig: secure}}
	defer browser.CloseIdleConnections()
	down, name := must.Get(browser.Post("https://"+front+tunnel.Path, "", nil)).Body, make([]byte, 26)
	must.Get(io.ReadFull(down, name))
	up := must.Get(browser.Post("https://"+front+tunnel.Path+"?"+string(name), "", strings.NewReader(strings.Repeat("x", 64<<10))))
	if n, err := io.CopyN(io.Discard, down, 64<<10); up.StatusCode != http.StatusNoContent || err != nil {
		t.Errorf("a browser's tunnel brought back %d bytes, with status %d: %v", n, up.StatusCode, err)
	}
	down.Close()
	bulletin.Close()
	ask(secure, "GET /search", host, http.StatusBadGateway)

	// Debian's nginx has logs of its own choosing, so ask which files it has open.
	files := must.Get(filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", nginx.Process.Pid)))
	for i := range files {
		files[i], _ = os.Readlink(files[i])
	}
	nginx.Process.Signal(syscall.SIGQUIT)
	if err := nginx.Wait(); err != nil {
		t.Errorf("nginx: %v", err)
	}
	for _, path := range files {
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
			kept += string(must.Get(os.ReadFile(path)))
		}
	}
	return kept
}

func writeCertificate(dir string) {
	key, template := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), new(x509.Certificate)
	for name, block := range map[string]*pem.Block{
		"fullchain.pem": {Type: "CERTIFICATE", Bytes: must.Get(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))},
		"privkey.pem":   {Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(key))},
	} {
		must.Get(0, os.WriteFile(filepath.Join(dir, name), pem.EncodeToMemory(block), 0o600))
	}
}
