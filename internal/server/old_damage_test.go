package server_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/internal/ops/operator"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/sys/slowtest"
)

// One bit of an old index entry flips. The server meets the damage, and six peers have the round.
func TestADamagedOldRoundIsFetchedAgain(t *testing.T) {
	slowtest.Mark(t)
	g := startCluster(t, federation.DefaultTables)
	g.waitPublished(g.finishRound().Number, 1)
	g.stop(1)
	g.rewrite(1, "archive/index", flipFirst)
	g.start(1)
	g.waitServing(allServers...)
	get := func(path string) int {
		response := must.Get(http.Get(g.fed.Server(1).URL + path))
		response.Body.Close()
		return response.StatusCode
	}
	paths := []string{"/api/v1/rounds/0", "/", "/feed.atom", "/search?q=a", fmt.Sprint("/tile/0/000.p/", g.round)}
	for _, path := range paths {
		get(path)
	}
	for range 5 {
		g.waitPublished(g.finishRound().Number, 1)
	}
	for _, path := range paths {
		if status := get(path); status != http.StatusOK {
			t.Errorf("five rounds after the damage was met, %s has status %d", path, status)
		}
	}
	g.stop(1)
	g.start(1)
	g.waitServing(allServers...)
	if status := g.status(1); !status.ArchiveDamaged && get(paths[0]) != http.StatusOK {
		t.Errorf("after a restart status has forgotten the damage; its advice is %q", operator.Assess(&status).Advice)
	}
}
