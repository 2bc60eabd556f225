package server_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
	"github.com/lanternwall/lanternwall/internal/withhold"
)

func (g *testCluster) advises(n int, words string) bool {
	status := g.status(n)
	return strings.Contains(strings.Join(operator.Assess(&status).Advice, " "), words)
}

// Server 1 dials all six links of the log, so those work though nobody can connect to it.
func TestStatusNamesAServerThatNobodyCanConnectTo(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	g := createCluster(t, federation.DefaultTables)
	g.adjust = func(_ context.Context, n int, config server.Config) server.Config {
		if n == 1 {
			config.Settings.Listen.Peers = "127.0.0.1:0"
		}
		return config
	}
	g.start(allServers...)
	g.waitUntil("server 1 says who takes no part", func() bool { return g.advises(1, "takes no part yet") && !g.advises(1, "reaches no other") })
	for _, n := range []int{2, 3, 4} { // they do not hear server 1, so the founding waits
		g.waitUntil("a server waits for server 1", func() bool { return g.advises(n, "waits for server 1 (") })
		must.Get(operator.Resume(t.Context(), g.Home(n), "none"))
	}
	both := func(want bool) func() bool {
		return func() bool {
			return g.advises(1, "do not get through to this one") == want && g.advises(2, "does not answer at its address") == want
		}
	}
	g.waitUntil("both ends say so", both(true))
	g.stop(1)
	g.adjust = nil
	g.start(1)
	g.waitUntil("server 2 has its answer", func() bool { p := g.status(2).Peers[0]; return p.Connected && p.Build != "" })
	g.waitUntil("neither says so", both(false))
}

func TestADamagedListOfWithheldPostsIsNamedAndOutlastsAnEra(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	const text = "an unlawful text"
	s := g.enrol()
	s.save(1, s.build(text, nil))
	n := g.finishRound().Number
	path := filepath.Join(g.Home(7), withhold.File)
	must.Get(0, withhold.Save(path, withhold.List{{Round: n, Post: 1}: {Reason: "why", Serial: 1}}))
	g.stop(allServers...)
	g.adjust = func(_ context.Context, _ int, config server.Config) server.Config {
		config.WrapSubmit = func(submit func([]byte)) func([]byte) { return submit } // rounds run by the clock
		return config
	}
	g.start(allServers...)
	g.waitServing(7)

	g.waitUntil("the list is in the log", func() bool { return g.status(7).WithheldUnlogged == 0 })
	must.Get(0, os.Truncate(path, 60))
	if !g.advises(7, "would not start again") {
		t.Error("status does not name the damage")
	}
	change := operator.ChangeRequest{Period: g.fed.Period + time.Second}
	for n := 1; n <= 5; n++ {
		g.waitUntil("a vote is cast", func() bool { _, err := operator.VoteForChange(t.Context(), g.Home(n), change); return err == nil })
	}
	g.waitUntil("server 7 is in the new era", func() bool { s := g.status(7); return s.Era == 1 && s.State == health.Serving })
	if gaps := g.status(7).MissingTexts.Newest; len(gaps) != 1 || gaps[0].Reason != "why" {
		t.Errorf("it lacks %v", gaps)
	}

	// The new era's ledger has the list, for a server that has lost both its copy and its data.
	g.stop(7)
	os.Remove(path)
	must.Get(0, os.RemoveAll(g.dataDir(7)))
	g.start(7)
	if notice := g.waitPublished(n, 7).Posts[0].Withheld; notice == nil || notice.Reason != "why" {
		t.Errorf("the rebuilt server has the notice %v", notice)
	}
}
