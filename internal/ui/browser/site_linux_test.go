package browser_test

import (
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
)

// writeSmallSite writes a site whose program takes no time to compress.
func writeSmallSite(dir string) {
	fed := federationtest.New(federationtest.Options{}).Federation
	small := &browser.Program{Wasm: []byte("wasm")}
	must.Get(0, browser.NewSite(small, fed, fed.Newsrooms[0], browser.Options{}).Write(dir))
}

// It is not parallel, because the umask is the whole process's.
func TestTheSiteIsPublicWhateverTheUmask(t *testing.T) {
	root := t.TempDir()
	defer syscall.Umask(syscall.Umask(0o077))
	must.Get(0, os.MkdirAll(filepath.Join(root, "earlier", ".well-known"), 0o700))
	must.Get(0, os.WriteFile(filepath.Join(root, "earlier", "index.html"), nil, 0o600))
	writeSmallSite(filepath.Join(root, "earlier"))
	writeSmallSite(filepath.Join(root, "new", "page"))
	filepath.Walk(root, func(path string, info fs.FileInfo, _ error) error {
		if mode := info.Mode(); path != root && mode != 0o644 && mode != fs.ModeDir|0o755 {
			t.Errorf("%s is %v", path, mode)
		}
		return nil
	})
}

func TestTheGuidesNginxSaysWhenItCannotRead(t *testing.T) {
	slowtest.Mark(t)
	if _, err := exec.LookPath("nginx"); err != nil {
		browsertest.Missing(t, "nginx")
	}
	t.Parallel()
	dir := t.TempDir()
	writeSmallSite(filepath.Join(dir, "page"))
	must.Get(0, os.Chmod(filepath.Join(dir, "page", "index.html"), 0))
	response := must.Get(http.Get("http://" + startNginx(t, dir, "daemon")))
	defer response.Body.Close()
	if said := string(must.Get(io.ReadAll(response.Body))); !strings.Contains(said, "nginx cannot read") {
		t.Errorf("%s: %s", response.Status, said)
	}
}
