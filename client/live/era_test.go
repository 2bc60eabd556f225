//go:build unix

package live_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// replace does what docs/operators/changes.md says, with the votes of servers 3 to 7.
func replace(t *testing.T, n *localnet.Net, a operator.ChangeRequest, port localnet.Port) federation.ServerCard {
	dir, file := filepath.Join(n.Dir, "newcomer"+strconv.Itoa(a.Seat)), filepath.Join(n.Home(3), homedir.FederationFile)
	if err := operator.Init(dir, operator.Site{Name: "Newcomer", Host: "127.0.0.1", Port: n.Addresses.Number(a.Seat, port)}); err != nil {
		t.Fatal(err)
	}
	fed := must.Get(federation.Load(file))
	card := must.Get(operator.Apply(io.Discard, dir, fed, fed.EraFingerprint()))
	p := &localnet.Process{Path: n.Server(3).Path, Args: []string{"server", "--home", dir}, Log: dir + ".log"}
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Stop)
	a.Card, a.Fingerprint = filepath.Join(dir, operator.CardFile), card.Fingerprint()
	for voter := 3; voter <= 7; voter++ {
		eventually(t, "a vote", func() bool { _, err := operator.VoteForChange(t.Context(), n.Home(voter), a); return err == nil })
	}
	eventually(t, "the next era", func() bool { return must.Get(federation.Load(file)).Era() > fed.Era() })
	return card
}

// runThrough runs a client that can reach those addresses and no others, until it is in the second
// era. From then on it can also hear the Status of the other servers, of which a starting
// client needs three. But it can send nothing to any server other than the one named.
func (s *source) runThrough(server int, webSocket bool, addresses ...string) {
	s.onlyTo = server
	s.run(client.Config{WebSocket: webSocket, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if !slices.Contains(addresses, address) && s.Federation().Era() < 2 {
			return nil, errors.New("refused")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
}

func TestClientsFollowReplacedServers(t *testing.T) {
	slowtest.Mark(t)
	n := startServers(t, federation.DefaultTables)
	var sources [5]*source
	for i := range sources {
		sources[i] = join(t, client.Config{}, n.Invite(uint32(i+1)))
	}
	present, away, atOldKeys, atOldHost, inABrowser := sources[0], sources[1], sources[2], sources[3], sources[4]
	moved := moveServer(t, n, 2) // its version must not outrank the newcomer's
	for i, s := range []*source{atOldHost, inABrowser} {
		s.run(client.Config{})
		s.publish(fmt.Sprint("while it hears of the move ", i))
		s.stop()
	}
	present.run(client.Config{})
	present.publish("before")
	away.run(client.Config{})
	away.publish("before leaving")
	away.stop()

	// Server 1's keys have leaked. It stops, and comes back in the same place with new ones.
	n.Server(1).Kill()
	replace(t, n, operator.ChangeRequest{Seat: 1, Period: 3 * time.Second}, localnet.Clients)
	present.publish("after one change")
	second := replace(t, n, operator.ChangeRequest{Seat: 2}, 2*localnet.Spare)
	present.publish("after two")
	if fed := present.Federation(); fed.Era() != 2 || fed.Period != 3*time.Second || fed.ID() != n.Federation.ID() {
		t.Errorf("the client is in era %d, with a period of %v", fed.Era(), fed.Period)
	}
	present.stop()
	if fed := must.Get(client.Open(client.Config{Folder: present})).Federation(); fed.Era() != 2 {
		t.Errorf("its folder is in era %d", fed.Era())
	}

	away.runThrough(7, false, n.Federation.Server(7).ClientAddress)
	away.publish("told by a server that stayed")
	away.stop()
	atOldKeys.runThrough(1, false, n.Federation.Server(1).ClientAddress)
	atOldKeys.publish("told by a stranger at an old address")
	atOldKeys.stop()
	atOldHost.runThrough(2, false, moved.ClientAddress, second.ClientAddress)
	atOldHost.publish("told by a retired server")
	atOldHost.stop()
	inABrowser.runThrough(2, true, strings.TrimPrefix(moved.URL, "http://"), strings.TrimPrefix(second.URL, "http://"))
	inABrowser.publish("told through a tunnel")
	inABrowser.stop()

	invitation := n.Invite(6) // printed before the changes
	invitation.URLs = []string{serving(t, n.Federation.Marshal())}
	late := join(t, client.Config{}, invitation)
	late.run(client.Config{})
	late.publish("with an old invitation and an old file")
}

func TestRetiredKeysCannotMisleadSomeoneWhoIsJoining(t *testing.T) {
	slowtest.Mark(t)
	founded := federationtest.New(federationtest.Options{})
	genuine, forged := founded.Replaced(1, 10), founded.Replaced(1, 10).Replaced(2, 20)
	cfg := client.Config{Folder: new(client.Memory)}
	old := founded.Invite(1)
	old.URLs = []string{serving(t, genuine.Marshal()), serving(t, forged.Marshal())}
	if err := client.Join(t.Context(), cfg, old.String()); !errors.Is(err, federation.ErrForked) {
		t.Errorf("with both files: %v", err)
	}
	young := genuine.Invite(1)
	young.URLs = old.URLs[1:]
	client.Join(t.Context(), cfg, young.String())
	client.Create(cfg, forged.Federation, young)
	if _, err := client.Open(cfg); !errors.Is(err, client.ErrNotJoined) {
		t.Errorf("with the forgery alone: %v", err)
	}
}
