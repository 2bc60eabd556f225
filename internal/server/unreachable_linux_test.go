package server_test

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/sys/knownbug"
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

// A reader asks for an old round just as server 1 passes to the next era.
func TestTheSiteAnswersThroughAChangeOfEra(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	knownbug.Mark(t, "era-gap")
	g := createCluster(t, federation.DefaultTables)
	var status atomic.Pointer[int]
	g.adjust = func(_ context.Context, n int, config server.Config) server.Config {
		config.WrapSubmit = func(submit func([]byte)) func([]byte) { return submit } // rounds run by the clock
		if n == 1 {
			read := func() { status.Store(new(g.webStatus(1, "/api/v1/rounds/0"))) }
			config.Logger = slog.New(slog.NewTextHandler(io.MultiWriter(&g.logs[n], tripwire{"the federation has changed", read}), nil))
		}
		return config
	}
	g.start(allServers...)
	g.waitPublished(0, allServers...)
	change := operator.ChangeRequest{Period: g.fed.Period + time.Second}
	for n := 1; n <= 5; n++ {
		g.waitUntil("a vote is cast", func() bool { _, err := operator.VoteForChange(t.Context(), g.Home(n), change); return err == nil })
	}
	g.waitUntil("the era changes", func() bool { return status.Load() != nil })
	if got := *status.Load(); got != http.StatusOK {
		t.Errorf("the reader got status %d, where 0 is no answer", got)
	}
}
