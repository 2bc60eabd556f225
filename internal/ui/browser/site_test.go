package browser_test

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/andybalholm/brotli"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
)

func TestServersThatNoPolicyCanNameAreReported(t *testing.T) {
	fed := federationtest.New(federationtest.Options{}).Federation
	for blocked := range len(fed.Servers) {
		warning, err := browser.CheckServers(fed)
		if (err != nil) != (blocked > 2) || strings.Count(fmt.Sprint(warning, err), "(https://[2001:db8::1]") != blocked {
			t.Errorf("with %d at an IPv6 address: %q, %v", blocked, warning, err)
		}
		fed.Servers[blocked].URL = fmt.Sprint("https://[2001:db8::1]:", 7000+blocked)
	}
}

func TestTheProgramIsTheSameFromAnotherFolder(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("it builds the program twice")
	}
	here, elsewhere := program(), t.TempDir()
	for _, name := range []string{"client", "cmd", "federation", "internal", "record"} {
		must.Get(0, os.CopyFS(filepath.Join(elsewhere, name), os.DirFS("../../../"+name)))
	}
	for _, name := range []string{"go.mod", "go.sum"} {
		must.Get(0, os.WriteFile(filepath.Join(elsewhere, name), must.Get(os.ReadFile("../../../"+name)), 0o644))
	}
	t.Chdir(elsewhere)
	t.Setenv("GOFLAGS", "-tags=purego")
	if !bytes.Equal(here.Wasm, must.Get(browser.Build(t.Context())).Wasm) {
		t.Error("the programs differ")
	}
}

// The guide's nginx serves the written files. They must be what the manifest
// says, with its policy, and come to 2 MB at most.
func TestAFirstLoadFromTheGuidesNginx(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("it compresses the program")
	}
	if _, err := exec.LookPath("nginx"); err != nil {
		browsertest.Missing(t, "nginx")
	}
	t.Parallel()
	dir := t.TempDir()
	fed := must.Get(federationtest.Make(federationtest.Options{})).Federation
	must.Get(0, browser.NewSite(program(), fed, fed.Newsrooms[0], browser.Options{}).Write(filepath.Join(dir, "page")))
	var document struct {
		Manifest struct {
			Policy string `json:"default_csp"`
			Files  map[string]string
		}
	}
	must.Get(0, json.Unmarshal(must.Get(os.ReadFile(filepath.Join(dir, "page", browser.ManifestFile))), &document))

	address, total := startNginx(t, dir, must.Get(user.Current()).Username), 0
	for path, hash := range document.Manifest.Files {
		request := must.Get(http.NewRequest("GET", "http://"+address+path, nil))
		request.Header.Set("Accept-Encoding", "gzip, deflate, br")
		response := must.Get(http.DefaultClient.Do(request))
		sent := must.Get(io.ReadAll(response.Body))
		response.Body.Close()
		total += len(must.Get(httputil.DumpResponse(response, false))) + len(sent)
		var content io.Reader = bytes.NewReader(sent)
		switch response.Header.Get("Content-Encoding") {
		case "br":
			content = brotli.NewReader(content)
		case "gzip":
			content = must.Get(gzip.NewReader(content))
		}
		if sum := sha256.Sum256(must.Get(io.ReadAll(content))); base64.RawURLEncoding.EncodeToString(sum[:]) != hash {
			t.Errorf("%s is not what the manifest says", path)
		}
		if got := response.Header.Get("Cache-Control"); (got == "no-store") == (path == "/client.wasm") {
			t.Errorf("%s has Cache-Control: %s", path, got)
		}
		if got := response.Header.Get("Content-Security-Policy"); got != document.Manifest.Policy || !strings.HasPrefix(got, "default-src 'none';") {
			t.Errorf("%s has the policy %q", path, got)
		}
	}
	t.Logf("a first load is %d bytes", total)
	if total > 2_000_000 || total < 1_000_000 {
		t.Error("that is too many, or too few to be all")
	}
}

// startNginx runs the configuration in the guide, without TLS and with its files in dir.
// If root starts nginx, its workers run as the given user.
func startNginx(t *testing.T, dir, workers string) (address string) {
	addresses, release, err := localnet.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	address = addresses.Local(1, localnet.Web)
	guide := regexp.MustCompile("(?s)```nginx\n(.*?)```").FindSubmatch(must.Get(os.ReadFile("../../../docs/browser.md")))[1]
	config := strings.NewReplacer(
		"www-data", workers, "listen 443 ssl", "listen "+address, "listen [::]", "# listen", "ssl_", "# ssl_",
		"/run/", dir+"/", "/var/log/nginx/", dir+"/", "/srv/", dir+"/",
		"http {", "http { client_body_temp_path b; proxy_temp_path p; fastcgi_temp_path f; uwsgi_temp_path u; scgi_temp_path s;",
	).Replace(string(guide))
	must.Get(0, os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(config), 0o600))
	nginx := exec.Command("nginx", "-p", dir, "-c", "nginx.conf", "-e", "stderr", "-g", "daemon off;")
	nginx.Stderr = t.Output()
	must.Get(0, nginx.Start())
	t.Cleanup(func() { nginx.Process.Signal(syscall.SIGTERM); nginx.Wait() })
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if conn, err := net.Dial("tcp", address); err == nil {
			conn.Close()
			break
		}
	}
	return address
}
