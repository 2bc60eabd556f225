package server_test

import (
	"context"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// Server 1 has the right port, but at an address that no client is told: as if a firewall blocked it.
func TestStatusNamesAClientPortThatNobodyCanConnectTo(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g := createCluster(t, federation.DefaultTables)
	g.adjust = func(_ context.Context, n int, config server.Config) server.Config {
		config.WrapSubmit = func(submit func([]byte)) func([]byte) { return submit } // rounds run by the clock
		if n == 1 {
			config.Settings.Listen.Clients = strings.Replace(config.Settings.Listen.Clients, "127.0.0.1:", "127.0.0.2:", 1)
		}
		return config
	}
	g.start(allServers...)
	g.waitPublished(4, 1, 2)
	g.waitUntil("server 1 or its peer says that clients cannot reach it", func() bool {
		return g.advises(1, "port for clients") || g.advises(2, "port for clients")
	})
}
