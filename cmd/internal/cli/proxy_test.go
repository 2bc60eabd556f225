package cli

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/submission"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

// run runs a command that has been interrupted already, and so connects to nothing.
func run(args ...string) error {
	ctx, cancel := context.WithDeadline(context.Background(), time.Time{})
	defer cancel()
	root := Root("")
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs(args)
	return root.ExecuteContext(ctx)
}

func joined(t *testing.T, fed *federationtest.Federation, cfg client.Config) (home string) {
	home = t.TempDir()
	dir := must.Get(client.OpenDir(home))
	defer dir.Close()
	cfg.Folder = dir
	must.Get(0, client.Create(cfg, fed.Federation, fed.Invite(1)))
	return home
}

func TestNoCommandPassesOverAProxySetting(t *testing.T) {
	t.Setenv("GODEBUG", submission.EraseGODEBUG) // or client would start this test again
	fed := federationtest.New(federationtest.Options{})
	file, invitation := filepath.Join(t.TempDir(), "federation.toml"), fed.Invite(1).String()
	os.WriteFile(file, fed.Marshal(), 0o600)
	startClient := func(cfg client.Config, more ...string) []string {
		return append([]string{"client", "--home", joined(t, fed, cfg), "--listen", "nowhere"}, more...)
	}
	const good, slip, getsPast = "socks5://127.0.0.1:1", "socks5://me:50%off@127.0.0.1:1", "loopback"
	for _, c := range []struct {
		variable string
		args     []string
		want     string
	}{
		{slip, []string{"read", "--federation", file, "--follow"}, "HTTP_PROXY is not a proxy's address"},
		{slip, []string{"join", invitation, "--home", t.TempDir()}, "HTTP_PROXY is set"},
		{good, []string{"join", invitation, "--home", t.TempDir()}, "HTTP_PROXY is set"},
		{"", []string{"join", invitation, "--home", t.TempDir(), "--proxy", ""}, "--proxy is empty"},
		{good, startClient(client.Config{}), "HTTP_PROXY is set"},
		{"", startClient(client.Config{}, "--proxy="), "--proxy is empty"},
		{good, startClient(client.Config{}, "--proxy", "none"), getsPast},
		{good, startClient(client.Config{Proxy: "none"}), getsPast},
		{good, startClient(client.Config{Proxy: good}), getsPast},
		{slip, []string{"post", "--home", t.TempDir(), "--cancel"}, "no client is running"},
	} {
		t.Setenv("HTTP_PROXY", c.variable)
		if err := run(c.args...); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%.30q with %q: %v", c.args, c.variable, err)
		}
	}
}
