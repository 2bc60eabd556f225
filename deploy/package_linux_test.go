package deploy_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/sys/wait"
	"github.com/lanternwall/lanternwall/internal/ui/browser"
	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
)

var debianPackage = flag.String("package", "", "try the program in this Debian package, a `FILE` from release.sh")

// releasedProgram unpacks the package. A release takes minutes to build, so without one
// it builds a program with the same tag, and a page that is only compressed less.
func releasedProgram(t *testing.T) string {
	dir := t.TempDir()
	if *debianPackage != "" {
		run(t, "dpkg-deb", "-x", *debianPackage, dir)
		return filepath.Join(dir, "usr/bin/lanternwall")
	}
	page := must.Get(browser.Build(t.Context()))
	page.CompressQuickly()
	files := map[string]string{}
	for name, content := range map[string][]byte{"client.wasm.br": page.Brotli, "wasm_exec.js": page.Glue} {
		must.Get(0, os.WriteFile(filepath.Join(dir, name), content, 0o600))
		files["../internal/ui/browser/packaged/"+name] = filepath.Join(dir, name)
	}
	overlay, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "lanternwall")
	must.Get(0, os.WriteFile(overlay, must.Get(json.Marshal(map[string]any{"Replace": files})), 0o600))
	run(t, "go", "build", "-tags", "packaged", "-overlay", overlay, "-o", program, "../cmd/lanternwall")
	return program
}

func TestAReaderJoinsAndPostsWithOnlyTheRelease(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("skipped: builds a program, and runs seven servers")
	}
	program, dir := releasedProgram(t), t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	tab, stop, err := chromium.Start(ctx)
	if errors.Is(err, chromium.ErrMissing) {
		browsertest.Missing(t, "Chromium")
	} else if err != nil {
		t.Fatal(err)
	}
	defer stop()
	until := func(what string, done func() bool) {
		for !done() {
			if !wait.Sleep(ctx, 100*time.Millisecond) {
				t.Fatal("gave up waiting for", what)
			}
		}
	}

	demo := exec.CommandContext(ctx, program, "demo", "--period", "2s", "--crowd", "5")
	demo.Dir, demo.Env, demo.Stderr = dir, []string{"PATH="}, t.Output() // so there is no Go
	must.Get(0, demo.Start())
	defer func() { demo.Process.Signal(os.Interrupt); demo.Wait() }()
	var urls struct{ Door, Bulletin string }
	until("demo.json", func() bool {
		file, _ := os.ReadFile(filepath.Join(dir, "demo/demo.json"))
		return json.Unmarshal(file, &urls) == nil
	})
	if page := fetch(urls.Door); !strings.Contains(page, "<button") {
		t.Fatal(page)
	}
	browsertest.Do(t, tab, chromedp.Navigate(urls.Door), chromium.Begin())
	if err := chromium.Await(tab, chromium.Connected); err != nil {
		t.Fatal(err)
	}
	browsertest.Do(t, tab, chromedp.SendKeys(chromedp.CSS("#text"), "through the door"), chromium.Press("#send"), chromium.Press("#yes"))
	until("the post", func() bool { return strings.Contains(fetch(urls.Bulletin), "through the door") })
}
