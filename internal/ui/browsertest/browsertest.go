// Package browsertest drives headless Chromium for the tests of our pages.
package browsertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
)

// Missing skips a test for want of a program. Under CI=true it fails instead,
// so that nothing goes untested there unnoticed.
func Missing(t testing.TB, what string) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf("%s is not installed, and CI never skips", what)
	}
	// Without -v, go test drops all that a passing package prints, so the terminal is told directly.
	if terminal, err := os.OpenFile("/dev/tty", os.O_WRONLY, 0); err == nil {
		fmt.Fprintf(terminal, "skipped %s: %s is not installed\n", t.Name(), what)
		terminal.Close()
	}
	t.Skipf("skipped: %s is not installed", what)
}

// Open starts a browser that lasts as long as the test, and returns the
// context of its tab. $LANTERNWALL_BROWSER names one that is not on the PATH.
func Open(t testing.TB) context.Context {
	t.Helper()
	var path string
	for _, name := range []string{os.Getenv("LANTERNWALL_BROWSER"), "chromium", "chromium-browser", "google-chrome"} {
		if found, err := exec.LookPath(name); err == nil {
			path = found
			break
		}
	}
	if path == "" {
		Missing(t, "Chromium")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("hide-scrollbars", true))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium will not run as root otherwise
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	Do(t, ctx, chromedp.Navigate("about:blank"))
	return ctx
}

// Do runs steps in the tab, and fails the test if one fails.
func Do(t testing.TB, ctx context.Context, steps ...chromedp.Action[chromedp.Void]) {
	t.Helper()
	if err := chromedp.Do(ctx, steps...); err != nil {
		t.Fatal(err)
	}
}

// Eval returns the value of a JavaScript expression in the tab.
func Eval[T any](t testing.TB, ctx context.Context, expression string) T {
	t.Helper()
	value, err := chromedp.Run(ctx, chromedp.Evaluate[T](expression))
	if err != nil {
		t.Fatalf("%s: %v", expression, err)
	}
	return value
}

// Screenshots shows the tab's page on a desk and on a phone, light and dark,
// and fails if the page ever scrolls sideways, or if axe-core finds a fault. If
// $LANTERNWALL_SCREENSHOTS names a folder, the four pictures are saved there, for a person to look
// at.
func Screenshots(t testing.TB, ctx context.Context, name string) {
	t.Helper()
	for _, screen := range []struct {
		name          string
		width, height int64
	}{{"narrow", 360, 740}, {"wide", 1160, 800}} {
		for _, scheme := range []string{"dark", "light"} {
			Do(t, ctx, chromedp.EmulateViewport(screen.width, screen.height))
			features := []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}}
			media := emulation.SetEmulatedMediaParams{Features: features}
			if _, err := chromedp.Call(ctx, emulation.SetEmulatedMedia, media); err != nil {
				t.Fatal(err)
			}
			if width := Eval[int64](t, ctx, "document.documentElement.scrollWidth"); width > screen.width {
				t.Errorf("%s is %d pixels wide on a screen of %d", name, width, screen.width)
			}
			audit(t, ctx, name+", "+screen.name+" and "+scheme)
			if dir := os.Getenv("LANTERNWALL_SCREENSHOTS"); dir != "" {
				save(t, ctx, filepath.Join(dir, name+"-"+screen.name+"-"+scheme+".png"))
			}
		}
	}
}

// audit runs every rule that axe-core has on by default, and its rule on the size of targets.
// The library is not in the repository: "npm ci" in this folder fetches it.
func audit(t testing.TB, ctx context.Context, name string) {
	t.Helper()
	_, here, _, _ := runtime.Caller(0)
	axe, err := os.ReadFile(filepath.Join(filepath.Dir(here), "node_modules", "axe-core", "axe.min.js"))
	if err != nil {
		t.(*testing.T).Run("axe", func(t *testing.T) { Missing(t, "axe-core (run npm ci in internal/ui/browsertest)") })
		return
	}
	if !Eval[bool](t, ctx, `"axe" in window`) {
		Eval[bool](t, ctx, string(axe)+";true")
	}
	Eval[bool](t, ctx, `window.faults = null;
		axe.run({ preload: false, rules: { "target-size": { enabled: true } } }).then(
			(result) => faults = result.violations.flatMap((v) =>
				v.nodes.map((n) => v.id + ": " + n.html + " " + n.failureSummary)),
			(error) => faults = [String(error)]), true`)
	for Eval[bool](t, ctx, "faults === null") { // the tab has a time limit
		time.Sleep(20 * time.Millisecond)
	}
	for _, fault := range Eval[[]string](t, ctx, "faults") {
		t.Errorf("%s: %s", name, fault)
	}
}

func save(t testing.TB, ctx context.Context, path string) {
	t.Helper()
	const lossless = 100
	picture, err := chromedp.Run(ctx, chromedp.FullScreenshot(lossless))
	if err == nil {
		err = os.WriteFile(path, picture, 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
}
