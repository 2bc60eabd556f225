//go:build unix

package live_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/ops/localnet/localnettest"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// A relayProxy relays connections to the true servers, until it cuts them all.
type relayProxy struct {
	ctx     context.Context
	cut     context.CancelFunc
	relayed atomic.Int64
}

func newRelayProxy(t *testing.T) *relayProxy {
	m := new(relayProxy)
	m.ctx, m.cut = context.WithCancel(t.Context())
	return m
}

func (m *relayProxy) relay(from, to string) (address string) {
	l := must.Get(net.Listen("tcp", from))
	context.AfterFunc(m.ctx, func() { l.Close() })
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			m.relayed.Add(1)
			far, err := net.Dial("tcp", to)
			if err != nil {
				near.Close()
				continue
			}
			context.AfterFunc(m.ctx, func() { near.Close(); far.Close() })
			go io.Copy(near, far)
			go io.Copy(far, near)
		}
	}()
	return l.Addr().String()
}

func serving(t *testing.T, file []byte) (url string) {
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(file) }))
	t.Cleanup(web.Close)
	return web.URL
}

func startServers(t *testing.T, tables federation.Tables) *localnet.Net {
	if testing.Short() {
		t.Skip("skipped: starts seven servers")
	}
	n := localnettest.Start(t, federation.Federation{Period: 2 * time.Second, Tables: tables, Capacity: 10})
	eventually(t, "the servers listening", func() bool {
		return !slices.ContainsFunc(everyone, func(server int) bool { return !listening(n.Addresses.Local(server, localnet.Web)) })
	})
	return n
}

// The attacker serves the true federation, with its own relays for addresses. A
// client that took them could be watched, and switched off, by it alone.
func TestTrapNobodyBecomesAClientsOnlyWayIn(t *testing.T) {
	slowtest.Mark(t)
	n, m := startServers(t, federation.DefaultTables), newRelayProxy(t)
	forged := *n.Federation
	for i, s := range forged.Servers {
		forged.Servers[i].ClientAddress = m.relay("127.0.0.1:0", s.ClientAddress)
	}
	front, cfg := serving(t, forged.Marshal()), client.Config{Folder: new(client.Memory)}
	flooded := "http://" + n.Addresses.Local(0, localnet.Spare) // as good as a port whose connections are all taken
	invitation := n.Invite(1)
	honest := invitation.URLs[1]
	for attacker, urls := range map[string][]string{"a newsroom": {front}, "a server that floods two others": {front, flooded, flooded}} {
		invitation.URLs = urls
		if err := client.Join(t.Context(), cfg, invitation.String()); !errors.Is(err, federation.ErrUnsigned) {
			t.Fatalf("%s: %v", attacker, err)
		}
	}
	invitation.URLs = []string{front, honest, flooded}
	s := join(t, cfg, invitation) // it was only delayed
	s.run(client.Config{})
	s.publish("not through the attacker")
	if m.relayed.Load() > 0 {
		t.Errorf("%d connections went through the attacker", m.relayed.Load())
	}
}

// moveServer does what docs/operators/changes.md says, and returns the server's new card.
func moveServer(t *testing.T, n *localnet.Net, number int) federation.ServerCard {
	dir, at := n.Home(number), func(port localnet.Port) string { return n.Addresses.Local(number, localnet.Spare+port) }
	n.Server(number).Stop()
	_, port, _ := net.SplitHostPort(at(localnet.Clients))
	if err := operator.Move(t.Output(), dir, operator.Site{Port: must.Get(strconv.Atoi(port))}, time.Now()); err != nil {
		t.Fatal(err)
	}
	config := must.Get(homedir.Load(dir))
	l := &config.Settings.Listen
	l.Clients, l.Peers, l.Web = at(localnet.Clients), at(localnet.Peers), at(localnet.Web)
	if err := errors.Join(homedir.WriteHome(dir, config.Key, config.Settings), n.Server(number).Start()); err != nil {
		t.Fatal(err)
	}
	return config.Federation.Server(number)
}

func TestEveryServerMovesUnderARunningClient(t *testing.T) {
	slowtest.Mark(t)
	n := startServers(t, federation.DefaultTables)
	s := join(t, client.Config{}, n.Invite(1))
	s.run(client.Config{})
	s.publish("before")
	want := *n.Federation
	move := func(servers ...int) {
		for _, number := range servers {
			want.Servers[number-1] = moveServer(t, n, number)
		}
		for _, number := range servers {
			eventually(t, "a move in the file of a server that was not told", func() bool {
				return must.Get(federation.Load(filepath.Join(n.Home(number%7+1), homedir.FederationFile))).Server(number).Addresses == want.Server(number).Addresses
			})
		}
	}

	// Every server dials server 7, and with two others down the log cannot announce
	// anything without it. Those two then come back to a federation that has changed.
	n.Server(2).Stop()
	n.Server(3).Stop()
	move(7)
	s.publish("with five servers, of which one has moved")
	if err := errors.Join(n.Server(2).Start(), n.Server(3).Start()); err != nil {
		t.Fatal(err)
	}
	move(1, 6) // at once, so that neither knows where the other is
	s.publish("with three moved")
	move(2, 3)
	s.publish("with five moved")
	move(4, 5)
	s.publish("with all moved")
	for _, number := range everyone {
		eventually(t, "every server publishing every move", func() bool {
			response, err := http.Get(want.Server(number).URL + "/federation.toml")
			if err != nil {
				return false
			}
			defer response.Body.Close()
			file, _ := io.ReadAll(response.Body)
			return slices.Equal(file, want.Marshal())
		})
	}
	s.stop()
	s.run(client.Config{})
	s.publish("after a restart")

	// The founding file is still rightly signed. A hostile newsroom takes over the
	// addresses in it, and hands it out.
	m := newRelayProxy(t)
	for i, old := range n.Federation.Servers {
		m.relay(old.ClientAddress, want.Servers[i].ClientAddress)
	}
	invitation := n.Invite(2)
	invitation.URLs = []string{serving(t, n.Federation.Marshal())}
	late := join(t, client.Config{}, invitation)
	whileJoining := m.relayed.Load()
	late.run(client.Config{})
	late.publish("joined with an old file")
	if now := m.relayed.Load(); whileJoining == 0 || now != whileJoining {
		t.Errorf("connections through the newsroom: %d while joining, and %d since", whileJoining, now-whileJoining)
	}
	m.cut()
	late.publish("and cannot be switched off")
}
