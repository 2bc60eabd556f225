package server_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func TestAPeerCanIntroduceOnlyItself(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	elsewhere := federationtest.Addresses{URL: "http://elsewhere.example"}
	own, others := g.Secrets.Moved(7, elsewhere).Server(7).Addresses, g.Secrets.Moved(6, elsewhere).Server(6).Addresses
	for _, c := range []struct {
		notifier *wire.Moved
		taken    bool
	}{
		{&wire.Moved{Server: 7, Addresses: []byte{1}}, false},
		{wire.NewMoved(7, others), false},
		{wire.NewMoved(6, own), false},
		{wire.NewMoved(7, own), true},
	} {
		card := g.fed.Server(1)
		conn := must.Get(wire.Dial(t.Context(), nil, card.PeerAddress, g.Secrets.Key(7).Identity, card.Identity))
		must.Get(0, conn.Send(c.notifier))
		if _, err := conn.Receive(wire.MaxControlMessage); (err == nil) != c.taken {
			t.Errorf("%+v: %v", c.notifier, err)
		}
		conn.Close()
	}
}

func TestAnOldBackupDoesNotMoveAServerBack(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	file := func(n int) string { return filepath.Join(g.Home(n), homedir.FederationFile) }
	moved := g.Secrets.Moved(7, federationtest.Addresses{URL: "http://elsewhere.example"})
	knows := func(n int) bool {
		return must.Get(federation.Load(file(n))).Server(7).Addresses == moved.Server(7).Addresses
	}
	g.stop(7)
	must.Get(0, homedir.SaveFederation(file(7), moved.Federation))
	g.start(7)
	g.waitUntil("server 1 has kept the move", func() bool { return knows(1) })

	g.stop(7)
	must.Get(0, os.RemoveAll(filepath.Join(g.Home(7), homedir.DataDir)))
	must.Get(0, os.WriteFile(file(7), g.fed.Marshal(), 0o600))
	g.start(7)
	g.waitUntil("server 7 has learnt its own move", func() bool { return knows(7) })
	if !knows(1) || !strings.Contains(g.logs[7].String(), "newer addresses for this server") {
		t.Error("the move was undone, or the operator was not told")
	}
}

// Server 7 moves, from a backup that has the old addresses of servers 2 to 4. They have only its old address.
func TestAServerMovesFromABackupThatLacksOtherMoves(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	file := func(n int) string { return filepath.Join(g.Home(n), homedir.FederationFile) }
	move := func(n int) {
		// The port is taken while the old one is, so the two differ.
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		g.stop(n)
		address := listener.Addr().String()
		moved := g.Secrets.Moved(n, federationtest.Addresses{Peer: address})
		must.Get(0, homedir.SaveFederation(file(n), moved.Federation)) // which keeps the others' moves
		if n == 7 {
			must.Get(0, os.RemoveAll(filepath.Join(g.Home(n), homedir.DataDir)))
			must.Get(0, os.WriteFile(file(n), moved.Marshal(), 0o600))
		}
		g.adjust = func(_ context.Context, _ int, c server.Config) server.Config {
			c.Settings.Listen.Peers = address
			return c
		}
		listener.Close()
		g.start(n)
		g.waitUntil("the move is in the log", func() bool {
			return must.Get(federation.Load(file(1))).Server(n).PeerAddress == address
		})
	}
	for _, n := range []int{2, 3, 4, 7} {
		move(n)
	}
}
