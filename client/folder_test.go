package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/client/folder"
	"github.com/lanternwall/lanternwall/internal/client/outbox"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

func TestAFolderKeepsNoTraceOfAPublishedPost(t *testing.T) {
	t.Parallel()
	var images [][]byte
	for _, posts := range []int{0, 3} {
		simulate(t, period, 1, func(w *testFederation) {
			w.run()
			for range posts {
				w.post("a secret")
			}
			w.until(5, 0.65)
			w.crash()
			// Even whoever has the keys finds the same.
			id := must.Get(folder.OpenIdentity(must.Get(w.folder.ReadFile(folder.IdentityFile)), ""))
			images = append(images, must.Get(id.OpenState(must.Get(w.folder.ReadFile(folder.OutboxFile)))).Outbox.Snapshot())
		})
	}
	if !bytes.Equal(images[0], images[1]) {
		t.Error("the outbox shows that it has been used")
	}
}

func newFolder(t *testing.T, cfg client.Config) (string, client.Config) {
	path := t.TempDir()
	dir := must.Get(client.OpenDir(path))
	t.Cleanup(func() { dir.Close() })
	cfg.Folder = dir
	fed := federationtest.New(federationtest.Options{})
	if err := client.Create(cfg, fed.Federation, fed.Invite(1)); err != nil {
		t.Fatal(err)
	}
	return path, cfg
}

// queue leaves a post waiting in a folder.
func queue(t *testing.T, cfg client.Config, text string) {
	c := must.Get(client.Open(cfg))
	must.Get(c.Post(text))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := c.Run(ctx); err != nil {
		t.Fatal(err)
	}
}

func TestPassphrase(t *testing.T) {
	t.Parallel()
	const old, next = "the old passphrase", "the new passphrase"
	path, cfg := newFolder(t, client.Config{Passphrase: old})
	queue(t, cfg, "a secret")
	if err := client.SetPassphrase(cfg.Folder, old, next); err != nil {
		t.Fatal(err)
	}
	for passphrase, want := range map[string]error{"": client.ErrLocked, old: client.ErrPassphrase, next: nil} {
		cfg.Passphrase = passphrase
		if c, err := client.Open(cfg); err != want || err == nil && c.Waiting()[0].Text != "a secret" {
			t.Errorf("passphrase %q: %v, want %v", passphrase, err, want)
		}
	}
	for _, entry := range must.Get(os.ReadDir(path)) {
		if file, _ := os.ReadFile(filepath.Join(path, entry.Name())); bytes.Contains(file, []byte("a secret")) {
			t.Errorf("%s holds the text", entry.Name())
		}
	}
}

func TestAShortPassphraseOpensAFolderButLocksNone(t *testing.T) {
	t.Parallel()
	fed := federationtest.New(federationtest.Options{})
	_, cfg := newFolder(t, client.Config{})
	id := must.Get(folder.OpenIdentity(must.Get(cfg.Folder.ReadFile(folder.IdentityFile)), ""))
	must.Get(0, cfg.Folder.WriteFile(folder.IdentityFile, id.Seal("a"))) // as it was before the rule
	for _, short := range []string{"a", strings.Repeat("я", 14)} {
		fresh := client.Config{Folder: new(client.Memory), Passphrase: short}
		if err := client.Create(fresh, fed.Federation, fed.Invite(1)); err != client.ErrShortPassphrase {
			t.Errorf("a new folder with %q: %v", short, err)
		}
		if err := client.SetPassphrase(cfg.Folder, "a", short); err != client.ErrShortPassphrase {
			t.Errorf("a change to %q: %v", short, err)
		}
	}
	cfg.Passphrase = "a"
	must.Get(client.Open(cfg))
	must.Get(0, client.SetPassphrase(cfg.Folder, "a", strings.Repeat("я", 15)))
}

