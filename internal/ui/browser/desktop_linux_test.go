package browser_test

import (
	"archive/zip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
	"github.com/lanternwall/lanternwall/internal/ui/browser/extension"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
)

// A desktop is a browser with the extension installed, one tab, and a network of its own.
type desktop struct {
	t *testing.T
	*network
	page  string // the address of the extension's page
	start func()

	// Each start sets these.
	process *os.Process
	tab     context.Context // nil in Firefox
	visit   func(url string)
	eval    func(expression string) any // nil after an exception
	quit    func()
}

// newDesktop installs the package in the browser that it is for. It does not start that browser.
func newDesktop(t *testing.T, fed *federation.Federation, pack string) *desktop {
	d, profile := &desktop{t: t, network: new(network)}, must.Get(os.MkdirTemp("", "profile"))
	t.Cleanup(func() { os.RemoveAll(profile) })
	proxy := httptest.NewServer(d.network)
	t.Cleanup(proxy.Close)
	if filepath.Base(pack) == extension.Firefox {
		d.installInFirefox(pack, extension.FirefoxID(fed), profile, proxy)
	} else {
		d.installInChromium(pack, profile, proxy)
	}
	return d
}

func (d *desktop) installInFirefox(pack, id, profile string, proxy *httptest.Server) {
	const host = "5c1d3a42-7e0b-4f6a-9d28-3b7e6f1a0c55"
	d.page = "moz-extension://" + host + "/index.html"
	must.Get(0, os.Mkdir(filepath.Join(profile, "extensions"), 0o700))
	must.Get(0, os.WriteFile(filepath.Join(profile, "extensions", id+".xpi"), must.Get(os.ReadFile(pack)), 0o600))
	d.start = func() {
		f := startFirefox(d.t, profile, proxy, object{
			"xpinstall.signatures.required": false, "extensions.autoDisableScopes": 0,
			"extensions.webextensions.uuids": fmt.Sprintf("{%q:%q}", id, host),
		})
		d.process, d.eval, d.quit = f.process, f.eval, f.quit
		d.visit = func(url string) {
			f.call("browsingContext.navigate", object{"context": f.tab, "url": url, "wait": "complete"}, nil)
		}
	}
}

func (d *desktop) installInChromium(pack, profile string, proxy *httptest.Server) {
	unpacked, files := d.t.TempDir(), must.Get(zip.OpenReader(pack))
	defer files.Close()
	must.Get(0, os.CopyFS(unpacked, files))
	var id []byte // is made from the folder's path
	for _, b := range new(sha256.Sum256([]byte(unpacked)))[:16] {
		id = append(id, 'a'+b>>4, 'a'+b&15)
	}
	d.page = fmt.Sprintf("chrome-extension://%s/index.html", id)
	d.start = func() {
		tab, stop, err := chromium.Start(context.Background(), chromedp.UserDataDir(profile),
			chromedp.Flag("disable-extensions", false), chromedp.Flag("load-extension", unpacked),
			chromedp.ProxyServer(proxy.URL), chromedp.Flag("proxy-bypass-list", "<-loopback>"))
		if errors.Is(err, chromium.ErrMissing) {
			browsertest.Missing(d.t, "Chromium")
		}
		must.Get(0, err)
		d.tab, d.process = tab, chromedp.FromContext(tab).Browser.Process()
		d.quit = sync.OnceFunc(func() { chromedp.Cancel(tab); stop() })
		d.t.Cleanup(d.quit)
		d.eval = func(expression string) any {
			ctx, cancel := context.WithTimeout(tab, time.Minute)
			defer cancel()
			value, _ := chromium.Eval[any](ctx, expression)
			return value
		}
		d.visit = func(url string) {
			must.Get(chromedp.Call(tab, page.BringToFront, cdp.Empty{}))
			must.Get(chromedp.Call(tab, page.Navigate, page.NavigateParams{URL: url}))
			d.await(`location.href === "` + url + `" && document.readyState === "complete"`)
		}
	}
}

// targets lists the extension's pages or workers in Chromium.
func (d *desktop) targets(kind string) []*target.Info {
	all := must.Get(chromedp.Call(d.tab, target.GetTargets, target.GetTargetsParams{})).TargetInfos
	return slices.DeleteFunc(all, func(i *target.Info) bool {
		return i.Type != kind || !strings.HasPrefix(i.URL, strings.TrimSuffix(d.page, "index.html"))
	})
}

func (d *desktop) until(what string, holds func() bool) {
	d.t.Helper()
	for end := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			d.t.Fatalf("the browser never came to %s, and shows:\n%s", what, d.eval("document.body.innerText"))
		}
	}
}

func (d *desktop) await(expression string) {
	d.t.Helper()
	d.until(expression, func() bool { return d.eval(expression) == true })
}

func (d *desktop) sees(words string) {
	d.t.Helper()
	d.await("document.body.innerText.includes(`" + words + "`)")
}

// use runs a script on the element e, once a person could use it.
func (d *desktop) use(selector, script string) {
	d.t.Helper()
	element := `(document.querySelector("` + selector + `"))`
	d.await(`((e) => e.checkVisibility() && !e.disabled)` + element)
	d.eval(`((e) => {` + script + `})` + element)
}

func (d *desktop) press(selector string) { d.t.Helper(); d.use(selector, "e.click()") }

func (d *desktop) write(selector, text string) {
	d.t.Helper()
	d.use(selector, "e.value = `"+text+"`; e.dispatchEvent(new Event('input'))")
}

func (d *desktop) screenshots(name string) {
	if d.tab != nil {
		browsertest.Screenshots(d.t, d.tab, name)
	}
}

// sleep stops all the browser's processes for a while, and loses their connections.
func (d *desktop) sleep(length time.Duration) {
	all := family(d.process.Pid)
	for _, pid := range all {
		syscall.Kill(pid, syscall.SIGSTOP)
	}
	d.lose(true)
	time.Sleep(length)
	d.lose(false)
	for _, pid := range all {
		syscall.Kill(pid, syscall.SIGCONT)
	}
}

// crash kills the process in which the browser runs extensions, as a lack of memory would.
func (d *desktop) crash() {
	killed := false
	for _, pid := range family(d.process.Pid) {
		line, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/cmdline"))
		name, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/comm"))
		if strings.Contains(string(line), "--extension-process") || string(name) == "WebExtensions\n" {
			killed = syscall.Kill(pid, syscall.SIGKILL) == nil || killed
		}
	}
	if !killed {
		d.t.Error("the extension has no process to kill")
	}
}

// family returns a process and its descendants.
func family(pid int) []int {
	children := map[int][]int{}
	for _, dir := range must.Get(filepath.Glob("/proc/[0-9]*")) {
		parent := procFigure(dir+"/status", "PPid:")
		children[parent] = append(children[parent], must.Get(strconv.Atoi(filepath.Base(dir))))
	}
	all := []int{pid}
	for i := 0; i < len(all); i++ {
		all = append(all, children[all[i]]...)
	}
	return all
}

// procFigure returns the number after a label in a file of /proc, or 0 if the process has gone.
func procFigure(path, label string) (figure int) {
	file, _ := os.ReadFile(path)
	_, rest, _ := strings.Cut(string(file), label)
	fmt.Sscan(rest, &figure)
	return figure
}
