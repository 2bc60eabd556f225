package server_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/server/health"
	"github.com/lanternwall/lanternwall/internal/server/homedir"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// Two servers are dead, and a third loses its data. It needs its operator only once its home has gone too.
func TestANeededServerAsksForTheWordOnlyWithoutItsVotes(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	g.noOperators.Store(true)
	g.waitServing(allServers...)
	g.stop(6, 7)
	g.waitBlocks(5, 2) // which need its votes
	g.stop(5)
	must.Get(0, os.RemoveAll(g.dataDir(5)))
	g.start(5)
	g.waitServing(5)

	g.stop(5)
	must.Get(0, os.RemoveAll(g.dataDir(5)))
	must.Get(0, os.Remove(filepath.Join(g.Home(5), homedir.ProgressFile)))
	g.start(5)
	g.wantWaiting(health.WaitsForVotes, 5)
	status := g.awaitWait(5, health.WaitsForVotes, 6, 7)
	advice := strings.Join(operator.Assess(&status).Advice, "\n")
	for _, want := range []string{"has lost its votes", "counts among the two faulty", "waits for server 6 (", "`lanternwall resume ROUND`"} {
		if !strings.Contains(advice, want) {
			t.Errorf("the advice lacks %q:\n%s", want, advice)
		}
	}
	g.resume(g.round-1, 5)
	g.waitServing(5)
}

// No server hands out a round until the log runs, so these three cannot fill their archives before the word.
func TestThreeEmptyHomesTakeTheWordAfterAPowerCut(t *testing.T) {
	slowtest.Mark(t)
	g, three := startCluster(t, federation.DefaultTables), allServers[:3]
	g.noOperators.Store(true)
	newest := g.finishRound().Number
	g.waitUntil("five have the round", func() bool { return g.status(4).FirstUnreplicated > newest })
	g.stop(allServers...)
	for _, n := range three {
		must.Get(0, os.RemoveAll(g.dataDir(n)))
		must.Get(0, os.Remove(filepath.Join(g.Home(n), homedir.ProgressFile)))
	}
	g.start(allServers...)
	status := g.awaitWait(1, health.WaitsForVotes)
	if advice := strings.Join(operator.Assess(&status).Advice, "\n"); !strings.Contains(advice, fmt.Sprint("--from ", newest)) {
		t.Errorf("the advice is:\n%s", advice)
	}
	for round, want := range map[string]string{"none": "your source is behind", fmt.Sprint(newest + 1): "must not go on"} {
		if _, err := operator.Resume(t.Context(), g.Home(1), round); !strings.Contains(fmt.Sprint(err), want) {
			t.Fatalf("resume %s: %v", round, err)
		}
	}
	if _, err := operator.Resume(t.Context(), g.Home(1), fmt.Sprint(newest)); err != nil {
		t.Fatal(err)
	}
	for _, n := range three {
		g.waitPublished(newest, n)
	}
}