func TestCorruptionIsNamedAndLosesNothing(t *testing.T) {
	t.Parallel()
	path, cfg := newFolder(t, client.Config{})
	queue(t, cfg, "kept")
	if _, err := client.OpenDir(path); err == nil || !strings.Contains(err.Error(), "already running") {
		t.Errorf("a second opening: %v", err)
	}
	other := federationtest.New(federationtest.Options{}).Marshal()
	for _, name := range []string{folder.IdentityFile, folder.OutboxFile, folder.FederationFile} {
		good := must.Get(cfg.Folder.ReadFile(name))
		flipped := slices.Clone(good)
		flipped[len(good)-9] ^= 0x80
		for _, bad := range [][]byte{nil, good[:len(good)/2], flipped, other} {
			cfg.Folder.WriteFile(name, bad)
			if _, err := client.Open(cfg); err == nil || !strings.Contains(err.Error(), name+" is damaged") {
				t.Errorf("%s of %d bytes: %v", name, len(bad), err)
			}
		}
		cfg.Folder.WriteFile(name, good)
	}
	if c := must.Get(client.Open(cfg)); len(c.Waiting()) != 1 {
		t.Errorf("waiting: %v", c.Waiting())
	}
	if _, err := client.Open(client.Config{Folder: new(client.Memory)}); err != client.ErrNotJoined {
		t.Errorf("an empty folder: %v", err)
	}
}

func TestBadPosts(t *testing.T) {
	t.Parallel()
	_, cfg := newFolder(t, client.Config{})
	c := must.Get(client.Open(cfg))
	for _, text := range []string{"", strings.Repeat("x", 161), "\xff"} {
		if _, err := c.Post(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
	for range outbox.Slots {
		must.Get(c.Post(strings.Repeat("x", 160)))
	}
	if _, err := c.Post("one more"); err != client.ErrFull {
		t.Errorf("a full queue: %v", err)
	}
}

// publishing returns a federation whose servers publish whatever file returns.
func publishing(t *testing.T, file func(fed *federationtest.Federation, server int) []byte) *federationtest.Federation {
	var options federationtest.Options
	var fed *federationtest.Federation
	for i := range options.Addresses {
		web := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(file(fed, i+1)) }))
		options.Addresses[i].URL = "http://" + web.Listener.Addr().String()
		options.Addresses[i].Client = fmt.Sprintf("honest.example:%d", i+1)
		t.Cleanup(web.Close)
		defer web.Start()
	}
	fed = federationtest.New(options)
	return fed
}

func TestJoinRefusesAnotherFederation(t *testing.T) {
	t.Parallel()
	other := federationtest.New(federationtest.Options{}).Marshal()
	fed := publishing(t, func(*federationtest.Federation, int) []byte { return other })
	cfg := client.Config{Folder: new(client.Memory)}
	if err := client.Join(t.Context(), cfg, fed.Invite(1).String()); err == nil || !strings.Contains(err.Error(), "another federation") {
		t.Errorf("Join: %v", err)
	}
	if _, err := cfg.Folder.ReadFile(folder.IdentityFile); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the folder was written: %v", err)
	}
}

// Of an invitation's three servers, one publishes altered addresses, one publishes
// old ones, and the honest one is slow.
func TestJoinUsesTheNewestSignedAddressesAndKeepsItsKey(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	var late sync.Once
	fed := publishing(t, func(fed *federationtest.Federation, server int) []byte {
		switch server {
		case 2:
			return bytes.ReplaceAll(fed.Marshal(), []byte("honest.example"), []byte("hostile.example"))
		case 3:
			return fed.Marshal()
		}
		late.Do(func() { time.Sleep(4 * time.Second) })
		return fed.Moved(5, federationtest.Addresses{Client: "moved.example:5"}).Marshal()
	})
	newest := fed.Moved(5, federationtest.Addresses{Client: "moved.example:5"})
	var dialled sync.Map
	cfg := client.Config{Folder: new(client.Memory), Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		dialled.Store(address, true)
		if strings.Contains(address, ".example") {
			return nil, errors.New("unreachable")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	var keys [][]byte
	for range 2 {
		if err := client.Join(t.Context(), cfg, fed.Invite(1).String()); err == nil || !strings.Contains(err.Error(), "not lost") {
			t.Fatalf("Join: %v", err)
		}
		keys = append(keys, must.Get(folder.OpenIdentity(must.Get(cfg.Folder.ReadFile(folder.IdentityFile)), "")).Key)
		for _, s := range newest.Servers {
			if _, ok := dialled.LoadAndDelete(s.ClientAddress); !ok {
				t.Errorf("%s was never tried", s.ClientAddress)
			}
		}
		for address := range dialled.Range {
			if strings.Contains(address.(string), ".example") {
				t.Errorf("%s was tried", address)
			}
		}
	}
	if !bytes.Equal(keys[0], keys[1]) {
		t.Error("a second try made a new key, and the invitation may be spent on the first")
	}
}
