package cli

import (
	"bufio"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/client"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
)

func TestTrapOnlyATerminalIsToldTheMinutesOfAWait(t *testing.T) {
	proxy := must.Get(net.Listen("tcp", "127.0.0.1:0")) // which hangs up on everyone
	defer proxy.Close()
	go func() {
		for conn, err := proxy.Accept(); err == nil; conn, err = proxy.Accept() {
			conn.Close()
		}
	}()
	newClient := func() []string {
		fed, home := federationtest.New(federationtest.Options{}), t.TempDir()
		folder := must.Get(client.OpenDir(home))
		defer folder.Close()
		must.Get(0, client.Create(client.Config{Folder: folder}, fed.Federation, fed.Invite(1)))
		return []string{"client", "--home", home, "--proxy", "socks5://" + proxy.Addr().String()}
	}
	inTerminal(t, newClient()...).waitFor(" min of rounds are left")

	logged := exec.CommandContext(t.Context(), os.Args[0], newClient()...)
	logged.Env = append(os.Environ(), "LANTERNWALL_TEST_TERMINAL=1")
	lines, log := bufio.NewScanner(must.Get(logged.StdoutPipe())), ""
	must.Get(0, logged.Start())
	t.Cleanup(func() { logged.Wait() })
	for !strings.Contains(log, "wait") && lines.Scan() {
		log += lines.Text()
	}
	// Nor may it name a number of rounds, which depends on the period.
	if _, told, found := strings.Cut(log, "A newcomer's posts wait"); !found || strings.ContainsAny(told, "0123456789") {
		t.Errorf("a log is told: %s", log)
	}
}
