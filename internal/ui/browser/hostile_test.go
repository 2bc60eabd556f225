package browser_test

import (
	"crypto/ed25519"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/ui/browser/chromium"
	"github.com/lanternwall/lanternwall/internal/ui/browsertest"
	"github.com/lanternwall/lanternwall/internal/wire"
	"github.com/lanternwall/lanternwall/internal/wire/tunnel"
)

// Go's stack grows to a gigabyte, so no native test or fuzzer notices deep recursion. This runs the seeds of
// every fuzz target, and each test named TestHostileInput..., of the packages in the client for browsers.
// It compiles them as that client is compiled, and gives them less stack than a worker has in Chromium.
func TestParsersUnderWebAssembly(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("it compiles for WebAssembly")
	}
	if _, err := exec.LookPath("node"); err != nil {
		browsertest.Missing(t, "Node.js")
	}
	t.Parallel()
	goJS := func(args ...string) string {
		cmd := exec.CommandContext(t.Context(), "go", args...)
		cmd.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm")
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("go %s: %v\n%.4000s", args[0], err, out)
		}
		return strings.TrimSpace(string(out))
	}
	const ours = `{{if and .Module .Module.Main}}{{.Dir}}{{end}}`
	var packages []string
	for dir := range strings.Lines(goJS("list", "-deps", "-f", ours, "../../../cmd/lanternwall-browser")) {
		dir = strings.TrimSpace(dir)
		if dir == "" {
			continue
		}
		if slices.ContainsFunc(must.Get(filepath.Glob(filepath.Join(dir, "*_test.go"))), func(file string) bool {
			text := string(must.Get(os.ReadFile(file)))
			return strings.Contains(text, "\nfunc Fuzz") || strings.Contains(text, "\nfunc TestHostileInput")
		}) {
			packages = append(packages, dir)
		}
	}
	node := fmt.Sprintf("node --stack-size=250 '%s/lib/wasm/wasm_exec_node.js'", goJS("env", "GOROOT"))
	const tests = "^Fuzz|^TestHostileInput"
	flags := []string{"test", "-tags=slow", "-trimpath", "-gcflags=all=-l", "-vet=off", "-exec", node, "-run", tests}
	out := goJS(append(flags, packages...)...)
	t.Log(out)
	if !strings.Contains(out, "lanternwall/federation\t") {
		t.Error("the parser of the federation's file was not among them")
	}
}

// A liar sends its file to whoever fetches it, and to whoever asks about a later era because its key is wrong.
func TestABrowserJoinsInSpiteOfALiar(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	r := newTestFederation(t, 3*time.Second)
	invitation := r.Invite(r.serials.Add(1))
	liar := 1 + int(invitation.Serial%federation.Size) // the first whose URL it names
	file := federationtest.HostileFiles(r.Federation)["nested lists"]
	door := must.Get(wire.NewAcceptor(federation.NewServerKey().Identity, func(ed25519.PublicKey) bool { return true }))
	var fetched atomic.Bool
	var streams tunnel.Streams
	web := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.URL.Path != tunnel.Path {
			fetched.Store(true)
			w.Header().Set("Access-Control-Allow-Origin", "*")
			w.Write(file)
		} else if req.URL.RawQuery != "" {
			streams.Receive(w, req)
		} else if raw, err := streams.Accept(w); err == nil {
			defer raw.Close()
			if conn, _, err := door.Accept(t.Context(), raw); err == nil {
				conn.Receive(wire.MaxControlMessage)
				conn.Send(&wire.Data{Bytes: file})
				conn.Receive(wire.MaxControlMessage)
			}
		}
	})}
	r.Server(liar).Kill()
	go web.Serve(must.Get(net.Listen("tcp", r.Addresses.Listen(liar, localnet.Web))))
	defer web.Close()

	p := newPhone(t)
	p.open(invitation.Link(r.page))
	p.await(chromium.Connected)
	if !fetched.Load() {
		t.Error("the browser never asked the liar")
	}
}
