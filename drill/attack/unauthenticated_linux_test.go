package attack

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"flag"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/lanternwall/lanternwall/internal/archive"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/ops/localnet/localnettest"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/server/https"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/record/recordtest"
)

var (
	program   = flag.String("program", "", "measure this lanternwall program instead of building one")
	strangers = flag.Int("strangers", 1000, "how many connections to open at once")
)

const budget = 100e6 // bytes, for 1,000 connections

// Each abuse gets a fresh process, whose peak of resident memory is compared with its size before.
func TestAThousandUnauthenticatedConnectionsGrowAProcessByUnder100MB(t *testing.T) {
	slowtest.Mark(t)
	if testing.Short() {
		t.Skip("it measures another process, which has no race detector")
	}
	if *program == "" {
		defer func() { *program = "" }()
		*program = localnettest.Binary(t, "lanternwall")
	}
	addresses, release, err := localnet.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	const plain, secure, ceremony, mirror = 1, 2, 3, 4 // whose ports each one uses
	plan := localnet.Plan{Addresses: addresses, Adjust: func(n int, s *homedir.Settings) {
		if n == secure {
			s.HTTPS = &https.Settings{Host: "wall.example", Authority: "https://127.0.0.1:1/"}
		}
	}}
	n := must.Get(localnet.Create(t.TempDir(), plan))
	writeCertificate(filepath.Join(n.Home(secure), homedir.HTTPSDir))
	fed := *n.Federation
	fed.Servers[secure-1].URL = "https://" + addresses.Of(secure, localnet.Web)
	play := func(name string, ready func() bool, abuses []Abuse, args ...string) {
		for _, abuse := range abuses {
			t.Run(name+"/"+abuse.Name, func(t *testing.T) { measure(t, abuse, ready, args) })
		}
	}

	private := addresses.Local(plain, localnet.Private)
	abuses := append(OnServer(&fed, plain), OnSite("private", "http://"+private)...)
	play("server", listens(private), only(abuses, "^(clients|websocket|peers|web)/|^private/.*headers"),
		"server", "--home", n.Home(plain))
	play("https", listens(addresses.Local(secure, localnet.Private)), only(OnServer(&fed, secure), "^(websocket|web)/"),
		"server", "--home", n.Home(secure))

	// The log takes no connections until its server has heard from the others.
	must.Get(0, n.Start(*program))
	defer n.Stop()
	n.Server(plain).Kill()
	play("server", serves(private), only(abuses, "^log/"), "server", "--home", n.Home(plain))
	n.Stop()

	home, at := t.TempDir(), addresses.Of(ceremony, localnet.Clients)
	initialise := &localnet.Process{Path: *program, Log: filepath.Join(t.TempDir(), "log"), Args: []string{
		"init", "--home", home, "--name", "Opener",
		"--host", "127.0.0.1", "--port", strconv.Itoa(addresses.Number(ceremony, localnet.Clients))}}
	must.Get(0, initialise.Start())
	must.Get(0, initialise.Wait())
	play("ceremony", listens(at), OnTLS("clients", at, "lanternwall/6 ceremony"),
		"ceremony", "open", "--home", home, "--name", "Wall", "--min-crowd", "1")

	// A mirror has the same site as a server, and can be given large rounds without a crowd.
	dir, at := t.TempDir(), addresses.Of(mirror, localnet.Web)
	writeRounds(n, dir, 16, 5000)
	play("mirror", listens(at), OnSite("web", "http://"+at),
		"mirror", "--federation", n.FederationFile(), "--dir", dir, "--listen", at)
}

func only(all []Abuse, pattern string) []Abuse {
	wanted := regexp.MustCompile(pattern)
	return slices.DeleteFunc(slices.Clone(all), func(a Abuse) bool { return !wanted.MatchString(a.Name) })
}

func listens(address string) func() bool {
	return func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	}
}

func serves(private string) func() bool {
	return func() bool {
		r, err := http.Get("http://" + private + "/healthz")
		if err != nil {
			return false
		}
		defer r.Body.Close()
		state, _ := io.ReadAll(r.Body)
		return r.StatusCode == http.StatusOK || string(state) == "keyless\n" // which lasts two rounds, with the log running
	}
}

// measure starts the program, waits until it is ready, and abuses it.
func measure(t *testing.T, abuse Abuse, ready func() bool, args []string) {
	p := &localnet.Process{Path: *program, Args: args, Log: filepath.Join(t.TempDir(), "log")}
	must.Get(0, p.Start())
	defer p.Kill()
	proc := must.Get(procfs.NewProc(p.PID()))
	alive := func() {
		if !p.Running() {
			t.Fatalf("the process has ended:\n%s", must.Get(os.ReadFile(p.Log)))
		}
	}
	for ; !ready(); time.Sleep(10 * time.Millisecond) {
		alive()
	}
	// settle waits until the process has done what it was sent, or has had a second of CPU time for that.
	settle := func() float64 {
		began := must.Get(proc.Stat()).CPUTime()
		for last := began; ; {
			time.Sleep(100 * time.Millisecond)
			alive()
			now := must.Get(proc.Stat()).CPUTime()
			if now-last < 0.015 || now-began > 1 {
				return now
			}
			last = now
		}
	}
	cpu := settle()
	before := must.Get(proc.NewStatus()).VmRSS

	ctx, hangUp := context.WithTimeout(t.Context(), 2*time.Minute)
	defer hangUp()
	var connected atomic.Int64
	var sending sync.WaitGroup
	for range *strangers {
		sending.Go(func() {
			for ctx.Err() == nil { // on a busy machine, the web port may give up before a WebSocket has opened
				if abuse.Do(ctx) == nil {
					connected.Add(1)
					return
				}
			}
		})
	}
	sending.Wait()
	cpu = settle() - cpu
	grown := float64(must.Get(proc.NewStatus()).VmHWM - before)
	t.Logf("%d connections: grew by %.0f MB, and took %.2f s of CPU", connected.Load(), grown/1e6, cpu)
	if grown >= budget || connected.Load() < int64(*strangers) {
		t.Errorf("want %d connections, and under %.0f MB", *strangers, budget/1e6)
	}
}

func writeCertificate(dir string) {
	key := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{"wall.example"},
		NotBefore: time.Now(), NotAfter: time.Now().Add(24 * time.Hour)}
	der := must.Get(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	file := slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(key))}),
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
	must.Get(0, os.Mkdir(dir, 0o700))
	must.Get(0, os.WriteFile(filepath.Join(dir, "certificate.pem"), file, 0o600))
}

func writeRounds(n *localnet.Net, dir string, rounds, posts int) {
	a, log := must.Get(archive.Open(filepath.Join(dir, "archive"), n.Federation)), recordtest.New(n.Secrets)
	defer a.Close()
	texts := make([]string, posts)
	for i := range texts {
		texts[i] = fmt.Sprintf("%0160d", i)
	}
	for range rounds {
		must.Get(0, a.Append(log.Publish(texts...)))
	}
}
