package client_test

import (
	"context"
	"crypto/ed25519"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

func wantError(t *testing.T, what string, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("%s: got %v, want %q", what, err, want)
	}
}

// A source who mistypes the proxy must not be connected without it.
func TestAMistypedProxyIsRefusedEverywhere(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	joined := client.Config{Folder: new(client.Memory)}
	if err := client.Create(joined, fed.Federation, fed.Invite(1)); err != nil {
		t.Fatal(err)
	}
	for _, proxy := range []string{"127.0.0.1:9050", "http://127.0.0.1:9050", "socks5://:9050", "socks5://127.0.0.1", "socks5://a:1/" + strings.Repeat("a", 1024)} {
		cfg := client.Config{Folder: new(client.Memory), Proxy: proxy, Dial: func(context.Context, string, string) (net.Conn, error) {
			t.Errorf("%.30s: the client dialled", proxy)
			return nil, net.ErrClosed
		}}
		wantError(t, "Create", client.Create(cfg, fed.Federation, fed.Invite(1)), "the proxy must")
		wantError(t, "Join", client.Join(t.Context(), cfg, fed.Invite(1).String()), "the proxy must")
		cfg.Folder = joined.Folder
		_, err := client.Open(cfg)
		wantError(t, "Open", err, "the proxy must")
	}
}

func TestAnInvitationMustFitTheFederationAndTheFolder(t *testing.T) {
	fed, other := federationtest.New(federationtest.Options{}), federationtest.New(federationtest.Options{})
	cfg := client.Config{Folder: new(client.Memory)}
	wantError(t, "not an invitation", client.Join(t.Context(), cfg, "hello"), "not an invitation")
	wantError(t, "another's file", client.Create(cfg, other.Federation, fed.Invite(1)), "another federation")
	if err := client.Create(cfg, fed.Federation, fed.Invite(1)); err != nil {
		t.Fatal(err)
	}
	wantError(t, "another's folder", client.Create(cfg, other.Federation, other.Invite(1)), "already holds")

	c := must.Get(client.Open(cfg))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	c.Run(ended)
	wantError(t, "a second run", c.Run(ended), "twice")
}

func TestJoinDoesNotReadAnEndlessFile(t *testing.T) {
	const endless = 100 * federation.MaxFile
	var sent atomic.Int64
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for err := error(nil); err == nil && sent.Add(1<<20) < endless; {
			_, err = w.Write(make([]byte, 1<<20))
		}
	}))
	defer web.Close()
	invitation := federationtest.New(federationtest.Options{}).Invite(1)
	invitation.URLs = []string{web.URL}
	if err := client.Join(t.Context(), client.Config{Folder: new(client.Memory)}, invitation.String()); err == nil || sent.Load() >= endless {
		t.Errorf("after %d bytes: %v", sent.Load(), err)
	}
}

// Two liars could otherwise give a client a false number, or talk it out of joining.
func TestJoinBelievesThreeServersAndNotTwo(t *testing.T) {
	fed := publishing(t, func(fed *federationtest.Federation, _ int) []byte { return fed.Marshal() })
	for answering, want := range map[int]string{2: "too few servers", 3: "already been used"} {
		cfg := client.Config{Folder: new(client.Memory), Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			n := 1 + slices.IndexFunc(fed.Servers[:], func(s federation.ServerCard) bool { return s.ClientAddress == address })
			if n == 0 {
				return new(net.Dialer).DialContext(ctx, network, address)
			} else if n > answering {
				return nil, net.ErrClosed
			}
			ours, theirs := net.Pipe()
			acceptor := must.Get(wire.NewAcceptor(fed.Key(n).Identity, func(ed25519.PublicKey) bool { return true }))
			go func() {
				if conn, _, err := acceptor.Accept(ctx, theirs); err == nil {
					conn.Send(&wire.Refusal{Reason: wire.Used})
				}
			}()
			return ours, nil
		}}
		wantError(t, "Join", client.Join(t.Context(), cfg, fed.Invite(1).String()), want)
	}
}

func TestAFolderThatHasJoinedSpendsNoSecondInvitation(t *testing.T) {
	fed := federationtest.New(federationtest.Options{})
	cfg := client.Config{Folder: new(client.Memory), Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }}
	if err := client.Create(cfg, fed.Federation, fed.Invite(1)); err != nil {
		t.Fatal(err)
	}
	id := must.Get(folder.OpenIdentity(must.Get(cfg.Folder.ReadFile(folder.IdentityFile)), ""))
	cfg.Folder.WriteFile(folder.OutboxFile, id.SealState(&folder.State{Number: 1, Confirmed: true}))
	wantError(t, "Join", client.Join(t.Context(), cfg, fed.Invite(2).String()), "already holds")
}

func TestJoinBlamesTheProxyOnlyIfItCannotBeReached(t *testing.T) {
	invitation := federationtest.New(federationtest.Options{}).Invite(1).String()
	for _, c := range []struct {
		proxy   string
		answers bool
		want    error
	}{{"socks5://proxy:1", false, client.ErrProxy}, {"socks5://proxy:1", true, client.ErrUnreachable}, {"", false, client.ErrUnreachable}} {
		cfg := client.Config{Folder: new(client.Memory), Proxy: c.proxy, Dial: func(context.Context, string, string) (net.Conn, error) {
			if ours, theirs := net.Pipe(); c.answers {
				return ours, theirs.Close()
			}
			return nil, net.ErrClosed
		}}
		if err := client.Join(t.Context(), cfg, invitation); err != c.want {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// Servers hang up at a change of era, close their ports for a moment, and forget what they were asked.
func TestJoinOutlastsServersThatHangUp(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	fed := publishing(t, func(fed *federationtest.Federation, _ int) []byte { return fed.Marshal() })
	var dials [1 + federation.Size]atomic.Int32
	cfg := client.Config{Folder: new(client.Memory), Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		n := 1 + slices.IndexFunc(fed.Servers[:], func(s federation.ServerCard) bool { return s.ClientAddress == address })
		if n == 0 {
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		try := dials[n].Add(1)
		if try == 2 {
			return nil, net.ErrClosed
		}
		ours, theirs := net.Pipe()
		acceptor := must.Get(wire.NewAcceptor(fed.Key(n).Identity, func(ed25519.PublicKey) bool { return true }))
		go func() {
			defer theirs.Close()
			if conn, _, err := acceptor.Accept(ctx, theirs); err == nil && try > 2 {
				conn.Send(&wire.Refusal{Reason: wire.Used})
			}
		}()
		return ours, nil
	}}
	wantError(t, "joining", client.Join(t.Context(), cfg, fed.Invite(1).String()), "already been used")
}
