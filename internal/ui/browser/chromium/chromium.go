// Package chromium runs the client for browsers in headless Chromium, for the
// drill and for tests.
package chromium

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/chromedp/chromedp"
)

// ErrMissing means that Chromium is not installed.
var ErrMissing = errors.New("there is no Chromium: install it, or name it in LANTERNWALL_BROWSER")

// Start starts a browser with empty storage, and returns the context of its tab,
// which has a phone's size. Unlike most automated browsers, it slows hidden tabs.
func Start(ctx context.Context, more ...chromedp.ExecAllocatorOption) (tab context.Context, stop func(), err error) {
	var path string
	for _, name := range []string{os.Getenv("LANTERNWALL_BROWSER"), "chromium", "chromium-browser", "google-chrome"} {
		if path, err = exec.LookPath(name); err == nil {
			break
		}
	}
	if err != nil {
		return nil, nil, ErrMissing
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.WSURLReadTimeout(2*time.Minute),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("hide-scrollbars", true),
		chromedp.Flag("disable-background-timer-throttling", false),
		chromedp.Flag("disable-renderer-backgrounding", false),
		chromedp.Flag("disable-backgrounding-occluded-windows", false))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium will not run as root otherwise
	}
	browser, stopBrowser := chromedp.NewExecAllocator(ctx, append(options, more...)...)
	tab, closeTab := chromedp.NewContext(browser)
	stop = func() { closeTab(); stopBrowser() }
	phone := chromedp.EmulateViewport(360, 740, chromedp.EmulateMobile, chromedp.EmulateTouch)
	if err := chromedp.Do(tab, phone); err != nil {
		stop()
		return nil, nil, err
	}
	return tab, stop, nil
}

// Eval returns the value of a JavaScript expression, or of the promise that it gives.
func Eval[T any](tab context.Context, expression string) (T, error) {
	return chromedp.Run(tab, chromedp.Evaluate[T](expression, chromedp.EvalAwaitPromise))
}

// Press presses a button by the keyboard, once it is enabled. A click would miss
// if the page moved in between, as it does when a warning appears.
func Press(selector string) chromedp.Action[chromedp.Void] {
	button := chromedp.CSS(selector)
	return chromedp.Steps(chromedp.WaitEnabled(button), chromedp.SendKeys(button, "\r"))
}

// Begin presses the button without which a newsroom's page neither joins nor starts.
func Begin() chromedp.Action[chromedp.Void] {
	return chromedp.Steps(chromedp.WaitVisible(chromedp.CSS("#begin")), Press("#begin"))
}

// Connected is an expression that holds while the page is drawn, and the client is in touch with a server.
const Connected = `lanternwall.fetch("state").then((r) => r.json())` +
	`.then((s) => s.condition === "connected" && !document.querySelector("#browser").hidden)`

// Await waits until an expression holds, through any reload. An exception counts as false.
func Await(tab context.Context, expression string) error {
	deadline := time.Now().Add(3 * time.Minute)
	for ; time.Now().Before(deadline) && tab.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if holds, _ := Eval[bool](tab, expression); holds {
			return nil
		}
	}
	shown, _ := Eval[string](tab, "document.body.innerText")
	return fmt.Errorf("the browser never came to %s, and shows:\n%s", expression, shown)
}
