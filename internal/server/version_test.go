package server_test

import (
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"slices"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server/health"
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
	anyKey := func(ed25519.PublicKey) bool { return true }
	config := must.Get(wire.PinnedTLS(g.Secrets.Key(2).Identity, anyKey, "lanternwall/1"))
	old := must.Get(tls.Listen("tcp", g.fed.Server(2).PeerAddress, config))
	defer old.Close()
	go func() {
		for conn, err := old.Accept(); err == nil; conn, err = old.Accept() {
			go func() { io.Copy(io.Discard, conn); conn.Close() }()
		}
	}()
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
