package browser_test

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
)

// A firefox is driven by WebDriver BiDi.
type firefox struct {
	t      *testing.T
	socket *websocket.Conn
	tab    string
	calls  int

	process *os.Process
	quit    func()
}

// startFirefox starts Firefox with its profile in home, and more preferences. All its traffic goes through the proxy.
func startFirefox(t *testing.T, home string, proxy *httptest.Server, more object) *firefox {
	path, err := exec.LookPath(cmp.Or(os.Getenv("LANTERNWALL_FIREFOX"), "firefox-esr"))
	if err != nil {
		browsertest.Missing(t, "Firefox ESR")
	}
	port := proxy.Listener.Addr().(*net.TCPAddr).Port
	preferences := object{
		"network.proxy.type": 1, "network.proxy.allow_hijacking_localhost": true, "network.proxy.failover_direct": false,
		"network.proxy.allow_bypass": false,
		"network.proxy.http":         "127.0.0.1", "network.proxy.http_port": port, "network.proxy.ssl": "127.0.0.1", "network.proxy.ssl_port": port,
	}
	maps.Copy(preferences, more)
	var script []byte
	for name, value := range preferences {
		script = fmt.Appendf(script, "user_pref(%q, %s);\n", name, must.Get(json.Marshal(value)))
	}
	must.Get(0, os.WriteFile(filepath.Join(home, "user.js"), script, 0o600))
	cmd := exec.Command(path, "--headless", "--no-remote", "--profile", home, "--remote-debugging-port", "0", "--remote-allow-system-access")
	cmd.Env = append(os.Environ(), "HOME="+home)
	said := must.Get(cmd.StderrPipe())
	must.Get(0, cmd.Start())
	f := &firefox{t: t, process: cmd.Process}
	f.quit = sync.OnceFunc(func() { cmd.Process.Signal(syscall.SIGTERM); cmd.Wait(); time.Sleep(time.Second) }) // for its children to leave the profile
	t.Cleanup(f.quit)
	for lines := bufio.NewScanner(said); f.socket == nil; {
		if !lines.Scan() {
			t.Fatal("Firefox did not start")
		} else if address, ok := strings.CutPrefix(lines.Text(), "WebDriver BiDi listening on "); ok {
			f.socket, _, _ = websocket.Dial(t.Context(), address+"/session", nil)
		}
	}
	go io.Copy(io.Discard, said)
	f.socket.SetReadLimit(-1)
	f.call("session.new", object{"capabilities": object{}}, nil)
	var tab struct{ Context string }
	f.call("browsingContext.create", object{"type": "tab"}, &tab)
	f.tab = tab.Context
	f.call("browsingContext.setViewport", object{"context": f.tab, "viewport": object{"width": 360, "height": 740}}, nil)
	return f
}

type object = map[string]any

func (f *firefox) call(method string, params object, result any) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 3*time.Minute)
	defer cancel()
	f.calls++
	must.Get(0, wsjson.Write(ctx, f.socket, object{"id": f.calls, "method": method, "params": params}))
	var reply struct {
		ID     int
		Result json.RawMessage
	}
	for reply.ID != f.calls {
		must.Get(0, wsjson.Read(ctx, f.socket, &reply))
	}
	json.Unmarshal(reply.Result, result) // an error leaves it empty
}

func (f *firefox) eval(expression string) any {
	var reply struct{ Result struct{ Value any } }
	f.call("script.evaluate", object{"expression": expression, "target": object{"context": f.tab}, "awaitPromise": true}, &reply)
	return reply.Result.Value
}

func (f *firefox) await(expression string) {
	f.t.Helper()
	for end := time.Now().Add(3 * time.Minute); f.eval(expression) != true; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			f.t.Fatalf("Firefox never came to %s, and shows:\n%s", expression, f.eval("document.body.innerText"))
		}
	}
}

func inFirefox(t *testing.T, r *testFederation) {
	proxy := httptest.NewServer(new(network))
	t.Cleanup(proxy.Close)
	f := startFirefox(t, t.TempDir(), proxy, nil)
	f.call("browsingContext.navigate", object{"context": f.tab, "url": r.link(), "wait": "complete"}, nil)
	f.await(`!document.getElementById("begin").hidden`)
	f.eval(`document.getElementById("begin").click()`)
	for _, text := range []string{"from Firefox", "from Firefox, reloaded"} {
		f.await(chromium.Connected + `.then((is) => is && document.querySelector("#crowd").textContent > 0)`)
		f.eval(`{ const $ = (id) => document.getElementById(id);
			$("text").value = "` + text + `"; $("text").dispatchEvent(new Event("input")); $("send").click(); }`)
		f.await(`!$("#ask").hidden && !$("#yes").click()`)
		f.await(`document.querySelector("#rounds").textContent.includes("` + text + `")`)
		if r.published(t, text, 0)[text] != 1 {
			t.Errorf("%q was not published once", text)
		}
		if dir := os.Getenv("LANTERNWALL_SCREENSHOTS"); dir != "" {
			var picture struct{ Data []byte }
			f.call("browsingContext.captureScreenshot", object{"context": f.tab, "origin": "document"}, &picture)
			must.Get(0, os.WriteFile(filepath.Join(dir, "browser-firefox.png"), picture.Data, 0o644))
		}
		f.call("browsingContext.reload", object{"context": f.tab, "wait": "complete"}, nil)
	}
}
