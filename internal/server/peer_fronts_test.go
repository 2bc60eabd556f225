package server_test

import (
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/front/remote"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// Servers 1 and 2 each list a front that does not run.
func TestStatusCountsPeersWhoseFrontsHaveFailed(t *testing.T) {
	slowtest.Mark(t)
	g := createCluster(t, federation.DefaultTables)
	for n := 1; n <= 2; n++ {
		must.Get(0, operator.AddFront(g.Home(n), "east", filepath.Join(t.TempDir(), "east.front"), operator.FrontOptions{}))
	}
	g.start(allServers...)
	g.waitServing(7)
	const faulty = "counts as faulty, because front east"
	g.waitUntil("both call themselves faulty", func() bool { return g.advises(1, faulty) && g.advises(2, faulty) })
	g.waitUntil("server 7 has every peer's report", func() bool {
		return !slices.ContainsFunc(g.status(7).Peers, func(p health.PeerStatus) bool { return !p.Connected || p.Unheard || p.Starting })
	})
	g.waitUntil("it names both", func() bool { p := g.status(7).Peers; return len(p) > 1 && p[0].Faulty && p[1].Faulty })
	for range 20 { // a peer that lags for a moment brings the same warning
		if !g.advises(7, "no server to spare") {
			status := g.status(7)
			t.Fatalf("beside two faulty peers, the advice is %q", operator.Assess(&status).Advice)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// Server 1 loses its sealing keys, and so is keyless until the open rounds have passed.
func TestStatusCountsAPeerThatIsNotServing(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	g.finishRound()
	g.stop(1)
	must.Get(0, os.RemoveAll(filepath.Join(g.dataDir(1), "keys")))
	g.start(1)
	const faulty = "says that it counts as faulty"
	g.waitUntil("server 7 warns", func() bool { return g.status(1).State == health.Keyless && g.advises(7, faulty) })
	g.waitUntil("server 1 has a key", func() bool { g.waitPublished(g.closeRound(), 1); return g.status(1).State == health.Serving })
	g.waitUntil("the warning ends", func() bool { return !g.advises(7, faulty) })
}

// Server 1 is restored without its list of fronts, and its operator adds the front anew.
func TestAFrontOutlastsItsServersListOfFronts(t *testing.T) {
	slowtest.Mark(t)
	g, file := createCluster(t, federation.DefaultTables), filepath.Join(t.TempDir(), "east.front")
	add := func() {
		must.Get(0, operator.AddFront(g.Home(1), "east", file, operator.FrontOptions{Clients: g.fed.Server(2).ClientAddress, Web: homedir.NoWeb}))
	}
	add()
	g.start(1)
	g.waitUntil("server 1 runs", func() bool { return g.status(1).Server == 1 })
	front := must.Get(remote.Load(file))
	front.Logger = slog.New(slog.NewTextHandler(&g.logs[1], nil))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := remote.Run(t.Context(), front); err != nil {
			t.Errorf("the front has exited: %v", err)
		}
	})
	links := func() int { return strings.Count(g.logs[1].String(), "msg=linked") }
	g.waitUntil("it has linked", func() bool { return links() > 0 })
	g.stop(1)
	g.waitUntil("it has missed its server", func() bool { return strings.Contains(g.logs[1].String(), "cannot link") })
	must.Get(0, os.Remove(filepath.Join(g.Home(1), homedir.FrontsFile)))
	g.start(1)
	g.waitUntil("it says what is wrong", func() bool { return t.Failed() || strings.Contains(g.logs[1].String(), "no longer lists") })
	before := links()
	must.Get(0, os.Remove(file))
	add()
	g.waitUntil("it has linked with its new file", func() bool { return t.Failed() || links() > before })
}

// The front reaches its server through a relay, which stands for the server's old address.
func TestAFrontFollowsItsFileToItsServersNewAddress(t *testing.T) {
	slowtest.Mark(t)
	g, file := createCluster(t, federation.DefaultTables), filepath.Join(t.TempDir(), "east.front")
	old, peers := must.Get(net.Listen("tcp", "127.0.0.1:0")), g.fed.Server(1).PeerAddress
	defer old.Close()
	go func() {
		for from, err := old.Accept(); err == nil; from, err = old.Accept() {
			if to, err := net.Dial("tcp", peers); err != nil {
				from.Close()
			} else {
				go func() { io.Copy(to, from); to.Close() }()
				go func() { io.Copy(from, to); from.Close() }()
			}
		}
	}()
	must.Get(0, operator.AddFront(g.Home(1), "east", file, operator.FrontOptions{Server: old.Addr().String(), Clients: g.fed.Server(2).ClientAddress, Web: homedir.NoWeb}))
	g.start(1)
	g.waitUntil("server 1 runs", func() bool { return g.status(1).Server == 1 })
	front := must.Get(remote.Load(file))
	front.Logger = slog.New(slog.NewTextHandler(&g.logs[1], nil))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { remote.Run(t.Context(), front) })
	g.waitUntil("it has linked", func() bool { return strings.Contains(g.logs[1].String(), "msg=linked") })
	old.Close()
	g.stop(1)
	moved := front.Front
	moved.Server = peers
	must.Get(0, moved.Save(file))
	g.start(1)
	g.waitUntil("it has linked at the new address", func() bool { return strings.Contains(g.logs[1].String(), "msg=linked front=east server="+peers) })
}

func TestAFrontThatHasNeverLinkedFollowsItsFileToo(t *testing.T) {
	slowtest.Mark(t)
	g, file := createCluster(t, federation.DefaultTables), filepath.Join(t.TempDir(), "east.front")
	must.Get(0, operator.AddFront(g.Home(1), "east", file, operator.FrontOptions{Clients: g.fed.Server(2).ClientAddress, Web: homedir.NoWeb}))
	g.start(1)
	g.waitUntil("server 1 runs", func() bool { return g.status(1).Server == 1 })
	front := must.Get(remote.Load(file))
	front.Server, front.Logger = g.fed.Server(3).PeerAddress, slog.New(slog.NewTextHandler(&g.logs[1], nil)) // as its file had it at the start
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { remote.Run(t.Context(), front) })
	g.waitUntil("it has linked", func() bool { return strings.Contains(g.logs[1].String(), "msg=linked") })
}
