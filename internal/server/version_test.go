package server_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/sys/version"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func TestStatusHasEachPeersVersion(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	g.waitUntil("server 3 has heard every version", func() bool {
		s := g.status(3)
		return s.Build == version.String() && len(s.Peers) == federation.Size-1 &&
			!slices.ContainsFunc(s.Peers, func(p health.PeerStatus) bool { return p.Build != s.Build })
	})
}

func TestStatusNamesAPeerThatRunsAnotherVersion(t *testing.T) {
	slowtest.Mark(t)
	g := createCluster(t, federation.DefaultTables)
	old := g.startOtherVersion(2, "lanternwall/1")
	defer old.Close()
	g.start(1)
	others := func() (servers []int) {
		for _, p := range g.status(1).Peers {
			if p.OtherVersion {
				servers = append(servers, p.Server)
			}
		}
		return servers
	}
	g.waitUntil("server 1 names server 2, and none that is down", func() bool { return slices.Equal(others(), []int{2}) })
	old.Close()
	g.start(2)
	g.waitUntil("server 1 has seen the upgrade", func() bool { return others() == nil })
}

// startOtherVersion answers at server n's port for peers, with another protocol.
func (g *testCluster) startOtherVersion(n int, protocol wire.Protocol) io.Closer {
	anyKey := func(ed25519.PublicKey) bool { return true }
	config := must.Get(wire.PinnedTLS(g.Secrets.Key(n).Identity, anyKey, protocol))
	old := must.Get(tls.Listen("tcp", g.fed.Server(n).PeerAddress, config))
	go func() {
		for conn, err := old.Accept(); err == nil; conn, err = old.Accept() {
			go func() { io.Copy(io.Discard, conn); conn.Close() }()
		}
	}()
	return old
}

// Server 1 has moved without its data in a later era, and was started with the wrong program.
func TestAMovedServerSaysThatItsPeersRunAnotherVersion(t *testing.T) {
	slowtest.Mark(t)
	g := createCluster(t, federation.DefaultTables)
	must.Get(0, os.WriteFile(filepath.Join(g.Home(1), homedir.FederationFile), g.Secrets.Replaced(7, 10).Marshal(), 0o600))
	for n := 2; n <= 4; n++ {
		defer g.startOtherVersion(n, "lanternwall/1 era 1").Close()
	}
	g.start(1)
	g.waitUntil("it has met all three", func() bool { return strings.Count(g.logs[1].String(), "a peer runs another version") >= 3 })
	for asked := 0; !bytes.Contains(g.getPrivate(1, "/status"), []byte("another version")); asked++ {
		if time.Sleep(100 * time.Millisecond); asked > 100 { // a dial that times out hides the cause until the next
			t.Fatalf("it says: %s", g.getPrivate(1, "/status"))
		}
	}
}
