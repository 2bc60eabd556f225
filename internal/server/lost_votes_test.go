package server_test

import (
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
	status := g.status(5)
	advice := strings.Join(operator.Assess(&status).Advice, "\n")
	for _, want := range []string{"has lost its votes", "counts among the two faulty", "waits for server 6 (", "`lanternwall resume ROUND`"} {
		if !strings.Contains(advice, want) {
			t.Errorf("the advice lacks %q:\n%s", want, advice)
		}
	}
	g.resume(g.round-1, 5)
	g.waitServing(5)
}
