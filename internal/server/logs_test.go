package server_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/localnet"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/wire"
)

// A client with an address of its own behaves well and badly at every port, while
// the servers log all that they can.
func TestNothingKeptHasAClientsAddress(t *testing.T) {
	slowtest.Mark(t)
	if runtime.GOOS != "linux" {
		t.Skip("needs a second loopback address")
	}
	t.Parallel()
	const address = "127.201.202.203"
	g := createCluster(t, federation.DefaultTables)
	g.adjust = func(_ context.Context, n int, config server.Config) server.Config {
		config.Logger = slog.New(slog.NewJSONHandler(&g.logs[n], &slog.HandlerOptions{Level: slog.LevelDebug}))
		return config
	}
	g.start(allServers...)
	g.waitForAllKeys()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(address)}}
	g.dialWith = dialer.DialContext

	good, bad := g.enrol(), g.enrol()
	good.save(1, good.build("a post", nil))
	bad.save(1, bad.malformed())
	g.dial(1, good.key).Send(&wire.Body{Bytes: []byte("out of turn")})
	g.dial(1, good.key).Send(&wire.Upload{Round: g.round, Claim: []byte("no claim")})
	for _, port := range []localnet.Port{localnet.Clients, localnet.Peers, localnet.Web, localnet.Private} {
		to := g.Addresses.Local(1, port)
		if conn, err := wire.Dial(t.Context(), g.dialWith, to, good.key, g.fed.Server(1).Identity); err == nil {
			conn.Close()
		}
		for _, bytes := range []string{"", "\x16\x03\x01\xff\xff", "GET /round/2 HTTP/1.1\r\nHost: wall\r\n\r\n", "GET /%zz HTTP/9\r\n\r\n"} {
			conn := must.Get(dialer.Dial("tcp", to))
			conn.Write([]byte(bytes))
			conn.Close()
		}
	}
	wantPosts(t, g.finishRound(), "a post")
	g.waitServing(1)
	kept := map[string]string{"the status": string(g.getPrivate(1, "/status")), "the metrics": string(g.getPrivate(1, "/metrics"))}
	g.stop(allServers...)

	for _, n := range allServers {
		kept["the logs"] += g.logs[n].String()
	}
	for line := range strings.Lines(kept["the logs"]) {
		var entry struct{ Time, Level, Msg string }
		if json.Unmarshal([]byte(line), &entry) != nil || entry.Time == "" || entry.Level == "" || entry.Msg == "" {
			t.Errorf("an unstructured line: %s", line)
		}
	}
	filepath.WalkDir(g.Home(1), func(path string, _ os.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		kept["the files"] += string(data)
		return nil
	})
	for what, text := range kept {
		if text == "" || strings.Contains(text, address) {
			t.Errorf("%s: empty, or with the client's address", what)
		}
	}
}
