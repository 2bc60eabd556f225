package server_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwall/lanternwall/federation"
	"github.com/lanternwall/lanternwall/federation/federationtest"
	"github.com/lanternwall/lanternwall/internal/sys/must"
	"github.com/lanternwall/lanternwall/internal/withhold"
)

func TestStatusTellsOfAnotherFederationsList(t *testing.T) {
	g := createCluster(t, federation.DefaultTables)
	g.start(1)
	g.waitUntil("server 1 runs", func() bool { return g.status(1).Server == 1 })
	list := filepath.Join(g.Home(1), withhold.File)
	must.Get(0, withhold.Save(list, withhold.List{}))
	must.Get(0, withhold.Bind(list, federationtest.New(federationtest.Options{Name: "another"}).Federation))
	var problem string
	g.waitUntil("it answers", func() bool { s := g.status(1); problem = s.WithheldProblem; return s.Server == 1 })
	if !strings.Contains(problem, "another federation") {
		t.Errorf("it says %q", problem)
	}
}
